package tidemark.frontend.postgres;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.clients.Clients;
import tidemark.session.Router;
import tidemark.session.base.ClientSession;
import tidemark.sql.Limits;
import tidemark.sql.Names;

/** A node's SQL sessions, for its administrators to list and end. Thread-safe. */
public final class OpenSessions {
  /**
   * One session.
   *
   * @param id the process id that its client was given
   * @param state in the words of {@code pg_stat_activity}
   * @param stream null unless it has one to home
   */
  public record Facts(
      int id,
      String client,
      String user,
      String database,
      String application,
      String state,
      long ageSeconds,
      @Nullable UUID stream) {}

  record Open(
      Channel channel,
      Clients.Account account,
      ClientSession<?> session,
      String user,
      String database,
      long sinceNanos) {}

  private final Map<Integer, Open> byId = new ConcurrentHashMap<>();

  /** Lists it until its channel closes. */
  void add(int id, Open open) {
    byId.put(id, open);
    open.channel.closeFuture().addListener(_ -> byId.remove(id, open));
  }

  /** Each is asked on its own thread. */
  public CompletableFuture<List<Facts>> list() {
    List<CompletableFuture<Facts>> asked = new ArrayList<>();
    byId.forEach(
        (id, open) ->
            asked.add(
                CompletableFuture.supplyAsync(() -> factsOf(id, open), open.channel.eventLoop())));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().map(CompletableFuture::join).toList());
  }

  /** Closes a session, which rolls back what it has open. Gives false if there is no such one. */
  public CompletableFuture<Boolean> end(int id) {
    Open open = byId.get(id);
    if (open == null) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          open.account.evict(terminated());
          return true;
        },
        open.channel.eventLoop());
  }

  static SqlException terminated() {
    return new SqlException("57P01", "terminating connection due to administrator command");
  }

  private static Facts factsOf(int id, Open open) {
    ClientSession<?> session = open.session;
    String application =
        Objects.requireNonNullElse(session.state.settings.get("application_name"), "");
    return new Facts(
        id,
        open.channel.remoteAddress() instanceof InetSocketAddress address
            ? NetUtil.toSocketAddressString(address)
            : "",
        Names.truncate(open.user, Limits.NAME_BYTES),
        Names.truncate(open.database, Limits.NAME_BYTES),
        Names.truncate(application, Limits.NAME_BYTES),
        stateOf(session),
        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - open.sinceNanos),
        session instanceof Router router ? router.streamName() : null);
  }

  private static String stateOf(ClientSession<?> session) {
    if (session.isBusy()) {
      return "active";
    }
    return switch (session.state.status) {
      case 'T' -> "idle in transaction";
      case 'E' -> "idle in transaction (aborted)";
      default -> "idle";
    };
  }
}
