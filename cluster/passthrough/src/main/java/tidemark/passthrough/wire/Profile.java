package tidemark.passthrough.wire;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How PostgreSQL starts the sessions of a login. Settings go by lower-case name, with the values
 * that {@code SHOW} gives.
 *
 * @param isMirrored whether it is of the database that Tidemark follows
 * @param reported what its ParameterStatus messages say after a reset
 * @param settings what a reset returns to: the commonly read ones, and all that are not at their
 *     built-in defaults
 * @param defaults those of them that its role or its database gives it, and that a session keeps
 * @param preset what login triggers set on top of those
 * @param own the same for Tidemark's own settings, which the site keeps
 */
public record Profile(
    boolean isMirrored,
    Map<String, String> reported,
    Map<String, String> settings,
    Map<String, String> defaults,
    Map<String, String> preset,
    Own own) {
  /**
   * Settings whose names start with {@code tidemark.}. PostgreSQL has checked neither the names nor
   * the values.
   *
   * @param defaults what the role, the database or the server's files give
   * @param preset what login triggers set on top of those
   */
  public record Own(Map<String, String> defaults, Map<String, String> preset) {
    public static final Own NONE = new Own(Map.of(), Map.of());
  }

  public static final String STALENESS = "tidemark.max_staleness";
  public static final String LOGIN_STALENESS = "tidemark.login_staleness";

  public static final String REPLY_WAIT = "tidemark.reply_wait";

  /** Among the settings: the words, with blanks between, that extensions' settings start with. */
  public static final String TAKEN_PREFIXES = "tidemark.taken_prefixes";

  /**
   * Among the settings: the custom names in the catalog's code that have no value, with blanks
   * between.
   */
  public static final String MISSING_NAMES = "tidemark.missing_names";

  /** Among the settings, if the database has a login trigger. */
  public static final String HAS_LOGIN_TRIGGERS = "tidemark.has_login_triggers";

  /** Among the settings, if a routine of the database may reset {@code application_name}. */
  public static final String RESETS_NAME = "tidemark.resets_name";

  /** Among the settings, if a login trigger may leave what only its own connection can have. */
  public static final String PINS_AT_LOGIN = "tidemark.pins_at_login";

  /**
   * Among the settings, if the role or the database gives the bound, so that no reload moves it.
   */
  public static final String HAS_OWN_STALENESS = "tidemark.has_own_staleness";

  /** Among the settings, and a session's changes to them: the id of its {@code current_user}. */
  public static final String ROLE_ID = "tidemark.role_id";

  /**
   * Among a session's changes, in the place of a value: the custom setting is known to the session,
   * and has whatever a reset gives. The server's files or a library may give it a default.
   */
  public static final String AS_RESET = "\0";

  /** One that gives none of Tidemark's own settings. */
  public Profile(
      boolean isMirrored,
      Map<String, String> reported,
      Map<String, String> settings,
      Map<String, String> defaults,
      Map<String, String> preset) {
    this(isMirrored, reported, settings, defaults, preset, Own.NONE);
  }

  /** A trigger may go by anything, so only a new login shows what a new session starts with. */
  public boolean hasLoginTriggers() {
    return settings.containsKey(HAS_LOGIN_TRIGGERS);
  }

  /** Whether its connections must log in with their session's {@code application_name}. */
  public boolean needsNameAtLogin() {
    return hasLoginTriggers() || settings.containsKey(RESETS_NAME);
  }

  /** Whether a session gets these defaults from it, and nothing from a trigger. */
  public boolean startsWith(Map<String, String> given) {
    return !hasLoginTriggers() && defaults.equals(given);
  }

  /** What the catalog's code mentions has no bearing on how a connection starts. */
  public boolean startsAlike(Profile other) {
    return withoutMentions().equals(other.withoutMentions());
  }

  private Profile withoutMentions() {
    Map<String, String> rest = new HashMap<>(settings);
    rest.remove(MISSING_NAMES);
    rest.remove(RESETS_NAME);
    return new Profile(isMirrored, reported, rest, defaults, preset, own);
  }

  public boolean hasOwnStaleness() {
    return settings.containsKey(HAS_OWN_STALENESS);
  }

  public boolean pinsAtLogin() {
    return settings.containsKey(PINS_AT_LOGIN);
  }

  /**
   * What an open session has once new ones start otherwise. A reload of the server's files reaches
   * it, and a role's new defaults do not.
   *
   * @param atLogin what it started with, whereas this is what it has had until now
   */
  public Profile following(Profile newer, Profile atLogin) {
    if (newer.defaults.equals(atLogin.defaults)
        && newer.preset.equals(atLogin.preset)
        && Objects.equals(newer.settings.get(ROLE_ID), atLogin.settings.get(ROLE_ID))) {
      return newer;
    }
    Set<String> fixed = new HashSet<>(atLogin.defaults.keySet());
    fixed.addAll(newer.defaults.keySet());
    Map<String, String> kept = new HashMap<>(settings);
    kept.keySet().retainAll(fixed);
    Map<String, String> merged = new HashMap<>(newer.settings);
    merged.keySet().removeAll(fixed);
    merged.putAll(kept);
    kept.putAll(atLogin.defaults);
    merged.compute(ROLE_ID, (name, _) -> settings.get(name));
    Map<String, String> told = new HashMap<>(newer.reported);
    reported.forEach(
        (anyCase, value) -> {
          String name = anyCase.toLowerCase(Locale.ROOT);
          if (fixed.contains(name)
              || newer.preset.containsKey(name)
              || atLogin.preset.containsKey(name)) {
            told.put(anyCase, value);
          }
        });
    return new Profile(
        isMirrored,
        Map.copyOf(told),
        Map.copyOf(merged),
        Map.copyOf(kept),
        atLogin.preset,
        atLogin.own);
  }

  void writeTo(ByteWriter out) {
    Note.writeMap(reported, out.bool(isMirrored));
    Note.writeMap(settings, out);
    Note.writeMap(defaults, out);
    Note.writeMap(preset, out);
    Note.writeMap(own.defaults, out);
    Note.writeMap(own.preset, out);
  }

  static Profile readFrom(ByteReader in) {
    return new Profile(
        in.bool(),
        Note.readMap(in),
        Note.readMap(in),
        Note.readMap(in),
        Note.readMap(in),
        new Own(Note.readMap(in), Note.readMap(in)));
  }
}
