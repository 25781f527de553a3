package tidemark.gateway.lending;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.LockWaits.Wait;
import tidemark.pgclient.connection.AbandonedProcesses;
import tidemark.pgclient.connection.AbandonedProcesses.Count;
import tidemark.pgclient.connection.AbandonedProcesses.Sighting;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Measures how long a statement waits for one of PostgreSQL's processors, by how late it wakes from
 * the shortest sleep. The server's clock tells that, so neither the network nor a busy home counts.
 * It also finds those that wait for locks, and those that have been given up.
 */
public final class DelayProbe implements AbandonedProcesses.Census, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DelayProbe.class);

  private static final String NAP_NANOS =
      "SELECT (extract(epoch FROM clock_timestamp() - now()) * 1e9)::int8 FROM pg_sleep(0.0005)";

  /** The weak locks that every statement takes on its tables are too many to look into. */
  private static final String LOCK_WAITS =
      """
      SELECT pid, locktype = 'relation', (extract(epoch FROM now() - waitstart) * 1e9)::int8,
        coalesce(holders, 0)
      FROM (SELECT *, sum(pid) FILTER (WHERE granted) OVER (PARTITION BY locktype, database,
            relation, page, tuple, transactionid::text, classid, objid, objsubid) AS holders
          FROM pg_locks WHERE NOT granted OR (locktype <> 'virtualxid'
            AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))) AS locks
      WHERE NOT granted AND waitstart < now() - interval '40 ms'
      """;

  /** Home's role may not see what another's process waits for, unless that is a lock. */
  private static final String PROCESSES =
      """
      SELECT pid, %s, current_setting('synchronous_standby_names') <> ''
        AND coalesce(wait_event_type, 'IPC') IN ('IPC', 'IO', 'LWLock')
        AND pid NOT IN (SELECT pid FROM pg_locks WHERE NOT granted) AS may_await_standby
      FROM pg_stat_activity WHERE pid = ANY (?)
      """
          .formatted(GraphKeeper.SERVER);

  /** Without the right to see its state, a wait for a lock or a new transaction shows it busy. */
  private static final String MAY_BE_IDLE =
      """
      SELECT pid FROM pg_stat_activity a WHERE pid = ? AND coalesce(wait_event = 'ClientRead',
        state IS NULL AND NOT EXISTS (SELECT FROM pg_locks l
          WHERE l.pid = a.pid AND (NOT granted OR locktype = 'virtualxid' AND NOT ?)))
      """;

  /** A node that is only cut off from the others goes on using its entry. */
  private static final String OF_STALLED_NODE =
      """
      SELECT pid FROM pg_stat_activity WHERE pid = ANY (?) AND (? OR NOT EXISTS (
        SELECT FROM pg_stat_activity
        WHERE starts_with(application_name, ?) AND state_change > now() - interval '900 ms'))
      """;

  /** The server sleeps in whole milliseconds. Less means that its clock was set back. */
  static final long LEAST_NAP_NANOS = Scheduler.MILLIS;

  /** The best time is forgotten slowly, in case the server has moved to a slower machine. */
  private static final double DRIFT = 1.001;

  private final Scheduler scheduler;
  private final PostgresUrl url;
  private final ScheduledExecutorService thread;
  private @Nullable Link link;
  private double bestNanos;
  private boolean wasUsed;

  public DelayProbe(Scheduler scheduler, PostgresUrl url) {
    this.scheduler = scheduler;
    this.url = url;
    thread = url.machine().newThreads("probe", 1);
    var _ = thread.scheduleWithFixedDelay(this::disconnectIfUnused, 1, 1, TimeUnit.MINUTES);
  }

  /**
   * Tells the delay on the scheduler's thread. Two failures count as a second's, since the first
   * may be that of a connection from before a restart.
   */
  public void measure(LongConsumer then) {
    tryToAsk(this::time, then::accept, _ -> ask(this::time, Scheduler.SECONDS, then::accept));
  }

  void findLockWaits(Consumer<List<Wait>> then) {
    ask(
        open ->
            open.list(
                LOCK_WAITS,
                row -> new Wait(row.getInt(1), row.getBoolean(2), row.getLong(3), row.getLong(4))),
        List.of(),
        then);
  }

  @Override
  public void find(List<Integer> pids, Consumer<Count> then) {
    tryToAsk(
        open -> new Count(sight(open, pids), true),
        then,
        failure -> then.accept(new Count(null, isRefusal(failure))));
  }

  /** For want of room, a password or a right. */
  private static boolean isRefusal(SQLException failure) {
    return String.valueOf(failure.getSQLState()).matches("(53|28|42|55)...");
  }

  private static Map<Integer, Sighting> sight(Link open, List<Integer> pids) throws SQLException {
    return open
        .list(
            PROCESSES,
            row -> Map.entry(row.getInt(1), new Sighting(row.getString(2), row.getBoolean(3))),
            array(pids))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Gives those that are still there, if a site has given their node up or it seems stalled. */
  void findStranded(
      String process, List<Integer> pids, boolean isGivenUp, Consumer<List<Integer>> then) {
    String entry = Accord.entryPrefixOf(process);
    ask(
        open -> open.list(OF_STALLED_NODE, row -> row.getInt(1), array(pids), isGivenUp, entry),
        List.of(),
        then);
  }

  /** Says whether a process may be waiting for its client. */
  void findIfIdle(int pid, boolean wasInTransaction, Consumer<Boolean> then, Runnable onFailure) {
    tryToAsk(
        open -> !open.list(MAY_BE_IDLE, row -> row.getInt(1), pid, wasInTransaction).isEmpty(),
        then,
        _ -> onFailure.run());
  }

  /** Runs a query that gives process ids. It gives none if that fails. */
  void listProcesses(String sql, Consumer<List<Integer>> then) {
    ask(open -> open.list(sql, row -> row.getInt(1)), List.of(), then);
  }

  private static Object array(List<Integer> pids) {
    return pids.stream().mapToInt(pid -> pid).toArray();
  }

  private interface Question<T> {
    T ask(Link link) throws SQLException;
  }

  private <T> void ask(Question<T> question, T onFailure, Consumer<T> then) {
    tryToAsk(
        question, then, _ -> scheduler.schedule(Scheduler.SECONDS, () -> then.accept(onFailure)));
  }

  private <T> void tryToAsk(
      Question<T> question, Consumer<T> then, Consumer<SQLException> onFailure) {
    thread.execute(
        () -> {
          try {
            wasUsed = true;
            if (link == null) {
              link = Link.open(url);
              bestNanos = Scheduler.SECONDS;
            }
            T answer = question.ask(link);
            scheduler.execute(() -> then.accept(answer));
          } catch (SQLException failure) {
            LOG.debug("Cannot probe PostgreSQL: {}", Link.describe(failure));
            disconnect();
            scheduler.execute(() -> onFailure.accept(failure));
          }
        });
  }

  private long time(Link open) throws SQLException {
    long tookNanos = Math.max(LEAST_NAP_NANOS, open.one(NAP_NANOS, row -> row.getLong(1)));
    bestNanos = Math.min(bestNanos * DRIFT, (double) tookNanos);
    return tookNanos - (long) bestNanos;
  }

  private void disconnectIfUnused() {
    if (!wasUsed) {
      disconnect();
    }
    wasUsed = false;
  }

  private void disconnect() {
    if (link != null) {
      link.close();
      link = null;
    }
  }

  @Override
  public void close() {
    thread.execute(this::disconnect);
    thread.shutdown();
  }
}
