package tidemark.gateway.logins;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Profile;
import tidemark.pgclient.session.SessionSql;

/** One reading of a new connection's settings by {@link Profiles}, sorted by their origins. */
final class StartingSettings {
  /** As the query names them. */
  private enum Origin {
    /** The server's files, or the built-in default. */
    SERVER,
    /** A default that the login could also give itself. */
    LOGIN,
    /** A default, or a login trigger's setting, that it could not. */
    LOCKED,
    /** A default that {@code pg_settings} hides from it. The row's name is the whole entry. */
    HIDDEN,
    /** A default of a setting that no library has defined. */
    CUSTOM_DEFAULT,
    /** Such a setting from anywhere else. */
    CUSTOM,
    /** A default of one of Tidemark's own. */
    TIDEMARK_DEFAULT,
    /** One of those from anywhere else. */
    TIDEMARK,
    OTHER
  }

  final Map<String, String> values = new HashMap<>();
  final Map<String, String> builtIn;

  /** Tidemark's own, which are not among the values. An empty one has been reset. */
  final Map<String, String> own = new HashMap<>();

  /** The names of those that the role or the database gives. */
  final Set<String> ownFromLogin = new HashSet<>();

  private final Map<String, Origin> origins = new HashMap<>();
  private final Set<String> locked = new HashSet<>();

  /** Takes rows of a name, a value, its origin, and the built-in value. */
  StartingSettings(List<List<@Nullable String>> rows) {
    builtIn = SessionSql.settingsIn(rows, 3);
    for (List<@Nullable String> row : rows) {
      String digits = row.get(1);
      String value = digits == null ? null : SessionSql.unhex(digits);
      String name = SessionSql.nameIn(row);
      Origin origin = Origin.valueOf(Objects.requireNonNullElse(row.get(2), "OTHER"));
      if (origin == Origin.HIDDEN) {
        locked.add(SessionSql.unhex(Objects.requireNonNull(row.getFirst())));
      } else if (origin == Origin.TIDEMARK || origin == Origin.TIDEMARK_DEFAULT) {
        if (origin == Origin.TIDEMARK_DEFAULT) {
          ownFromLogin.add(name);
        }
        own.compute(name, (_, _) -> value == null || value.isEmpty() ? null : value);
      } else {
        // A name that is spelt in two ways has two rows.
        origins.merge(name, origin, (one, other) -> one.compareTo(other) < 0 ? one : other);
        values.compute(name, (_, earlier) -> value == null ? earlier : value);
      }
    }
    from(Set.of(Origin.CUSTOM)).stream()
        .filter(name -> !values.containsKey(name) && !name.contains(" "))
        .sorted()
        .reduce((some, next) -> some + " " + next)
        .ifPresent(names -> values.put(Profile.MISSING_NAMES, names));
    origins.keySet().retainAll(values.keySet());
    origins.keySet().stream()
        .filter(this::isLocked)
        .forEach(name -> locked.add(name + "=" + values.get(name)));
  }

  /**
   * Until an extension's library is loaded, PostgreSQL takes any of its settings from anyone. It
   * then drops those that the role had no right to set.
   */
  private boolean isLocked(String name) {
    return origins.get(name) == Origin.LOCKED
        || (origins.get(name) == Origin.CUSTOM_DEFAULT
            && List.of(values.getOrDefault(Profile.TAKEN_PREFIXES, "").split(" "))
                .contains(name.substring(0, name.indexOf('.'))));
  }

  /** The {@code FixedAtLogin.lockedSettings}, with those of a reading from before a reset. */
  @Nullable String lockedWith(StartingSettings asStarted) {
    Set<String> all = new HashSet<>(locked);
    all.addAll(asStarted.locked);
    return all.isEmpty() ? null : all.stream().sorted().collect(Collectors.joining("\n"));
  }

  /** The custom settings that would not exist without a default or a login trigger. */
  Set<String> customNames(boolean hasLoginTriggers) {
    Set<String> names = from(Set.of(Origin.CUSTOM_DEFAULT));
    if (hasLoginTriggers) {
      from(Set.of(Origin.CUSTOM)).stream()
          .filter(name -> "".equals(values.get(name)))
          .forEach(names::add);
    }
    return names;
  }

  Set<String> namesFromLogin() {
    return from(Set.of(Origin.LOGIN, Origin.LOCKED, Origin.CUSTOM_DEFAULT));
  }

  Set<String> namesFromServer() {
    return from(Set.of(Origin.SERVER));
  }

  private Set<String> from(Set<Origin> wanted) {
    Set<String> names = new HashSet<>(origins.keySet());
    names.removeIf(name -> !wanted.contains(origins.get(name)));
    return names;
  }
}
