package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool.Borrower;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.passwords.ConnectionLimit;

/**
 * Where each of the pool's connections is. These are its moves, and any can end in its closing.
 *
 * <pre>
 * dialling  to  lent, idle      idle if its borrower has given up
 * idle      to  lent, vetted
 * vetted    to  lent, idle
 * lent      to  idle, pinned    a pinned one is still lent
 * pinned    to  idle
 * </pre>
 */
public final class ConnectionStates {

  /** A connection that is being made, for one who has waited since then. */
  record Call(WaitQueue.Line line, long sinceNanos) {}

  private final ConnectionQuota quota;
  private final LockWaits lockWaits;
  final Map<Borrower, Call> dialling = new HashMap<>();
  final Map<ServerConnection, WaitQueue.Line> lent = new LinkedHashMap<>();

  final Pins pinned = new Pins();

  /** Those that wait for a look at the catalog, on their way to a borrower. */
  final Set<ServerConnection> vetted = new HashSet<>();

  /** The longest idle first. */
  final SequencedSet<ServerConnection> idle = new LinkedHashSet<>();

  /** Connections in any state, from dialling to closing. */
  int count;

  /** Run for each new connection, before any session's statement. */
  Runnable onConnected = () -> {};

  ConnectionStates(ConnectionQuota quota, LockWaits lockWaits) {
    this.quota = quota;
    this.lockWaits = lockWaits;
  }

  Stream<PostgresLogin> busyLogins() {
    return Stream.concat(
        lent.keySet().stream().map(each -> each.login),
        dialling.keySet().stream().map(each -> each.opening().login()));
  }

  public Stream<PostgresLogin> connectedLogins() {
    return Stream.concat(busyLogins(), idle.stream().map(each -> each.login));
  }

  boolean hasRoom() {
    return count < quota.size() + beyondSize();
  }

  /** Whether one is closing, or is being made for a borrower who has given up. */
  boolean expectsRoom() {
    return count > idle.size() + lent.size() + dialling.size();
  }

  int held() {
    return pinned.size() + lockWaits.count();
  }

  int beyondSize() {
    return quota.besides(held());
  }

  List<ServerConnection> connections() {
    return Stream.of(lent.keySet(), vetted, idle).flatMap(Set::stream).toList();
  }

  /** Whether pinned sessions have all of its share, though the other gateways have their own. */
  public boolean isTiedUp() {
    return !quota.isAlone() && WaitQueue.fills(pinned.size() - beyondSize(), quota.size());
  }

  public boolean hasConnections() {
    return count > 0;
  }

  /** Those that count against a limit, or against the server's own if it is null. */
  Stream<ServerConnection> idleUnder(@Nullable ConnectionLimit limit) {
    return idle.stream().filter(each -> limit == null || limit.counts(each.login));
  }
}
