package tidemark.gateway.lending;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.gateway.lending.PeerProcesses.Entry;
import tidemark.gateway.lending.PeerProcesses.Roster;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.connection.Termination;

/**
 * One try at ending a silent gateway's server processes. Home's own role may lack the right, but
 * every role can end its own, so it logs in as each of the others in turn.
 */
final class Eviction {
  private static final Logger LOG = LoggerFactory.getLogger(Eviction.class);

  private final Pool pool;
  private final DelayProbe probe;
  private final Roster roster;
  private final long heardNanos;
  private final List<Entry> left;
  private final Runnable onDone;

  Eviction(Pool pool, DelayProbe probe, Roster roster, Runnable onDone) {
    this.pool = pool;
    this.probe = probe;
    this.roster = roster;
    this.onDone = onDone;
    heardNanos = roster.heardNanos;
    left = new ArrayList<>(roster.entries);
  }

  /** Unless a site has given the gateway up, it is spared while PostgreSQL hears from it. */
  void start(boolean isGivenUp) {
    unlessDone(
        () ->
            probe.findStranded(
                roster.process,
                pids(),
                isGivenUp,
                stranded -> {
                  left.removeIf(entry -> !stranded.contains(entry.pid()));
                  unlessDone(this::endAsHome);
                }));
  }

  private void unlessDone(Runnable step) {
    (left.isEmpty() || roster.heardNanos != heardNanos ? onDone : step).run();
  }

  private List<Integer> pids() {
    return left.stream().map(Entry::pid).toList();
  }

  private String sql() {
    return Termination.sql(pids(), pool.scheduler.nowNanos() - heardNanos);
  }

  private void endAsHome() {
    pool.complain(
        "Ending the connections to PostgreSQL of %s, which has stalled".formatted(roster.node));
    probe.listProcesses(
        sql(),
        ended -> {
          left.removeIf(entry -> ended.contains(entry.pid()));
          unlessDone(this::endAsNextRole);
        });
  }

  private void endAsNextRole() {
    PostgresLogin login = left.getLast().login();
    pool.dialler.dial(
        Objects.requireNonNullElse(pool.external.newestFor(login), login), new Visit(login.user()));
  }

  private final class Visit implements Reply<ServerConnection> {
    private final String user;

    Visit(String user) {
      this.user = user;
    }

    @Override
    public void succeed(ServerConnection connection) {
      Termination.run(
          pool.scheduler, connection, sql(), Reply.of(_ -> {}, this::log), this::onClosed);
    }

    @Override
    public void fail(SqlException error) {
      ServerConnection idle =
          pool.stock.idle.stream()
              .filter(it -> it.login.user().equals(user))
              .findFirst()
              .orElse(null);
      if (idle == null) {
        log(error);
        onClosed();
        return;
      }
      // The role or the server may be at its limit. A place that was freed could go to another.
      pool.stock.idle.remove(idle);
      idle.channel.closeFuture().addListener(_ -> pool.scheduler.execute(pool::onGone));
      succeed(idle);
    }

    private void log(SqlException error) {
      LOG.warn("Cannot end {}'s connections of {}: {}", roster.node, user, error.getMessage());
    }

    private void onClosed() {
      left.removeIf(entry -> entry.login().user().equals(user));
      unlessDone(Eviction.this::endAsNextRole);
    }
  }
}
