package tidemark.gateway.lending;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.pgclient.connection.ServerConnection;

/**
 * The connections that stay with their sessions between transactions, and which of those sessions
 * gives way when others can get none. It is ended with an error, so nothing is lost in silence.
 */
public final class Pins {
  /** Once the pinned outnumber the connections that come free, a longer wait is of little use. */
  private static final long CROWDED_WAIT_NANOS = 100 * Scheduler.MILLIS;

  /** Otherwise a session ends only in the place of a statement that would soon be refused. */
  private static final long LAST_WAIT_NANOS = WaitQueue.MAX_WAIT_NANOS / 2;

  /** A session with a pinned connection. */
  public interface Holder {
    /** Whether it is between transactions, with nothing under way. */
    boolean isIdle();

    /** Whether it is idle, and is pinned only for having run code that home cannot read. */
    boolean mayGiveWay();

    /** Ends it, and with it the connection. */
    void giveWay();
  }

  /** The longest idle first. */
  private final SequencedMap<ServerConnection, Holder> holders = new LinkedHashMap<>();

  private final Set<ServerConnection> leaving = new HashSet<>();

  /** Call it after each of the session's transactions. */
  void add(ServerConnection connection, Holder holder) {
    holders.putLast(connection, holder);
  }

  void remove(ServerConnection connection) {
    holders.remove(connection);
  }

  boolean contains(ServerConnection connection) {
    return holders.containsKey(connection);
  }

  int size() {
    return holders.size();
  }

  Stream<ServerConnection> idle() {
    return holders.entrySet().stream()
        .filter(each -> each.getValue().isIdle())
        .map(Map.Entry::getKey);
  }

  long count(Predicate<ServerConnection> test) {
    return holders.keySet().stream().filter(test).count();
  }

  /**
   * Whether a statement has waited long enough for a session to give way.
   *
   * @param pinned the pinned connections that take room which it could have had
   * @param shared the others, which are free or will be
   */
  static boolean isDue(long waitedNanos, long pinned, long shared) {
    return pinned > 0 && waitedNanos > (pinned >= shared ? CROWDED_WAIT_NANOS : LAST_WAIT_NANOS);
  }

  /** Has the longest idle session give way whose connection passes a test. False if none may. */
  boolean endLongestIdle(Predicate<ServerConnection> test) {
    Optional<ServerConnection> found =
        holders.entrySet().stream()
            .filter(each -> test.test(each.getKey()) && each.getValue().mayGiveWay())
            .map(Map.Entry::getKey)
            .findFirst();
    found.ifPresent(
        connection -> {
          leaving.add(connection);
          Objects.requireNonNull(holders.get(connection)).giveWay();
        });
    return found.isPresent();
  }

  /** How many have given way whose room has yet to come free. */
  int leaving() {
    return leaving.size();
  }

  /** Takes any connection that has closed, and says whether its session had given way. */
  boolean onGone(ServerConnection connection) {
    return leaving.remove(connection);
  }
}
