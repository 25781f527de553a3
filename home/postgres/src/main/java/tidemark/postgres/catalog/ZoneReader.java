package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.TimeZones;
import tidemark.postgres.connect.Link;

/**
 * Has PostgreSQL check each of Tidemark's time zones against its own rules, of which it gives no
 * version. It looks at both sides of every change of offset that Tidemark knows, and every four
 * weeks in between for changes that only the server knows.
 */
final class ZoneReader {
  private static final long FIRST_SECOND = Instant.parse("1800-01-01T00:00:00Z").getEpochSecond();
  private static final long END_SECOND = Instant.parse("2129-01-01T00:00:00Z").getEpochSecond();

  private static final String AGREES =
      """
      WITH span (first, next, seconds) AS (SELECT * FROM unnest(?::int8[], ?::int8[], ?::int8[]))
      SELECT NOT EXISTS (
        SELECT FROM (
          SELECT seconds, unnest(ARRAY[to_timestamp(first), to_timestamp(next - 1)]) FROM span
          UNION ALL
          SELECT seconds, generate_series(greatest(to_timestamp(first), '1910-01-01Z'),
            least(to_timestamp(next - 1), now() + '15 years'), '672 hours') FROM span
        ) probe (seconds, at) WHERE date_part('timezone', at) <> seconds)
      """;

  /** Asking takes about a second. The server's rules may be updated while it runs. */
  private static final AtomicReference<@Nullable Answer> LATEST = new AtomicReference<>();

  private record Answer(String serverRunAndHour, DifferingZones zones) {}

  private ZoneReader() {}

  /** The link must be in a transaction. */
  static DifferingZones read(Link link) throws SQLException {
    String now =
        link.one(
            "SELECT extract(epoch FROM pg_postmaster_start_time()) || ' '"
                + " || floor(extract(epoch FROM now() - pg_postmaster_start_time()) / 3600)",
            row -> row.getString(1));
    Answer answer = LATEST.get();
    if (answer == null || !answer.serverRunAndHour.equals(now)) {
      answer = new Answer(now, ask(link));
      LATEST.set(answer);
    }
    return answer.zones;
  }

  private static DifferingZones ask(Link link) throws SQLException {
    String own = link.setting("timezone");
    Set<String> differing = new HashSet<>(TimeZones.names());
    for (String name : link.list("SELECT name FROM pg_timezone_names", row -> row.getString(1))) {
      if (differing.contains(name) && agrees(link, name)) {
        differing.remove(name);
      }
    }
    use(link, own);
    return DifferingZones.of(differing);
  }

  private static boolean agrees(Link link, String name) throws SQLException {
    ZoneRules rules = TimeZones.parse(name).getRules();
    List<ZoneOffsetTransition> changes = rules.getTransitions();
    long[] seconds =
        changes.stream()
            .mapToLong(ZoneOffsetTransition::toEpochSecond)
            .filter(second -> second < END_SECOND)
            .toArray();
    long[] firsts =
        LongStream.concat(LongStream.of(FIRST_SECOND), LongStream.of(seconds)).toArray();
    use(link, name);
    return link.one(
        AGREES,
        row -> row.getBoolean(1),
        firsts,
        LongStream.concat(LongStream.of(seconds), LongStream.of(END_SECOND)).toArray(),
        LongStream.of(firsts)
            .map(first -> rules.getOffset(Instant.ofEpochSecond(first)).getTotalSeconds())
            .toArray());
  }

  private static void use(Link link, String zone) throws SQLException {
    link.one("SELECT set_config('timezone', ?, true)", row -> row.getString(1), zone);
  }
}
