package tidemark.gateway.lending;

import java.util.function.Consumer;
import tidemark.core.Reply;
import tidemark.gateway.connection.ServerConnection;
import tidemark.gateway.connection.Termination;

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
    ASK_AGAIN
  }

  private final Pool pool;
  private final DelayProbe probe;
  private boolean isLoggedIn;

  StoppedProcesses(Pool pool, DelayProbe probe) {
    this.pool = pool;
    this.probe = probe;
  }

  /** In a transaction any slow statement is suspect, so its login must fit into the pool. */
  public void examine(
      ServerConnection connection, boolean isInTransaction, Consumer<Finding> then) {
    if (isInTransaction && !pool.stock.hasRoom() && pool.retirement.leastMissed() == null) {
      then.accept(Finding.ASK_AGAIN);
      return;
    }
    probe.findIfIdle(
        connection.pid(),
        isInTransaction,
        mayBeIdle -> {
          if (!mayBeIdle) {
            then.accept(Finding.MAY_BE_RUNNING);
          } else if (isLoggedIn) {
            then.accept(Finding.ASK_AGAIN);
          } else if (isInTransaction && !pool.stock.hasRoom()) {
            askInPlaceOfAnIdleOne(connection, then);
          } else {
            isLoggedIn = true;
            pool.stock.count++;
            askAsItsRole(connection, then);
          }
        });
  }

  private void askInPlaceOfAnIdleOne(ServerConnection connection, Consumer<Finding> then) {
    ServerConnection spare = pool.retirement.leastMissed();
    if (spare == null) {
      then.accept(Finding.ASK_AGAIN);
    } else {
      isLoggedIn = true;
      pool.stock.idle.remove(spare);
      pool.lastValues.saveAndLeave(spare, () -> askAsItsRole(connection, then));
    }
  }

  private void askAsItsRole(ServerConnection connection, Consumer<Finding> then) {
    String sql =
        "SELECT pid FROM pg_stat_get_activity(%s) WHERE wait_event = 'ClientRead'"
            .formatted(connection.pid());
    Reply<Boolean> reply =
        Reply.of(
            isIdle -> then.accept(isIdle ? Finding.UNREAD : Finding.MAY_BE_RUNNING),
            _ -> then.accept(Finding.MAY_BE_RUNNING));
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
