package tidemark.postgres.catalog;

import static tidemark.core.DifferingZones.END_SECOND;
import static tidemark.core.DifferingZones.FIRST_SECOND;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import tidemark.core.DifferingZones;
import tidemark.core.DifferingZones.Offset;
import tidemark.core.TimeZones;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Finds where PostgreSQL's rules of time zones differ from Tidemark's, since it gives no version of
 * them. It looks at both sides of every change of offset that Tidemark knows, and in between for
 * changes that only the server knows.
 */
public final class ZoneReader {
  /** Half a week. The shortest offset in any zone's history lasted for four days. */
  private static final long FINE_STEP_SECONDS = 302_400;

  /** Four weeks. Searching for changes is slow, so it starts with this, and is checked finely. */
  private static final long QUICK_STEP_SECONDS = 8 * FINE_STEP_SECONDS;

  private static final Duration MOMENT = Duration.ofMillis(200);
  private static final int ALWAYS_CHECKED = 16;
  private static final String NO_SUCH_ZONE = "22023";

  private static final String USE = "SELECT set_config('timezone', ?, true)";
  private static final int ZONES_PER_TRIP = 20;

  private static final String OFFSET = "date_part('timezone', to_timestamp(%s))::int";

  /** Between the year 1910 and 15 years from now. Later changes follow a yearly rule. */
  private static final String DISAGREES =
      """
      WITH span (first, next, seconds) AS (SELECT * FROM unnest(?::int8[], ?::int8[], ?::int8[])),
      probe (seconds, at) AS (
        SELECT seconds, unnest(ARRAY[first, next - 1]) FROM span
        UNION ALL
        SELECT seconds, generate_series(greatest(first, -1893456000),
          least(next - 1, extract(epoch FROM now() + '15 years')::int8), ?) FROM span)
      SELECT FROM probe WHERE %s <> seconds LIMIT 1
      """
          .formatted(OFFSET.formatted("at"));

  /** Halves each stretch over which the offset changes, until it is one second long. */
  private static final String CHANGES =
      """
      WITH RECURSIVE seen AS (
        SELECT lag(at) OVER w low, lag(own) OVER w before, at high, own after
        FROM (SELECT at, %s own FROM (
          SELECT generate_series(%d, %d, ?) at UNION ALL SELECT unnest(?::int8[]) - 1
          UNION ALL SELECT unnest(?::int8[])) probe OFFSET 0) probed
        WINDOW w AS (ORDER BY at)),
      stretch AS (
        SELECT * FROM seen WHERE before IS DISTINCT FROM after
        UNION ALL
        SELECT half.* FROM stretch s,
          LATERAL (SELECT (low + high) / 2, %s OFFSET 0) middle (at, own),
          LATERAL (VALUES (low, before, at, own), (at, own, high, after)) half (l, b, h, a)
        WHERE high - low > 1 AND b <> a)
      SELECT high, after FROM stretch WHERE low IS NULL OR high - low = 1 ORDER BY high
      """
          .formatted(
              OFFSET.formatted("at"),
              FIRST_SECOND,
              END_SECOND,
              OFFSET.formatted("(low + high) / 2"));

  /**
   * A hash of every zone's offset in each week of the years around now, which is where an update
   * nearly always differs.
   */
  private static final String GLANCE =
      """
      SELECT sum(hashtext(name)::int8 * timestamp_hash(at AT TIME ZONE name))::text
      FROM pg_timezone_names, generate_series(date_trunc('year', now(), 'UTC') - interval '8760 h',
        date_trunc('year', now(), 'UTC') + interval '17520 h', '168 h') at
      """;

  private ZoneReader() {}

  public static String glance(Link link) throws SQLException {
    return link.one(GLANCE, row -> row.getString(1));
  }

  /**
   * Those of some zones in which the server still has these rules, of as many as can be checked in
   * a moment. The check is as fine as that of {@link #readAll}.
   */
  static List<String> unchanged(Link link, List<String> zones, DifferingZones rules)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + MOMENT.toNanos();
    List<String> same = new ArrayList<>();
    for (String zone : zones) {
      link.execute("BEGIN READ ONLY");
      try {
        if (disagreeing(link, List.of(zone), rules::offsetsOf).isEmpty()) {
          same.add(zone);
        }
      } catch (SQLException e) {
        if (!NO_SUCH_ZONE.equals(e.getSQLState())) {
          throw e;
        }
      }
      link.execute("ROLLBACK");
      if (same.size() >= ALWAYS_CHECKED && System.nanoTime() - deadlineNanos > 0) {
        break;
      }
    }
    return same;
  }

  /** Takes two or three seconds. */
  static DifferingZones readAll(Link link) throws SQLException {
    link.execute("BEGIN READ ONLY");
    Set<String> unknown = new HashSet<>(TimeZones.names());
    // The driver prints a warning when a session takes one of these three.
    String names = "SELECT name FROM pg_timezone_names WHERE name NOT IN ('EST', 'MST', 'HST')";
    List<String> shared = link.list(names, row -> row.getString(1));
    shared.removeIf(name -> !unknown.remove(name));
    Map<String, List<Offset>> theirs = differing(link, shared, DifferingZones::shipped);
    link.execute("COMMIT");
    theirs.keySet().stream()
        .filter(name -> DifferingZones.shipped(name).size() == 1)
        .forEach(unknown::add);
    theirs.keySet().removeAll(unknown);
    return DifferingZones.of(unknown, theirs);
  }

  /** The server's offsets in each of these zones that differs. For use within a transaction. */
  static Map<String, List<Offset>> differing(
      Link link, List<String> zones, Function<String, List<Offset>> ours) throws SQLException {
    Map<String, List<Offset>> theirs = new HashMap<>();
    List<String> suspects = zones;
    for (long step : List.of(QUICK_STEP_SECONDS, FINE_STEP_SECONDS)) {
      suspects = disagreeing(link, suspects, zone -> theirs.getOrDefault(zone, ours.apply(zone)));
      for (String zone : suspects) {
        theirs.put(zone, offsets(link, zone, ours.apply(zone), step));
      }
    }
    return theirs;
  }

  private static List<Offset> offsets(Link link, String zone, List<Offset> ours, long step)
      throws SQLException {
    long[] known = ours.stream().skip(1).mapToLong(Offset::fromSecond).toArray();
    Batch batch = new Batch();
    batch.execute(USE, zone);
    List<Offset> offsets =
        batch.list(CHANGES, row -> new Offset(row.getLong(1), row.getInt(2)), step, known, known);
    batch.run(link);
    return offsets;
  }

  private static List<String> disagreeing(
      Link link, List<String> zones, Function<String, List<Offset>> ours) throws SQLException {
    List<String> found = new ArrayList<>();
    for (List<String> some :
        zones.stream().gather(Gatherers.windowFixed(ZONES_PER_TRIP)).toList()) {
      Batch batch = new Batch();
      for (String zone : some) {
        batch.execute(USE, zone);
        batch.each(DISAGREES, _ -> found.add(zone), spans(ours.apply(zone)));
      }
      batch.run(link);
    }
    return found;
  }

  private static Object[] spans(List<Offset> offsets) {
    long[] firsts = offsets.stream().mapToLong(Offset::fromSecond).toArray();
    return new Object[] {
      firsts,
      LongStream.concat(LongStream.of(firsts).skip(1), LongStream.of(END_SECOND)).toArray(),
      offsets.stream().mapToLong(Offset::seconds).toArray(),
      FINE_STEP_SECONDS
    };
  }
}
