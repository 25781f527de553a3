package tidemark.core;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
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
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,6})?");
  private static final Pattern POSIX =
      Pattern.compile("(?:[A-Z]*|<[^>]*>)([+-]?)(\\d{1,2})(?::([0-5]\\d)(?::([0-5]\\d))?)?");
  private static final int MAX_NAME_CHARS = 64;
  private static final int MAX_REMEMBERED = 2048;

  /** The names that the library leaves out, with the zones that they stand for. */
  private static final Map<String, String> ALIASES =
      Map.of("UTC", "Etc/UTC", "GMT", "Etc/GMT", "GMT0", "Etc/GMT");

  private static final Map<String, String> NAMES_BY_UPPER_CASE = names();
  private static final Map<String, Zone> REMEMBERED = new ConcurrentHashMap<>();

  private record Zone(String name, ZoneId id) {}

  private TimeZones() {}

  /** The edition of the rules, such as {@code 2026e}. Nodes that work together have the same. */
  public static String rulesVersion() {
    return ZoneDatabase.VERSION;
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
      return new Zone(known, ZoneDatabase.zone(ALIASES.getOrDefault(known, known)));
    }
    if (HOURS.matcher(name).matches()) {
      int east = (int) (Double.parseDouble(name) * 3600);
      ZoneOffset offset = offset(east, name);
      String shown = offsetText(east);
      return new Zone("<" + shown + ">" + (east < 0 ? '+' : '-') + shown.substring(1), offset);
    }
    Matcher posix = POSIX.matcher(upper);
    if (name.length() > MAX_NAME_CHARS || !posix.matches()) {
      throw unknown(name);
    }
    int seconds = field(posix, 2) * 3600 + field(posix, 3) * 60 + field(posix, 4);
    return new Zone(upper, offset(posix.group(1).equals("-") ? seconds : -seconds, name));
  }

  private static int field(Matcher match, int group) {
    return match.group(group) == null ? 0 : Integer.parseInt(match.group(group));
  }

  private static ZoneOffset offset(int secondsEast, String name) {
    if (Math.abs(secondsEast) > ZoneOffset.MAX.getTotalSeconds()) {
      throw unknown(name);
    }
    return ZoneOffset.ofTotalSeconds(secondsEast);
  }

  private static String offsetText(int secondsEast) {
    ByteWriter out = new ByteWriter();
    DateTimeWriter.writeOffset(out, secondsEast);
    return new String(out.toBytes(), StandardCharsets.US_ASCII);
  }

  private static SqlException unknown(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "time zone " + ValueErrors.quote(name) + " not recognized");
  }

  private static Map<String, String> names() {
    Set<String> names = new HashSet<>(ZoneDatabase.NAMES);
    names.addAll(ALIASES.keySet());
    Map<String, String> byUpperCase = new HashMap<>();
    names.forEach(name -> byUpperCase.put(Comparisons.upper(name), name));
    return Map.copyOf(byUpperCase);
  }
}
