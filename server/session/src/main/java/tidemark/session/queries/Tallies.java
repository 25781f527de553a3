package tidemark.session.queries;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.sql.syntax.Redaction;

/** One event loop's counts. It belongs to that loop. */
public final class Tallies {
  public static final long HAND_OVER_MILLIS = 250;

  private static final long MAX_CHARS = 1 << 20;
  private static final int ENTRY_CHARS = 256;

  private static final String LOGINS = "(logins)";
  private static final String WHY_LOGINS_LEAVE =
      "a session starts with its role's rights and defaults of that moment";

  private final QueryStatistics node;
  private final Executor loop;
  private final Map<String, Tally> tallies = new HashMap<>();
  private long chars;
  private final Cache<String, Pace> paces =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<String, Pace>weigher((query, _) -> ENTRY_CHARS + query.length())
          .build();

  /** The caller has {@link #handOver} run every {@link #HAND_OVER_MILLIS}. */
  public Tallies(QueryStatistics node, Executor loop) {
    this.node = node;
    this.loop = loop;
  }

  /** For sessions that are part of no node. */
  public static Tallies alone() {
    return new Tallies(new QueryStatistics(Metrics.NONE, () -> 0), Runnable::run);
  }

  /**
   * The tally of a text whose literals have been lifted out. It is good until the next call here.
   */
  public Tally of(String sql, Kind kind) {
    Tally tally = tallies.get(sql);
    return tally != null ? tally : open(sql, Redaction.shapeOf(sql), kind);
  }

  /** The same for a text that is fit to be shown. */
  public Tally ofShown(String query, Kind kind) {
    Tally tally = tallies.get(query);
    return tally != null ? tally : open(query, query, kind);
  }

  public void onReadFromPostgres() {
    node.postgresReads.increment();
  }

  /** Counts a statement that got 40001 because it changed a stale row of a table. */
  public void onRefusedSave(Tally statement, String table) {
    statement.refusedSaves++;
    node.refusedSaves().add(statement.query, table);
  }

  /** Counts the start of a session. */
  public void onLogin(Cause cause, long elapsedNanos) {
    boolean isLocal = cause == Cause.SITE;
    Tally tally = ofShown(LOGINS, Kind.LOGIN);
    tally.add(isLocal ? Place.NODE : Place.POSTGRES, elapsedNanos, WHY_LOGINS_LEAVE);
    tally.addWait(cause, elapsedNanos, isLocal ? 0 : 1);
  }

  /** That of a text whose literals have been lifted out, and whose trips are timed from now on. */
  public Pace paceOf(String sql) {
    return paces.get(Redaction.shapeOf(sql), _ -> new Pace());
  }

  /** The same, or null if no text of its shape has been too slow. */
  public @Nullable Pace knownPaceOf(String sql) {
    return paces.estimatedSize() == 0 ? null : paces.getIfPresent(Redaction.shapeOf(sql));
  }

  /** PostgreSQL has answered a text, as it is shown. */
  public void onTrip(String query, long nanos) {
    Pace pace = paces.getIfPresent(query);
    if (pace != null) {
      pace.onTrip(nanos);
    }
  }

  private Tally open(String key, String query, Kind kind) {
    if (chars > MAX_CHARS) {
      handOver();
      tallies.clear();
      chars = 0;
    }
    Tally tally = new Tally(query, kind);
    tallies.put(key, tally);
    chars += ENTRY_CHARS + key.length();
    return tally;
  }

  /** Adds the counts to the node's, and forgets the shapes that have had no call. */
  public void handOver() {
    tallies.values().removeIf(Tally::isEmpty);
    if (!tallies.isEmpty()) {
      node.add(tallies.values());
    }
    chars = 0;
    tallies.forEach(
        (key, tally) -> {
          tally.clear();
          chars += ENTRY_CHARS + key.length();
        });
  }

  /** Gives the site's figures, busiest first, on this loop. */
  public void gather(Consumer<List<Figures>> then) {
    handOver();
    node.gather(figures -> loop.execute(() -> then.accept(figures)));
  }
}
