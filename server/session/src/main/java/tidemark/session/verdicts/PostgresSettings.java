package tidemark.session.verdicts;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.TimeZones;
import tidemark.passthrough.wire.Profile;
import tidemark.session.text.LiteralSettings;
import tidemark.sql.syntax.Statement;

/**
 * PostgreSQL's settings in a session: how its login starts, and what it has changed since. It is
 * immutable. The site changes only those whose accepted values and spelling it is sure of.
 */
public final class PostgresSettings {
  private static final Pattern REGION =
      Pattern.compile(
          "(Etc/)?(UTC|GMT)|(Africa|America|Asia|Atlantic|Australia|Europe|Pacific)/[\\w/-]+");
  private static final int MAX_CHANGED = 100;
  private static final long ENTRY_BYTES = 128;
  private static final int MAX_VALUE_CHARS = 4_096;

  /** In lower case only, so that no name is ever kept in two spellings. */
  private static final Pattern DOTTED =
      Pattern.compile("([a-z_][a-z\\d_]{0,30})(?:\\.[a-z_][a-z\\d_]{0,30}){1,4}");

  private static final Pattern PATH =
      Pattern.compile("(?!,)(?:(?:^|, ?)(?:[a-z_]\\w*+|\"[ !#-~]++\")){1,16}");
  private static final Pattern OFFSET =
      Pattern.compile("<[+-]((?:0\\d|1[0-4])(?::[0-5]\\d)?)>[+-]\\1");
  private static final Pattern DATE_STYLE = Pattern.compile("iso(?: *, *(ymd|dmy|mdy))?");
  private static final Set<String> ZONES = ZoneId.getAvailableZoneIds();
  private static final Pattern DURATION = Pattern.compile("(0|[1-9]\\d{0,9})(ms|s|min|h|d|)");
  private static final Set<String> TIMEOUTS =
      Set.of("statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout");
  private static final Map<String, Set<String>> CHOICES =
      Map.of(
          "bytea_output", Set.of("hex", "escape"),
          "client_min_messages", Set.of("notice", "warning", "error"),
          "default_transaction_isolation",
              Set.of("read uncommitted", "read committed", "repeatable read", "serializable"),
          "default_transaction_read_only", Set.of("on", "off"),
          "extra_float_digits", Set.of("0", "1", "2", "3"),
          "intervalstyle", Set.of("postgres", "postgres_verbose", "sql_standard", "iso_8601"),
          "row_security", Set.of("on", "off"),
          "standard_conforming_strings", Set.of("on"));

  public final Profile profile;

  /** By lower-case name. */
  public final Map<String, String> changed;

  public final String isolation;
  public final boolean readsAsWeDo;
  public final Timeouts timeouts;

  /** PostgreSQL takes any number of settings, of any length. */
  public final long heldBytes;

  private Verdicts.@Nullable View view;
  private @Nullable ZoneId zone;
  private @Nullable String bearingOnAnswers;
  private @Nullable LiteralSettings literals;

  public PostgresSettings(Profile profile, Map<String, String> changed) {
    this.profile = profile;
    this.changed = changed;
    heldBytes = changed.values().stream().mapToLong(value -> ENTRY_BYTES + value.length()).sum();
    isolation = String.valueOf(get("default_transaction_isolation"));
    readsAsWeDo =
        "UTF8".equals(get("client_encoding"))
            && "on".equals(get("standard_conforming_strings"))
            && profile.isMirrored();
    timeouts = Timeouts.of(this);
  }

  /** With what the client gave as it logged in, and what login triggers then set. */
  public static PostgresSettings atLogin(Profile profile, Map<String, String> given) {
    Map<String, String> changed = new HashMap<>(given);
    changed.putAll(profile.preset());
    return new PostgresSettings(profile, Map.copyOf(changed));
  }

  /** After a {@code RESET ALL}, which leaves custom names known. */
  public PostgresSettings afterReset(PostgresSettings atLogin) {
    Map<String, String> left = new HashMap<>(atLogin.changed);
    for (String name : changed.keySet()) {
      if (name.contains(".") && !profile.settings().containsKey(name)) {
        left.put(name, Profile.AS_RESET);
      }
    }
    return new PostgresSettings(profile, Map.copyOf(left));
  }

  /** Null if only PostgreSQL knows. */
  public @Nullable String get(String name) {
    String value = changed.get(name);
    return value != null && !value.equals(Profile.AS_RESET) ? value : profile.settings().get(name);
  }

  /** Null if it is missing, if only PostgreSQL knows it, or if an extension may respell it. */
  public @Nullable String custom(String name) {
    if (!isFreePrefix(name.substring(0, name.indexOf('.')))) {
      return null;
    }
    return Profile.AS_RESET.equals(changed.get(name)) && hasNoDefault(name) ? "" : get(name);
  }

  /** Whether PostgreSQL does not know a custom setting, unless something unseen has set it. */
  public boolean isMissing(String name) {
    return !changed.containsKey(name)
        && hasNoDefault(name)
        && isFreePrefix(name.substring(0, name.indexOf('.')));
  }

  private boolean hasNoDefault(String name) {
    return !profile.settings().containsKey(name) && isListed(name, Profile.MISSING_NAMES);
  }

  /** As {@code SHOW} gives it. */
  public @Nullable String show(String name) {
    String value = get(name);
    return value != null && TIMEOUTS.contains(name) ? duration(value) : value;
  }

  /** 0 for none. */
  public long nanosOf(String timeout) {
    String value = get(timeout);
    return value == null || value.equals("0") || duration(value) == null
        ? 0
        : Durations.millis(value) * Scheduler.MILLIS;
  }

  /** Throws if only PostgreSQL knows it. */
  public ZoneId zone() {
    if (zone == null) {
      zone = TimeZones.parse(String.valueOf(get("timezone")));
    }
    return zone;
  }

  public LiteralSettings literals() {
    if (literals == null) {
      literals = LiteralSettings.of(name -> get(name.toLowerCase(Locale.ROOT)));
    }
    return literals;
  }

  public Verdicts.View view(Verdicts verdicts) {
    if (view == null) {
      view = verdicts.viewOf(this);
    }
    return view;
  }

  /** Whether a query that reads this setting may have its answer kept. */
  public boolean bearsOnAnswers(String name) {
    return get(name) != null && !name.equals("application_name") && !name.endsWith("_timeout");
  }

  /** All such settings, the role among them, as one text that sessions share. */
  public String bearingOnAnswers() {
    if (bearingOnAnswers == null) {
      bearingOnAnswers =
          Stream.concat(profile.settings().keySet().stream(), changed.keySet().stream())
              .distinct()
              .filter(this::bearsOnAnswers)
              .sorted()
              .map(name -> name + '\0' + get(name))
              .collect(Collectors.joining("\0"))
              .intern();
    }
    return bearingOnAnswers;
  }

  /**
   * Null if it takes PostgreSQL to say whether the value is good. A value that is the default
   * counts as a change too, since it outlasts a new default.
   */
  public @Nullable PostgresSettings with(String name, String value) {
    String accepted = accept(name, value);
    return accepted == null ? null : having(name, accepted);
  }

  /** With a value that is known to be good, and is spelt as {@code SHOW} gives it. */
  public PostgresSettings having(String name, String accepted) {
    if (accepted.equals(changed.get(name))) {
      return this;
    }
    Map<String, String> more = new HashMap<>(changed);
    more.put(name, accepted);
    return new PostgresSettings(profile, Map.copyOf(more));
  }

  /** After a {@code RESET}. Null if only PostgreSQL knows whether that is allowed, and to what. */
  public @Nullable PostgresSettings without(String name) {
    if (name.contains(".") && !profile.settings().containsKey(name)) {
      return with(name, Profile.AS_RESET);
    }
    boolean isKnown =
        isPlaceholder(name)
            || CHOICES.containsKey(name)
            || TIMEOUTS.contains(name)
            || name.matches("datestyle|search_path|timezone");
    if (!isKnown || !profile.settings().containsKey(name) || !profile.preset().isEmpty()) {
      return null;
    }
    Map<String, String> fewer = new HashMap<>(changed);
    return fewer.remove(name) == null ? this : new PostgresSettings(profile, Map.copyOf(fewer));
  }

  /** Whether the site knows all that a reset of everything would tell the client. */
  public boolean isEasilyReset() {
    return !changed.containsKey("role")
        && !changed.containsKey("session_authorization")
        && profile.preset().isEmpty()
        && changed.keySet().stream().allMatch(name -> !name.contains(".") || isPlaceholder(name));
  }

  private @Nullable String accept(String name, String value) {
    String lower = Comparisons.lower(value);
    if (value.length() > MAX_VALUE_CHARS || changed.size() >= MAX_CHANGED) {
      return null;
    }
    if (name.contains(".")) {
      return isPlaceholder(name) ? value : null;
    }
    if (TIMEOUTS.contains(name)) {
      return duration(value);
    }
    return switch (name) {
      case "application_name" -> value.matches("[ -+\\--~]{0,63}") ? value : null;
      case "client_encoding" -> lower.matches("utf-?8") ? "UTF8" : null;
      case "datestyle" -> dateStyle(lower);
      case "role" -> value;
      case "search_path" -> PATH.matcher(value).matches() ? value : null;
      case "timezone" ->
          lower.matches("utc|gmt")
              ? value.toUpperCase(Locale.ROOT)
              : (REGION.matcher(value).matches() && ZONES.contains(value))
                      || OFFSET.matcher(value).matches()
                  ? value
                  : null;
      default -> CHOICES.getOrDefault(name, Set.of()).contains(lower) ? lower : null;
    };
  }

  /** Whichever of the style and the order is not given stays as it is. */
  private @Nullable String dateStyle(String value) {
    Matcher given = DATE_STYLE.matcher(value);
    String current = String.valueOf(get("datestyle"));
    if (!given.matches() || !current.contains(", ")) {
      return null;
    }
    String order = given.group(1);
    return "ISO, "
        + (order == null
            ? current.substring(current.length() - 3)
            : order.toUpperCase(Locale.ROOT));
  }

  /** Whether PostgreSQL takes any value for it, as it belongs to no extension. */
  private boolean isPlaceholder(String name) {
    Matcher parts = DOTTED.matcher(name);
    return parts.matches() && isFreePrefix(parts.group(1));
  }

  private boolean isFreePrefix(String prefix) {
    return profile.settings().containsKey(Profile.TAKEN_PREFIXES)
        && !isListed(prefix, Profile.TAKEN_PREFIXES);
  }

  private boolean isListed(String word, String list) {
    return (" " + profile.settings().getOrDefault(list, "") + " ").contains(" " + word + " ");
  }

  /** A name with a dot stays known to its session, whatever becomes of its value. */
  public PostgresSettings knowing(String name) {
    return name.contains(".") && get(name) == null
        ? Objects.requireNonNullElse(with(name, Profile.AS_RESET), this)
        : this;
  }

  /** Null unless it is written in the plainest way. */
  private static @Nullable String duration(String value) {
    try {
      return DURATION.matcher(value).matches() ? Durations.show(Durations.millis(value)) : null;
    } catch (SqlException tooLong) {
      return null;
    }
  }

  public static String nameOf(Statement.Isolation level) {
    return level.name().replace('_', ' ').toLowerCase(Locale.ROOT);
  }

  /** A session's timeouts, each 0 for none. */
  public record Timeouts(long idleNanos, long idleInTransactionNanos, long transactionNanos) {
    static Timeouts of(PostgresSettings settings) {
      return new Timeouts(
          settings.nanosOf("idle_session_timeout"),
          settings.nanosOf("idle_in_transaction_session_timeout"),
          settings.nanosOf("transaction_timeout"));
    }

    public boolean isNone() {
      return (idleNanos | idleInTransactionNanos | transactionNanos) == 0;
    }
  }
}
