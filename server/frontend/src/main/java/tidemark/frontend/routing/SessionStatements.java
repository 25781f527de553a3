package tidemark.frontend.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.gateway.Admission;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Setting;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.Statement;

/**
 * The statements about a session that the site answers itself. Each method throws {@link
 * LocalRun#because} if it takes PostgreSQL, and {@link Refusal} for an error of Tidemark's own.
 */
final class SessionStatements implements SessionFunctions {
  private static final String STALENESS = Setting.MAX_STALENESS.sqlName();

  /** An error that PostgreSQL would not give, and so that the site reports. */
  static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    final SqlException error;

    Refusal(SqlException error) {
      super(null, null, false, false);
      this.error = error;
    }
  }

  private final Routing routing;
  private final State state;

  /** What a reset returns to. */
  private final State initial;

  private final Passage passage;

  SessionStatements(Routing routing, State state, State initial, Passage passage) {
    this.routing = routing;
    this.state = state;
    this.initial = initial;
    this.passage = passage;
  }

  /** A session's first state, from those start-up parameters that are not in its login. */
  static State start(Routing routing, Admission admission, Map<String, String> parameters) {
    Map<String, String> rest = new HashMap<>(parameters);
    String name = rest.remove("application_name");
    String staleness = rest.remove(STALENESS);
    String token = rest.remove(Parameters.TOKEN);
    if (!rest.isEmpty()) {
      throw unrecognized(rest.keySet().iterator().next());
    }
    Map<String, String> changed =
        name == null
            ? Map.of()
            : Map.of(
                "application_name",
                name.substring(0, Math.min(name.length(), 63)).replaceAll("[^ -~]", "?"));
    State state =
        new State(
            new Settings(admission.profile(), changed),
            staleness == null ? State.Staleness.DEFAULT : State.Staleness.of(staleness));
    state.token = token == null ? 0 : routing.parseToken(token);
    return state;
  }

  static boolean isOwn(@Nullable String name) {
    return name != null && name.startsWith("tidemark.");
  }

  /** The name of the one column of a {@code SHOW}. */
  static String heading(String name) {
    return switch (name) {
      case "datestyle" -> "DateStyle";
      case "intervalstyle" -> "IntervalStyle";
      case "timezone" -> "TimeZone";
      default -> name;
    };
  }

  String show(@Nullable String name) {
    if (isOwn(name)) {
      String value = state.own(Objects.requireNonNull(name));
      if (value == null) {
        throw new Refusal(unrecognized(name));
      }
      return value;
    }
    requireNoTransactionAtHome();
    String value =
        switch (name) {
          case null -> null;
          case "transaction_isolation" -> isolation();
          case "transaction_read_only" ->
              state.status == 'I' ? state.settings.get("default_transaction_read_only") : null;
          default -> state.settings.show(name);
        };
    if (value == null) {
      throw LocalRun.because("only PostgreSQL knows the setting");
    }
    return value;
  }

  String isolation() {
    return state.status == 'I' ? state.settings.isolation : state.isolation;
  }

  /** Sets a parameter, or with a null value resets it. */
  void set(String name, @Nullable String value, boolean isLocal) {
    if (isOwn(name)) {
      try {
        setOwn(name, value, isLocal);
      } catch (SqlException error) {
        throw new Refusal(error);
      }
      return;
    }
    requireNothingAtHome();
    Settings changed = value == null || isLocal ? null : state.settings.with(name, value);
    if (changed == null) {
      throw LocalRun.because("only PostgreSQL can check the setting");
    }
    state.settings = changed;
  }

  private void setOwn(String name, @Nullable String value, boolean isLocal) {
    if (name.equals(Parameters.TOKEN)) {
      state.token = value == null ? 0 : Math.max(state.token, routing.parseToken(value));
    } else if (name.equals(STALENESS)) {
      state.setStaleness(value == null ? initial.staleness : State.Staleness.of(value), isLocal);
    } else if (state.own(name) != null) {
      throw new SqlException("55P02", "parameter \"" + name + "\" cannot be changed");
    } else {
      throw unrecognized(name);
    }
  }

  void setDefaults(Statement.Modes modes) {
    if (modes.isolation() != null) {
      set("default_transaction_isolation", nameOf(modes.isolation()), false);
    }
    if (modes.readOnly() != null) {
      set("default_transaction_read_only", modes.readOnly() ? "on" : "off", false);
    }
  }

  void resetAll() {
    requireNothingAtHome();
    if (!state.settings.isEasilyReset()) {
      throw LocalRun.because("the session has changed its role");
    }
    state.settings = new Settings(state.settings.profile, initial.settings.changed);
    state.token = 0;
    state.setStaleness(initial.staleness, false);
  }

  /** PostgreSQL is told only if a statement of the transaction is passed through. */
  void begin(Statement.Modes modes) {
    if (state.status != 'I') {
      throw LocalRun.because("a transaction is open already");
    }
    Statement.Isolation level = modes.isolation();
    Boolean readOnly = modes.readOnly();
    state.status = 'T';
    state.isolation = level == null ? state.settings.isolation : nameOf(level);
    state.deferred =
        "BEGIN"
            + (level == null ? "" : " ISOLATION LEVEL " + nameOf(level))
            + (readOnly == null ? "" : readOnly ? " READ ONLY" : " READ WRITE");
  }

  void requireNoTransactionAtHome() {
    if (passage.isInTransaction()) {
      throw LocalRun.because("its transaction has gone to PostgreSQL");
    }
  }

  private void requireNothingAtHome() {
    if (passage.isOpen() || state.status != 'I') {
      throw LocalRun.because("the session has a transaction or a connection");
    }
  }

  @Override
  public @Nullable Object call(Name function, List<@Nullable Object> arguments) {
    String first =
        !arguments.isEmpty() && arguments.getFirst() instanceof String text ? text : null;
    String name = first == null ? null : first.toLowerCase(Locale.ROOT);
    if (function == Name.USE_TOKEN) {
      state.token = 0;
      set(Parameters.TOKEN, first == null || first.isEmpty() ? null : first, false);
      return show(Parameters.TOKEN);
    }
    if (function == Name.SET_CONFIG && name != null && isOwn(name)) {
      String value = (String) arguments.get(1);
      // A null resets any other parameter, but handing in a token never lowers it.
      if (value != null || !name.equals(Parameters.TOKEN)) {
        set(name, value, Boolean.TRUE.equals(arguments.get(2)));
      }
      return show(name);
    }
    if (function == Name.CURRENT_SETTING && isOwn(name)) {
      boolean mayBeMissing = arguments.size() > 1 && Boolean.TRUE.equals(arguments.get(1));
      return mayBeMissing ? state.own(Objects.requireNonNull(name)) : show(name);
    }
    throw LocalRun.because("it calls a function of PostgreSQL's session");
  }

  private static String nameOf(Statement.Isolation level) {
    return level.name().replace('_', ' ').toLowerCase(Locale.ROOT);
  }

  private static SqlException unrecognized(String name) {
    return new SqlException("42704", "unrecognized configuration parameter \"" + name + "\"");
  }
}
