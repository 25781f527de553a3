package tidemark.frontend.session;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TimeZones;

/** The values of a session's parameters. It is immutable, so a rollback just takes an older one. */
public final class Settings {
  static final Settings INITIAL = new Settings(Map.of());

  private static final int MAX_PARAMETERS = 100;
  private static final int MAX_CHARS = 1024;

  /** What differs from the initial values, by name. An application's own names have a dot. */
  private final Map<String, String> values;

  private final String zoneName;
  private final ZoneId zone;
  private final long maxStalenessNanos;
  private final long timeoutMillis;
  private final boolean readOnly;
  private final boolean sharesSnapshot;

  private Settings(Map<String, String> values) {
    this.values = values;
    zoneName = get(Setting.TIME_ZONE);
    zone = TimeZones.parse(zoneName);
    maxStalenessNanos = Setting.millis(get(Setting.MAX_STALENESS)) * Scheduler.MILLIS;
    timeoutMillis = Setting.millis(get(Setting.STATEMENT_TIMEOUT));
    readOnly = get(Setting.READ_ONLY).equals("on");
    sharesSnapshot = !get(Setting.ISOLATION).startsWith("read ");
  }

  public String get(Setting setting) {
    String value = values.get(setting.sqlName());
    if (value != null) {
      return value;
    }
    return switch (setting) {
      case ISOLATION -> get(Setting.DEFAULT_ISOLATION);
      case READ_ONLY -> get(Setting.DEFAULT_READ_ONLY);
      default -> setting.initial();
    };
  }

  @Nullable String custom(String name) {
    return values.get(name);
  }

  Settings with(String name, String value) {
    if (value.equals(values.get(name))) {
      return this;
    }
    if (name.length() + value.length() > MAX_CHARS
        || (values.size() >= MAX_PARAMETERS && !values.containsKey(name))) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session has at most %d parameters of %d characters each"
              .formatted(MAX_PARAMETERS, MAX_CHARS));
    }
    Map<String, String> changed = new HashMap<>(values);
    changed.put(name, value);
    return new Settings(changed);
  }

  public ZoneId zone() {
    return zone;
  }

  /** 0 for none. */
  public long timeoutMillis() {
    return timeoutMillis;
  }

  String zoneName() {
    return zoneName;
  }

  long maxStalenessNanos() {
    return maxStalenessNanos;
  }

  boolean isReadOnly() {
    return readOnly;
  }

  /** Whether the reads of a transaction share the first one's snapshot. */
  boolean sharesSnapshot() {
    return sharesSnapshot;
  }
}
