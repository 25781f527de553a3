package tidemark.core;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The values of the {@code TimeZone} setting. A name such as {@code Europe/Berlin} may be in any
 * case. A bare number is hours east of UTC, but every other offset ({@code GMT+2}, {@code +02:00})
 * is hours west, as in POSIX. pgjdbc flips the sign that it sends for this reason.
 */
public final class TimeZones {
  private static final Pattern HOURS =
      Pattern.compile("\\s*[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern POSIX =
      Pattern.compile(
          "(?:<[^>]*>|[^<:\\d,+-][^\\d,+-]*|)([+-]?)0*(\\d{1,3})"
              + "(?::0*([0-5]?\\d)(?::0*([0-5]?\\d))?)?");

  /** After a POSIX offset, the name of a summer time and perhaps its rules. */
  private static final Pattern SUMMER_TIME = Pattern.compile("[^\\d,:+-].*");

  /** What PostgreSQL takes too: an interval, or a file of its installation that is no place. */
  private static final Pattern OTHER_FORMS =
      Pattern.compile("INTERVAL\\s*'.*'|FACTORY|LOCALTIME|POSIXRULES|POSIX/.*");

  /** PostgreSQL's offsets stay under a week. */
  private static final int WEEK_SECONDS = 7 * 86_400;

  private static final int MAX_NAME_CHARS = 255;
  private static final int MAX_REMEMBERED = 2048;

  private static final Map<String, String> NAMES_BY_UPPER_CASE = byUpperCase();
  private static final Map<String, Zone> REMEMBERED = new ConcurrentHashMap<>();
  private static final Set<String> USED = ConcurrentHashMap.newKeySet();

  private record Zone(String name, ZoneId id) {}

  private TimeZones() {}

  /** The edition of the rules, such as {@code 2026fgtz}. */
  public static String rulesVersion() {
    return ZoneDatabase.VERSION;
  }

  /** Those of the time zone database. */
  public static Set<String> names() {
    return ZoneDatabase.NAMES;
  }

  /** Those among the names that this process has been asked to {@link #parse}. */
  public static Set<String> used() {
    return Set.copyOf(USED);
  }

  /** The zone with this name; throws 22023 if there is none. */
  public static ZoneId parse(String name) {
    return find(name).id();
  }

  /** The same for a name in a stored catalog, where release 0.1.0 took the JDK's own too. */
  public static ZoneId parseStored(String name) {
    return name.startsWith("SystemV/") ? ZoneId.of(name) : parse(name);
  }

  /** The name as {@code SHOW} gives it, which {@link #parse} takes to mean the same zone. */
  public static String canonicalName(String name) {
    return find(name).name();
  }

  /** Whether the time zone database has this name. */
  static boolean isNamed(String name) {
    return NAMES_BY_UPPER_CASE.containsKey(Comparisons.upper(name));
  }

  private static Zone find(String name) {
    Zone zone = REMEMBERED.get(name);
    if (zone == null) {
      zone = resolve(name);
      if (REMEMBERED.size() < MAX_REMEMBERED) {
        REMEMBERED.put(name, zone);
      }
    }
    return zone;
  }

  private static Zone resolve(String name) {
    String upper = Comparisons.upper(name);
    String known = NAMES_BY_UPPER_CASE.get(upper);
    if (known != null) {
      USED.add(known);
      return new Zone(known, ZoneDatabase.zone(known));
    }
    if (name.length() > MAX_NAME_CHARS) {
      throw unknown(name);
    }
    if (HOURS.matcher(name).matches()) {
      int east = (int) (Double.parseDouble(name) * 3600);
      ZoneOffset offset = offset(east, name);
      String shown = offsetText(east);
      return new Zone("<" + shown + ">" + (east < 0 ? '+' : '-') + shown.substring(1), offset);
    }
    Matcher posix = POSIX.matcher(upper);
    if (!posix.matches()) {
      boolean valid =
          OTHER_FORMS.matcher(upper).matches()
              || (posix.lookingAt() && SUMMER_TIME.matcher(upper.substring(posix.end())).matches());
      throw valid ? unsupported(name) : unknown(name);
    }
    int seconds = field(posix, 2) * 3600 + field(posix, 3) * 60 + field(posix, 4);
    return new Zone(upper, offset(posix.group(1).equals("-") ? seconds : -seconds, name));
  }

  private static int field(Matcher match, int group) {
    return match.group(group) == null ? 0 : Integer.parseInt(match.group(group));
  }

  private static ZoneOffset offset(int secondsEast, String name) {
    long seconds = Math.abs((long) secondsEast);
    if (seconds > ZoneOffset.MAX.getTotalSeconds()) {
      throw seconds < WEEK_SECONDS ? unsupported(name) : unknown(name);
    }
    return ZoneOffset.ofTotalSeconds(secondsEast);
  }

  private static String offsetText(int secondsEast) {
    ByteWriter out = new ByteWriter();
    DateTimeWriter.writeOffset(out, secondsEast);
    return new String(out.toBytes(), StandardCharsets.US_ASCII);
  }

  private static SqlException unsupported(String name) {
    return ValueErrors.unsupported("the form of time zone " + ValueErrors.quote(name));
  }

  private static SqlException unknown(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "time zone " + ValueErrors.quote(name) + " not recognized");
  }

  private static Map<String, String> byUpperCase() {
    Map<String, String> byUpperCase = new HashMap<>();
    ZoneDatabase.NAMES.forEach(name -> byUpperCase.put(Comparisons.upper(name), name));
    return Map.copyOf(byUpperCase);
  }
}
