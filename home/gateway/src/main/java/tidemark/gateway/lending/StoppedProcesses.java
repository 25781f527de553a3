package tidemark.gateway.lending;

import java.util.List;
import java.util.function.Consumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.connection.Termination;

/**
 * Finds out whether an overdue statement lies unread in the socket of a process that is stopped.
 * Its kernel answers, so home would take it for a slow statement. Home's own role may see only the
 * process's locks, so a login of the process's role has the last word.
 */
public final class StoppedProcesses {
  /** What has become of the statement. */
  public enum Finding {
    UNREAD,
    MAY_BE_RUNNING,
    /** Another is being examined. */
    ASK_AGAIN,
    /** PostgreSQL would not say, and may later. */
    UNKNOWN
  }

  /** What can be learnt of one process. */
  public interface Watched {
    /** It changes whenever anything passes on its connection. */
    long transfers();

    /** Asks PostgreSQL for a sign of life, and counts those so far. Even an error is one. */
    long knock();

    void examine(boolean isInTransaction, Consumer<Finding> then);
  }

  private static final long BETWEEN_KNOCKS_NANOS = Scheduler.SECONDS / 2;

  private final Pool pool;
  private final DelayProbe probe;
  private boolean isLoggedIn;
  private boolean isLooking;
  private long nextKnockNanos = Long.MIN_VALUE;
  private long answers;

  StoppedProcesses(Pool pool, DelayProbe probe) {
    this.pool = pool;
    this.probe = probe;
  }

  public Watched watch(ServerConnection connection) {
    return new Watched() {
      @Override
      public long transfers() {
        return connection.transfers();
      }

      @Override
      public long knock() {
        return StoppedProcesses.this.knock(connection);
      }

      @Override
      public void examine(boolean isInTransaction, Consumer<Finding> then) {
        StoppedProcesses.this.examine(connection, isInTransaction, then);
      }
    };
  }

  private long knock(ServerConnection connection) {
    if (pool.scheduler.nowNanos() >= nextKnockNanos) {
      nextKnockNanos = Long.MAX_VALUE;
      probe.find(
          List.of(connection.pid()),
          _ -> {
            answers++;
            nextKnockNanos = pool.scheduler.nowNanos() + BETWEEN_KNOCKS_NANOS;
          });
    } else if (nextKnockNanos == Long.MAX_VALUE) {
      knockElsewhere();
    }
    return answers;
  }

  /** The probe alone may be held up, and the catalog's watch has another connection. */
  private void knockElsewhere() {
    if (!isLooking) {
      isLooking = true;
      pool.watches.mirrored.look(
          look -> {
            isLooking = false;
            answers += look == null ? 0 : 1;
          });
    }
  }

  /** Its login takes an idle connection's place in a full pool, or else goes beyond the pool. */
  private void examine(
      ServerConnection connection, boolean isInTransaction, Consumer<Finding> then) {
    probe.findIfIdle(
        connection.pid(),
        isInTransaction,
        mayBeIdle -> {
          if (!mayBeIdle) {
            then.accept(Finding.MAY_BE_RUNNING);
          } else if (isLoggedIn) {
            then.accept(Finding.ASK_AGAIN);
          } else {
            // Outside a transaction, only the end of a commit can look the same by its locks.
            Finding ifRefused = isInTransaction ? Finding.UNKNOWN : Finding.UNREAD;
            makeRoom(() -> askAsItsRole(connection, ifRefused, then));
          }
        },
        () -> then.accept(Finding.UNKNOWN));
  }

  private void makeRoom(Runnable then) {
    isLoggedIn = true;
    ServerConnection spare = pool.stock.hasRoom() ? null : pool.retirement.leastMissed();
    if (spare == null) {
      pool.stock.count++;
      then.run();
    } else {
      pool.stock.idle.remove(spare);
      pool.lastValues.saveAndLeave(spare, then);
    }
  }

  private void askAsItsRole(
      ServerConnection connection, Finding ifRefused, Consumer<Finding> then) {
    String sql =
        "SELECT pid FROM pg_stat_get_activity(%s) WHERE wait_event = 'ClientRead'"
            .formatted(connection.pid());
    Reply<Boolean> reply =
        Reply.of(
            isIdle -> then.accept(isIdle ? Finding.UNREAD : Finding.MAY_BE_RUNNING),
            _ -> then.accept(ifRefused));
    pool.dialler.dial(
        connection.login,
        Reply.of(
            own -> Termination.run(pool.scheduler, own, sql, reply, this::onLoggedOut),
            error -> {
              reply.fail(error);
              onLoggedOut();
            }));
  }

  private void onLoggedOut() {
    isLoggedIn = false;
    pool.onGone();
  }
}
