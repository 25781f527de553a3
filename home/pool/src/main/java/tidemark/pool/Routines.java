package tidemark.pool;

import java.util.List;
import tidemark.core.Scheduler;

/**
 * What the sources of the user's volatile routines suggest that they do to a session. A look at a
 * session costs PostgreSQL several times what a small write does, and most routines need none.
 */
final class Routines {
  private static final long SEARCH_NANOS = 5 * Scheduler.SECONDS;

  private final Scheduler scheduler;
  private List<String> customSettings = List.of();
  private boolean anyChangesSessions = true;
  private long nextSearchNanos;

  Routines(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** The names with a dot that they set, which PostgreSQL has no way to list. */
  List<String> customSettings() {
    return customSettings;
  }

  /** If one does, any other may call it. */
  boolean anyChangesSessions() {
    return anyChangesSessions;
  }

  void onRedefined() {
    anyChangesSessions = true;
    nextSearchNanos = 0;
  }

  /** Reads them again on an idle connection, unless that has been done lately. */
  void refresh(ServerConnection connection, Runnable then) {
    if (scheduler.nowNanos() < nextSearchNanos) {
      then.run();
      return;
    }
    nextSearchNanos = scheduler.nowNanos() + SEARCH_NANOS;
    connection.query(
        SessionSql.ALL_ROUTINES,
        outcome -> {
          if (outcome.error() == null) {
            customSettings = SessionSql.namesIn(outcome.rows());
            anyChangesSessions = SessionSql.anyChangesSessions(outcome.rows());
          }
          then.run();
        });
  }
}
