package tidemark.postgres.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.DifferingZones;
import tidemark.core.DifferingZones.Offset;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.testkit.KnownBug;
import tidemark.testkit.Postgres;

/** The server's zone files are the machine's, so these tests change the other side. */
class ZoneReaderTest {
  private static final String LOSE_DUBAI =
      "CREATE TEMP VIEW pg_timezone_names AS SELECT name FROM pg_timezone_names"
          + " WHERE name <> 'Asia/Dubai'; SET search_path = pg_temp, pg_catalog";

  private static Postgres server;

  @BeforeAll
  static void start() throws IOException {
    server = Postgres.start();
  }

  @AfterAll
  static void stop() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  /** Each had a summer time of one week in October 2000. */
  @ParameterizedTest
  @ValueSource(strings = {"America/Boa_Vista", "America/Noronha", "America/Recife"})
  void aWeekThatOnlyTheServerKnowsIsFound(String zone) throws SQLException {
    try (Link link = open()) {
      link.execute("BEGIN");
      List<String> zones = List.of(zone);
      List<Offset> all =
          ZoneReader.differing(link, zones, DifferingZones::shipped)
              .getOrDefault(zone, DifferingZones.shipped(zone));
      List<Offset> without = all.stream().filter(each -> !isInLate2000(each)).toList();
      assertEquals(all.size() - 2, without.size());
      assertEquals(Map.of(), ZoneReader.differing(link, zones, _ -> all));
      assertEquals(
          Map.of(zone, all), ZoneReader.differing(link, zones, _ -> without), "the week is missed");
    }
  }

  @Test
  void aGlanceShowsThatTheServerHasOtherZones() throws SQLException {
    try (Link link = open()) {
      var _ = ZoneReader.read(link, link.serverStart());
      assertFalse(ZoneReader.isOutdated(link), "the first answer is a whole one");
      link.execute(LOSE_DUBAI);
      assertTrue(ZoneReader.isOutdated(link));
    }
  }

  @Test
  @KnownBug(failsWith = "the old rules are still given")
  void anUpdateShowsBeforeTheNextGlance() throws SQLException {
    try (Link link = open()) {
      var _ = ZoneReader.read(link, link.serverStart());
      link.execute(LOSE_DUBAI);
      assertTrue(
          ZoneReader.read(link, link.serverStart()).isAnyIn("Asia/Dubai"),
          "the old rules are still given");
    }
  }

  private static boolean isInLate2000(Offset offset) {
    var time = Instant.ofEpochSecond(offset.fromSecond()).atOffset(ZoneOffset.UTC);
    return time.getYear() == 2000 && time.getMonthValue() == 10;
  }

  private static Link open() throws SQLException {
    return Link.open(
        PostgresUrl.parse(
            "postgresql://tidemark@127.0.0.1:" + server.port() + "/postgres", _ -> null));
  }
}
