package tidemark.postgres.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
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
    assertFindsTheWeek(zone, ZoneReader.FINE_STEP_SECONDS);
  }

  @Test
  @KnownBug(failsWith = "the week is missed")
  void evenByTheFirstAnswer() throws SQLException {
    assertFindsTheWeek("America/Recife", ZoneReader.QUICK_STEP_SECONDS);
  }

  private static void assertFindsTheWeek(String zone, long step) throws SQLException {
    try (Link link = open()) {
      link.execute("BEGIN");
      List<Offset> all = ZoneReader.offsets(link, zone, DifferingZones.shipped(zone), step);
      List<Offset> without = all.stream().filter(each -> !isInLate2000(each)).toList();
      assertEquals(all.size() - 2, without.size());
      assertEquals(List.of(), ZoneReader.disagreeing(link, List.of(zone), _ -> all, step));
      assertEquals(
          List.of(zone),
          ZoneReader.disagreeing(link, List.of(zone), _ -> without, step),
          "the week is missed");
      assertEquals(all, ZoneReader.offsets(link, zone, without, step), "the week is missed");
    }
  }

  @Test
  void aGlanceShowsThatTheServerHasOtherZones() throws SQLException {
    try (Link link = open()) {
      var _ = ZoneReader.read(link, link.serverStart());
      assertTrue(ZoneReader.isOutdated(link), "a quick answer is not enough");
      ZoneReader.readAgain(link);
      assertFalse(ZoneReader.isOutdated(link));
      link.execute(
          "CREATE TEMP VIEW pg_timezone_names AS SELECT name FROM pg_timezone_names"
              + " WHERE name <> 'Asia/Dubai'; SET search_path = pg_temp, pg_catalog");
      assertTrue(ZoneReader.isOutdated(link));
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
