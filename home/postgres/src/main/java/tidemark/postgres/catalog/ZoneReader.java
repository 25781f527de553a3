package tidemark.postgres.catalog;

import static tidemark.core.DifferingZones.END_SECOND;
import static tidemark.core.DifferingZones.FIRST_SECOND;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.DifferingZones.Offset;
import tidemark.core.TimeZones;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Finds where PostgreSQL's rules of time zones differ from Tidemark's, since it gives no version of
 * them. It looks at both sides of every change of offset that Tidemark knows, and every four weeks
 * in between for changes that only the server knows.
 */
final class ZoneReader {
  private static final String PROBES =
      """
      span (first, next, seconds) AS (SELECT * FROM unnest(?::int8[], ?::int8[], ?::int8[])),
      probe (seconds, at) AS (
        SELECT seconds, unnest(ARRAY[first, next - 1]) FROM span
        UNION ALL
        SELECT seconds, generate_series(greatest(first, %d), least(next - 1, %s), 2419200) FROM span)
      """;

  private static final String USE = "SELECT set_config('timezone', ?, true)";
  private static final int ZONES_PER_TRIP = 20;

  private static final String OFFSET = "date_part('timezone', to_timestamp(%s))::int";

  /** Between the year 1910 and 15 years from now. Later changes follow a yearly rule. */
  private static final String DISAGREES =
      "WITH %s SELECT FROM probe WHERE %s <> seconds LIMIT 1"
          .formatted(
              PROBES.formatted(-1_893_456_000L, "extract(epoch FROM now() + '15 years')::int8"),
              OFFSET.formatted("at"));

  /** Halves each stretch over which the offset changes, until it is one second long. */
  private static final String CHANGES =
      """
      WITH RECURSIVE %s,
      seen AS (
        SELECT lag(at) OVER w low, lag(own) OVER w before, at high, own after
        FROM (SELECT at, %s own FROM probe OFFSET 0) probed WINDOW w AS (ORDER BY at)),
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
              PROBES.formatted(FIRST_SECOND, END_SECOND),
              OFFSET.formatted("at"),
              OFFSET.formatted("(low + high) / 2"));

  private record Answer(String serverRun, DifferingZones zones, Instant time) {
    Answer(String serverRun, DifferingZones zones) {
      this(serverRun, zones, Instant.now());
    }
  }

  /** Asking takes a second or two. */
  private static volatile @Nullable Answer latest;

  private ZoneReader() {}

  /**
   * @param run as in {@link ServerCatalog.Database#serverStart}
   */
  static DifferingZones read(Link link, String run) throws SQLException {
    Answer answer = latest;
    return answer != null && answer.serverRun.equals(run) ? answer.zones : askOnce(link, run);
  }

  private static synchronized DifferingZones askOnce(Link link, String run) throws SQLException {
    Answer answer = latest;
    if (answer == null || !answer.serverRun.equals(run)) {
      answer = new Answer(run, ask(link));
      latest = answer;
    }
    return answer.zones;
  }

  /** The rules may be updated while the server runs, but a session keeps those that it has used. */
  static void readAgain(Link fresh) throws SQLException {
    latest = new Answer(fresh.serverStart(), ask(fresh));
  }

  /** That of the latest answer; zero if there is none. */
  static Duration age() {
    Answer answer = latest;
    return answer == null ? Duration.ZERO : Duration.between(answer.time, Instant.now());
  }

  static DifferingZones latest(DifferingZones otherwise) {
    Answer answer = latest;
    return answer == null ? otherwise : answer.zones;
  }

  private static DifferingZones ask(Link link) throws SQLException {
    link.execute("BEGIN READ ONLY");
    Set<String> unknown = new HashSet<>(TimeZones.names());
    Map<String, List<Offset>> theirs = new HashMap<>();
    // The driver prints a warning when a session takes one of these three.
    String names = "SELECT name FROM pg_timezone_names WHERE name NOT IN ('EST', 'MST', 'HST')";
    List<String> shared = link.list(names, row -> row.getString(1));
    shared.removeIf(name -> !unknown.remove(name));
    for (String name : disagreeing(link, shared)) {
      if (TimeZones.parse(name) instanceof ZoneOffset) {
        unknown.add(name);
      } else {
        Batch batch = new Batch();
        batch.execute(USE, name);
        theirs.put(
            name,
            batch.list(CHANGES, row -> new Offset(row.getLong(1), row.getInt(2)), spans(name)));
        batch.run(link);
      }
    }
    link.execute("COMMIT");
    return DifferingZones.of(unknown, theirs);
  }

  private static List<String> disagreeing(Link link, List<String> zones) throws SQLException {
    List<String> found = new ArrayList<>();
    for (List<String> some :
        zones.stream().gather(Gatherers.windowFixed(ZONES_PER_TRIP)).toList()) {
      Batch batch = new Batch();
      for (String zone : some) {
        batch.execute(USE, zone);
        batch.each(DISAGREES, _ -> found.add(zone), spans(zone));
      }
      batch.run(link);
    }
    return found;
  }

  private static Object[] spans(String zone) {
    List<Offset> offsets = DifferingZones.shipped(zone);
    long[] firsts = offsets.stream().mapToLong(Offset::fromSecond).toArray();
    return new Object[] {
      firsts,
      LongStream.concat(LongStream.of(firsts).skip(1), LongStream.of(END_SECOND)).toArray(),
      offsets.stream().mapToLong(Offset::seconds).toArray()
    };
  }
}
