package tidemark.builtin.session;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TimeZones;
import tidemark.passthrough.wire.Profile;
import tidemark.session.state.State;
import tidemark.session.verdicts.Durations;
import tidemark.session.verdicts.PostgresSettings;

/** A parameter that PostgreSQL's clients set or read, with the values that Tidemark honours. */
enum Setting {
  APPLICATION_NAME("application_name", "", true, value -> value),
  BYTEA_OUTPUT("bytea_output", "hex", false, oneOf("hex", "escape")),
  CLIENT_ENCODING("client_encoding", "UTF8", true, Setting::encoding),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      false,
      matching("debug[1-5]?|log|info|notice|warning|error")),
  DATE_STYLE("DateStyle", "ISO, MDY", true, Setting::dateStyle),
  DEFAULT_ISOLATION("default_transaction_isolation", "read committed", false, isolation()),
  DEFAULT_READ_ONLY("default_transaction_read_only", "off", true, Setting::bool),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", false, oneOf("1", "2", "3")),
  IDLE_TIMEOUT("idle_in_transaction_session_timeout", "0", false, oneOf("0")),
  IN_HOT_STANDBY("in_hot_standby", "off", true, null),
  INTEGER_DATETIMES("integer_datetimes", "on", true, null),
  INTERVAL_STYLE(
      "IntervalStyle",
      "postgres",
      true,
      oneOf("postgres", "postgres_verbose", "sql_standard", "iso_8601")),
  IS_SUPERUSER("is_superuser", "off", true, null),
  LOCK_TIMEOUT("lock_timeout", "0", false, oneOf("0")),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", false, null),
  MAX_INDEX_KEYS("max_index_keys", "32", false, null),
  SEARCH_PATH("search_path", "\"$user\", public", false, Setting::searchPath),
  SERVER_ENCODING("server_encoding", "UTF8", true, null),
  SERVER_VERSION("server_version", "15.0", true, null),
  SERVER_VERSION_NUM("server_version_num", "150000", false, null),
  STANDARD_STRINGS(
      "standard_conforming_strings", "on", true, value -> oneOf("on").apply(bool(value))),
  STATEMENT_TIMEOUT(
      "statement_timeout", "0", false, value -> Durations.show(Durations.millis(value))),
  TIME_ZONE("TimeZone", "UTC", true, TimeZones::canonicalName),
  ISOLATION("transaction_isolation", "read committed", false, isolation()),
  READ_ONLY("transaction_read_only", "off", false, Setting::bool);

  private static final Map<String, Setting> BY_NAME = new HashMap<>();

  /**
   * How every session starts. The modes of a transaction follow their defaults, and are not in it.
   */
  static final Profile PROFILE;

  static {
    Map<String, String> reported = new HashMap<>();
    Map<String, String> initial = new HashMap<>();
    for (Setting setting : values()) {
      BY_NAME.put(setting.key, setting);
      if (setting.reported) {
        reported.put(setting.sqlName, setting.initial);
      }
      if (!setting.isOfTransaction()) {
        initial.put(setting.key, setting.initial);
      }
    }
    PROFILE = new Profile(true, Map.copyOf(reported), Map.copyOf(initial), Map.of(), Map.of());
  }

  /** Its name in lower case. */
  final String key;

  private final String sqlName;
  private final String initial;
  private final boolean reported;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final @Nullable UnaryOperator<String> canonical;

  Setting(
      String sqlName, String initial, boolean reported, @Nullable UnaryOperator<String> canonical) {
    key = sqlName.toLowerCase(Locale.ROOT);
    this.sqlName = sqlName;
    this.initial = initial;
    this.reported = reported;
    this.canonical = canonical;
  }

  static @Nullable Setting named(String lowerCaseName) {
    return BY_NAME.get(lowerCaseName);
  }

  String sqlName() {
    return sqlName;
  }

  boolean isOfTransaction() {
    return this == ISOLATION || this == READ_ONLY;
  }

  /** Its value among a session's settings. */
  String in(PostgresSettings settings) {
    String value = settings.get(key);
    return value != null
        ? value
        : (this == ISOLATION ? DEFAULT_ISOLATION : DEFAULT_READ_ONLY).in(settings);
  }

  /** The value as {@code SHOW} gives it. Throws if Tidemark cannot honour it. */
  String accept(String value) {
    if (canonical == null) {
      throw new SqlException("55P02", "parameter \"" + sqlName + "\" cannot be changed");
    }
    try {
      return canonical.apply(value);
    } catch (SqlException problem) {
      throw State.invalidValue(sqlName, value, problem);
    }
  }

  private static String bool(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "on", "true", "yes", "t", "y", "1" -> "on";
      case "off", "false", "no", "f", "n", "0" -> "off";
      default -> throw invalid("expected on or off");
    };
  }

  /** SQL_ASCII asks for no conversion, which is what UTF8 gets too. */
  private static String encoding(String value) {
    return switch (value.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "")) {
      case "utf8", "unicode" -> "UTF8";
      case "sqlascii" -> "SQL_ASCII";
      default -> throw unsupported("UTF8");
    };
  }

  private static String dateStyle(String value) {
    if (!value.matches("(?i)\\s*(iso|mdy|us)\\s*(,\\s*(iso|mdy|us)\\s*)?")) {
      throw unsupported("ISO, MDY");
    }
    return "ISO, MDY";
  }

  private static String searchPath(String value) {
    if (Arrays.stream(value.split(",", -1)).noneMatch(s -> s.strip().matches("\"?public\"?"))) {
      throw unsupported("a path that has the schema public");
    }
    return value;
  }

  private static UnaryOperator<String> isolation() {
    return matching("read uncommitted|read committed|repeatable read|serializable");
  }

  private static UnaryOperator<String> matching(String choices) {
    return value -> {
      String lower = value.toLowerCase(Locale.ROOT);
      if (!lower.matches(choices)) {
        throw invalid("expected " + choices);
      }
      return lower;
    };
  }

  private static UnaryOperator<String> oneOf(String... supported) {
    return value -> {
      String lower = value.toLowerCase(Locale.ROOT);
      if (!List.of(supported).contains(lower)) {
        throw unsupported(String.join(" or ", supported));
      }
      return lower;
    };
  }

  private static SqlException invalid(String why) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, why);
  }

  private static SqlException unsupported(String supported) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "only " + supported + " is supported");
  }
}
