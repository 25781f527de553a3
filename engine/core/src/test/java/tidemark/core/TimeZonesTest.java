package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.DifferingZones.Offset;

class TimeZonesTest {
  @ParameterizedTest
  @CsvSource({
    // Changes of 2026, which an older JDK lacks.
    "America/Vancouver, 2027-01-15 12:00Z, 2027-01-15 05:00:00-07",
    "America/Edmonton, 2027-01-15 12:00Z, 2027-01-15 06:00:00-06",
    "Africa/Casablanca, 2027-01-15 12:00Z, 2027-01-15 12:00:00+00",
    "Asia/Gaza, 2090-07-01 12:00Z, 2090-07-01 15:00:00+03",
    "Asia/Dhaka, 2009-12-31 17:00Z, 2009-12-31 23:00:00+06",
    "Europe/Berlin, 1800-01-01 00:00Z, 1800-01-01 00:53:28+00:53:28",
    "Europe/Berlin, 9999-03-28 00:59Z, 9999-03-28 01:59:00+01",
    "Europe/Berlin, 9999-03-28 01:00Z, 9999-03-28 03:00:00+02",
    "Europe/Berlin, 9999-03-28 02:30, 9999-03-28 03:30:00+02"
  })
  void zonesFollowTheShippedRules(String name, String input, String output) {
    ZoneId zone = TimeZones.parse(name);
    Object instant = TextFormat.parse(SqlType.TIMESTAMPTZ, input, zone);
    assertEquals(output, TextFormat.format(SqlType.TIMESTAMPTZ, instant, zone));
  }

  @Test
  void everyZoneHasItsLibrarysOffsetsFarIntoTheFuture() {
    long end = Instant.parse("2600-01-01T00:00:00Z").getEpochSecond();
    for (String name : DateTimeZone.getAvailableIDs()) {
      ZoneId zone = TimeZones.parse(name);
      DateTimeZone source = DateTimeZone.forID(name);
      for (long second = -end / 4; second < end; second += 23_456_789) {
        int offset = DateTimes.offsetSeconds(DateTimes.fromUnixMicros(second * 1_000_000), zone);
        assertEquals(source.getOffset(second * 1000) / 1000, offset, name);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CST7CDT,M4.1.0,M10.5.0 | 0A000",
        "UTC+30 | 0A000",
        "posix/Europe/Berlin | 0A000",
        "UTC+170 | 22023",
        "Europe/Atlantis | 22023",
        "SystemV/EST5EDT | 0A000"
      })
  void aValidZoneThatIsLackingIsNotCalledInvalid(String name, String state) {
    assertEquals(state, assertThrows(SqlException.class, () -> TimeZones.parse(name)).state());
  }

  @Test
  void aZoneThatTheServerHasOtherwiseIsFoundInAnyText() {
    DifferingZones zones = DifferingZones.of(List.of("America/Port-au-Prince", "Cuba"), Map.of());
    for (String text : List.of("cuba", "2020-01-01 1:00 America/Port-au-Prince", "[1:00Cuba]")) {
      assertThrows(SqlException.class, () -> zones.requireNoneIn(text));
    }
    zones.requireNoneIn("2020-01-01 12:00 America/Porto_Velho");
    DifferingZones released = DifferingZones.readFrom(new ByteReader(new byte[0]));
    assertThrows(SqlException.class, () -> released.requireNoneIn("Europe/Berlin"));
  }

  @Test
  void aServersOwnRulesAreFollowed() {
    List<Offset> theirs = new ArrayList<>(DifferingZones.shipped("Antarctica/Syowa"));
    theirs.add(new Offset(Instant.parse("2030-01-01T00:00:00Z").getEpochSecond(), -1800));
    ByteWriter sent = new ByteWriter();
    DifferingZones.of(List.of(), Map.of("Antarctica/Syowa", theirs)).writeTo(sent);
    ZoneId zone = TimeZones.parse("antarctica/syowa");
    Object instant = TextFormat.parse(SqlType.TIMESTAMPTZ, "2030-01-01Z", zone);
    try {
      DifferingZones.readFrom(new ByteReader(sent.toBytes())).follow();
      assertEquals(
          "2029-12-31 23:30:00-00:30", TextFormat.format(SqlType.TIMESTAMPTZ, instant, zone));
    } finally {
      DifferingZones.of(List.of(), Map.of()).follow();
    }
    assertEquals("2030-01-01 03:00:00+03", TextFormat.format(SqlType.TIMESTAMPTZ, instant, zone));
  }

  @Test
  void differencesFromAnotherEditionVouchOnlyForZonesThatNeverChange() {
    ByteWriter sent = new ByteWriter();
    DifferingZones.of(List.of("Etc/GMT+1"), Map.of("Cuba", List.of(new Offset(0, 60))))
        .writeTo(sent);
    byte[] other = sent.toBytes();
    other[new String(other, StandardCharsets.ISO_8859_1).indexOf(TimeZones.rulesVersion())] = '1';

    DifferingZones zones = DifferingZones.readFrom(new ByteReader(other));
    assertEquals(
        List.of("Etc/GMT+1", "Cuba", "Europe/Berlin"),
        Stream.of("UTC", "Etc/GMT+2", "Etc/GMT+1", "Cuba", "Europe/Berlin")
            .filter(zones::isAnyIn)
            .toList());
    assertEquals(DifferingZones.shipped("Cuba"), zones.offsetsOf("Cuba"));
    ByteWriter passedOn = new ByteWriter();
    zones.writeTo(passedOn);
    assertArrayEquals(other, passedOn.toBytes());
  }

  @Test
  void aStoredCatalogMayNameAZoneThatOnlyTheJdkHas() {
    ZoneId zone = TimeZones.parseStored("SystemV/EST5EDT");
    assertEquals(ZoneOffset.ofHours(-5), zone.getRules().getOffset(Instant.EPOCH));
  }
}
