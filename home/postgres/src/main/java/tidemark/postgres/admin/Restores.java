package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.connect.Link;

/**
 * Keeps out of the way of {@code pg_restore}. A dump has the publication too, and its restore fails
 * on what is already there.
 */
public final class Restores {
  public static final String APPLICATION_NAME = "pg_restore";

  /** A session that is idle for longer is a pooled one, which has only kept the name. */
  public static final long MAX_IDLE_NANOS = 5 * Scheduler.SECONDS;

  /** A parallel restore is without a connection for a moment. */
  private static final long GAP_NANOS = 2 * Scheduler.SECONDS;

  private static final String SESSIONS =
      """
      SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name = '%s'
        AND coalesce(state <> 'idle' OR state_change > clock_timestamp() - interval '%d s', true)
      """
          .formatted(APPLICATION_NAME, MAX_IDLE_NANOS / Scheduler.SECONDS);

  private final Supplier<Set<Integer>> idleInPool;
  private long untilNanos = System.nanoTime();

  /**
   * @param idleInPool the server processes that our own pool knows to be that idle, since
   *     PostgreSQL hides the state of another role's
   */
  public Restores(Supplier<Set<Integer>> idleInPool) {
    this.idleInPool = idleInPool;
  }

  /** Those that need not wait for one to end. */
  List<Step> allowed(Link link, List<Step> steps) throws SQLException {
    return !steps.isEmpty() && isRunning(link)
        ? steps.stream().filter(step -> step.kind() == Publisher.Kind.MENDS).toList()
        : steps;
  }

  boolean isRunning(Link link) throws SQLException {
    long nowNanos = System.nanoTime();
    if (!idleInPool.get().containsAll(link.list(SESSIONS, row -> row.getInt(1)))) {
      untilNanos = nowNanos + GAP_NANOS;
    }
    return nowNanos - untilNanos < 0;
  }
}
