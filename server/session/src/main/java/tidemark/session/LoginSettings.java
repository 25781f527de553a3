package tidemark.session;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.Profile;
import tidemark.session.base.Routing;
import tidemark.session.state.State;
import tidemark.session.verdicts.PostgresSettings;

/**
 * The settings with which a session starts. As in PostgreSQL, a start-up parameter overrides a
 * default, and a reset returns to those two and undoes what a login trigger has set.
 */
final class LoginSettings {
  private static final String NAME = "application_name";

  /** What a reset returns to. */
  final State initial;

  /** With what login triggers have set. */
  final State first;

  private final Routing routing;

  /** Whether its bound on staleness is only the server's. */
  private final boolean followsServersBound;

  /**
   * Throws if one of Tidemark's own settings is unknown, or has a value that is no good.
   *
   * @param parameters those of the start-up message that are not in its login
   */
  LoginSettings(Routing routing, Profile profile, Map<String, String> parameters) {
    this.routing = routing;
    Map<String, String> given = new HashMap<>(parameters);
    followsServersBound = !profile.hasOwnStaleness() && !given.containsKey(State.STALENESS);
    String name = given.remove(NAME);
    Map<String, String> named = name == null ? Map.of() : Map.of(NAME, escaped(name, profile));
    initial =
        new State(new PostgresSettings(profile, named), State.Staleness.DEFAULT, routing::nowNanos);
    Map<String, String> defaults = new HashMap<>(profile.own().defaults());
    // Handing in a token never lowers it.
    defaults.keySet().removeIf(it -> given.containsKey(it) && !it.equals(State.TOKEN));
    set(initial, defaults, ", in a default of the role, the database or the server");
    set(initial, given, "");
    first = initial.copy();
    first.settings = PostgresSettings.atLogin(profile, named);
    set(first, profile.own().preset(), ", in a login trigger");
    if (given.containsKey(State.STALENESS)) {
      // The trigger did not see what the client had asked for.
      first.lowerStaleness(initial.staleness, false);
      first.endTransaction(true);
    }
  }

  /**
   * Takes up a lower bound that a reload of the server's files has brought. It is never raised,
   * since the session may have set the old value itself.
   *
   * @param state outside a transaction
   */
  void followReload(Profile newest, State state) {
    String value = newest.own().defaults().get(State.STALENESS);
    if (value == null || !followsServersBound || newest.hasOwnStaleness()) {
      return;
    }
    try {
      State.Staleness bound = State.Staleness.of(value);
      if (state.staleness.limitNanos() == initial.staleness.limitNanos()) {
        state.lowerStalenessForGood(bound);
      }
      initial.lowerStalenessForGood(bound);
    } catch (SqlException _) {
      // As in PostgreSQL, a reload with a bad value leaves the old one.
    }
  }

  private void set(State state, Map<String, String> values, String source) {
    try {
      values.forEach(
          (name, value) ->
              state.setOwn(name, value, false, state, token -> routing.parseToken(token, state)));
    } catch (SqlException refusal) {
      throw new SqlException(refusal.state(), refusal.getMessage() + source);
    }
    state.endTransaction(true);
  }

  /** An application's name as PostgreSQL keeps it, cut to what a {@code SET} can restore. */
  private static String escaped(String name, Profile profile) {
    String version = profile.settings().getOrDefault("server_version_num", "");
    StringBuilder text = new StringBuilder();
    for (byte each : name.getBytes(StandardCharsets.UTF_8)) {
      if (each >= ' ' && each <= '~') {
        text.append((char) each);
      } else {
        text.append(version.startsWith("15") ? "?" : "\\x" + HexFormat.of().toHexDigits(each));
      }
    }
    return text.substring(0, Math.min(text.length(), 63));
  }
}
