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
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.DifferingZones;
import tidemark.core.DifferingZones.Offset;
import tidemark.core.TimeZones;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.sql.catalog.Definitions;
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
      var _ = zonesOf(link);
      assertFalse(
          ServerZones.isOutdated(link, link.serverStart()), "the first answer is a whole one");
      link.execute(LOSE_DUBAI);
      assertTrue(ServerZones.isOutdated(link, link.serverStart()));
    }
  }

  @Test
  void aNewRunVouchesAtFirstOnlyForUsedZonesThatHaveNotChanged() throws SQLException {
    try (Link link = open()) {
      List<Offset> recife = zonesOf(link).offsetsOf("America/Recife");
      DifferingZones before =
          DifferingZones.of(
              List.of(),
              Map.of(
                  "Europe/Berlin", zonesOf(link).offsetsOf("Europe/Berlin"),
                  "America/Recife", recife.stream().filter(each -> !isInLate2000(each)).toList()));
      List.of("Europe/Berlin", "America/Recife").forEach(TimeZones::parse);
      Definitions sealed =
          new Definitions(
              15_0013, Map.of(), Map.of(), Map.of(), false, Map.of(), Map.of(), before, "old run");

      DifferingZones first = ServerZones.read(link, "new run", sealed);

      assertEquals(
          List.of("America/Recife", "Asia/Tokyo"),
          Stream.of("UTC", "Europe/Berlin", "America/Recife", "Asia/Tokyo")
              .filter(first::isAnyIn)
              .toList());
      assertTrue(TimeZones.used().size() < 10, "comparing a zone is no use of it");
      assertTrue(ServerZones.isOutdated(link, "new run"));
      assertEquals(before, ServerZones.read(link, "old run", sealed), "a new leader inherits them");
    }
  }

  @Test
  void anUpdateDoesNotShowBeforeTheNextGlance() throws SQLException {
    try (Link link = open()) {
      var _ = zonesOf(link);
      link.execute(LOSE_DUBAI);
      assertFalse(zonesOf(link).isAnyIn("Asia/Dubai"));
    }
  }

  private static DifferingZones zonesOf(Link link) throws SQLException {
    return ServerZones.read(link, link.serverStart(), Definitions.NONE);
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
