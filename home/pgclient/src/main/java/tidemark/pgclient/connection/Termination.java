package tidemark.pgclient.connection;

import java.util.List;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.FramedMessage;

/** Ends server processes. Home's own role may lack the right, but every role can end its own. */
public final class Termination {
  private Termination() {}

  /**
   * A process that is younger has only been given the same id. Ending one that waits for a standby,
   * or is on its way to that wait, would show a commit that no standby has.
   */
  public static String sql(List<Integer> pids, long ageNanos) {
    return """
      SELECT pid, pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
      WHERE pid = ANY (ARRAY%s) AND pg_has_role(usesysid, 'USAGE')
        AND backend_start < now() - interval '%s ms' AND wait_event IS DISTINCT FROM 'SyncRep'
        AND (current_setting('synchronous_standby_names') = ''
          OR wait_event_type IN ('Client', 'Lock') OR wait_event = 'PgSleep')
      """
        .formatted(pids, ageNanos / Scheduler.MILLIS);
  }

  /**
   * Runs a query of processes on a connection of their role, and closes it. Says if it found any.
   */
  public static void run(
      Scheduler scheduler,
      ServerConnection connection,
      String sql,
      Reply<Boolean> reply,
      Runnable onClosed) {
    connection.handOver(
        new ServerConnection.Listener() {
          @Override
          public void onMessage(FramedMessage message) {}

          @Override
          public void onClosed() {
            onClosed.run();
          }
        });
    ServerConnection.closeSoon(scheduler, connection.channel);
    connection.query(
        "SET statement_timeout = 0; SET TRANSACTION NOT DEFERRABLE; SET ROLE NONE;"
            + " SET search_path = pg_catalog;"
            + sql,
        outcome -> {
          if (outcome.error() != null) {
            reply.fail(outcome.error());
          } else {
            reply.succeed(!outcome.rows().isEmpty());
          }
          connection.leave(onClosed);
        });
  }
}
