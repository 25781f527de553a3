package tidemark.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.joda.time.DateTimeZone;

/**
 * The IANA time zone database that ships with Tidemark, in Joda-Time. The JDK's own copy is as old
 * as the JDK, so two nodes could disagree about the same instant.
 */
final class ZoneDatabase extends ZoneRulesProvider {
  /** Keeps these zones apart from the JDK's, which have the same names. */
  private static final String PREFIX = "tidemark/";

  /** By these years every zone follows a yearly rule, and they include all fourteen calendars. */
  private static final int FIRST_REGULAR_YEAR = 2101;

  private static final int LAST_REGULAR_YEAR = 2128;

  private static final long DAY_SECONDS = 86_400;
  private static final long END_SECOND = startSecond(LAST_REGULAR_YEAR + 1);

  static final Set<String> NAMES = DateTimeZone.getAvailableIDs();
  static final String VERSION = version();

  static {
    registerProvider(new ZoneDatabase());
  }

  private ZoneDatabase() {}

  /** The zone with one of the {@link #NAMES}. Ask its rules only {@link #withinRules}. */
  static ZoneId zone(String name) {
    return ZoneId.of(PREFIX + name).normalized();
  }

  static String nameOf(ZoneId zone) {
    return zone.getId().startsWith(PREFIX) ? zone.getId().substring(PREFIX.length()) : "";
  }

  /** The second itself, or one with the same offsets if it is past the listed changes. */
  static long withinRules(long unixSecond) {
    if (unixSecond < END_SECOND) {
      return unixSecond;
    }
    LocalDate newYear = LocalDate.ofEpochDay(unixSecond / DAY_SECONDS).withDayOfYear(1);
    LocalDate twin = LocalDate.of(FIRST_REGULAR_YEAR, 1, 1);
    while (twin.getDayOfWeek() != newYear.getDayOfWeek()
        || twin.isLeapYear() != newYear.isLeapYear()) {
      twin = twin.plusYears(1);
    }
    return unixSecond - startSecond(newYear.getYear()) + startSecond(twin.getYear());
  }

  @Override
  protected Set<String> provideZoneIds() {
    return NAMES.stream().map(name -> PREFIX + name).collect(Collectors.toSet());
  }

  /** Standard and summer time are not told apart, since only their sum matters here. */
  @Override
  protected ZoneRules provideRules(String id, boolean forCaching) {
    DateTimeZone zone = DateTimeZone.forID(id.substring(PREFIX.length()));
    long millis = startSecond(0) * 1000;
    ZoneOffset first = offset(zone, millis);
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    while (millis < END_SECOND * 1000 && zone.nextTransition(millis) != millis) {
      ZoneOffset before = offset(zone, millis);
      // The library puts a change at the very end of a year one millisecond early.
      millis = Math.ceilDiv(zone.nextTransition(millis), 1000) * 1000;
      if (!before.equals(offset(zone, millis))) {
        LocalDateTime clock = LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), before);
        changes.add(ZoneOffsetTransition.of(clock, before, offset(zone, millis)));
      }
    }
    return ZoneRules.of(first, first, List.of(), changes, List.of());
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String id) {
    return new TreeMap<>(Map.of(VERSION, provideRules(id, false)));
  }

  private static ZoneOffset offset(DateTimeZone zone, long unixMillis) {
    return ZoneOffset.ofTotalSeconds(zone.getOffset(unixMillis) / 1000);
  }

  private static long startSecond(int year) {
    return LocalDate.of(year, 1, 1).toEpochDay() * DAY_SECONDS;
  }

  private static String version() {
    URL inJar = Objects.requireNonNull(DateTimeZone.class.getResource("DateTimeZone.class"));
    try {
      return Objects.requireNonNull(
          ((JarURLConnection) inJar.openConnection())
              .getMainAttributes()
              .getValue("Time-Zone-Database-Version"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
