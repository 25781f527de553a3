package tidemark.session.local;

import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.session.base.Routing;
import tidemark.session.passage.Passage;
import tidemark.session.state.State;
import tidemark.session.text.Keywords;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.text.Sql;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.Statement;

/**
 * The statements about a session that the site answers itself. Each method throws {@link
 * Reasons#because} if it takes PostgreSQL, and {@link Refusal} for an error of Tidemark's own.
 */
public final class SessionStatements implements SessionFunctions {

  /** An error that PostgreSQL would not give, and so that the site reports. */
  public static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    final SqlException error;

    public Refusal(SqlException error) {
      super(null, null, false, false);
      this.error = error;
    }
  }

  private final Routing routing;
  private final State state;

  /** What a reset returns to. */
  private final State initial;

  private final Passage passage;
  private final LocalReads reads;
  private final BooleanSupplier sharesSnapshot;
  final LocalTransaction transaction;

  /** Whether the query that is running may change PostgreSQL's settings. */
  boolean maySetConfig;

  SessionStatements(
      Routing routing,
      State state,
      State initial,
      Passage passage,
      LocalReads reads,
      BooleanSupplier sharesSnapshot) {
    this.sharesSnapshot = sharesSnapshot;
    this.reads = reads;
    this.routing = routing;
    this.state = state;
    this.initial = initial;
    this.passage = passage;
    transaction = new LocalTransaction(state, passage);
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
    if (State.TOKEN.equals(name) && passage.isTokenShort(state)) {
      throw Reasons.because("its token is a position that does not name the site's server");
    }
    if (Phrase.isOwn(name)) {
      String value = state.own(Objects.requireNonNull(name));
      if (value == null) {
        throw new Refusal(State.unrecognized(name));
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
      throw Reasons.because("only PostgreSQL knows the setting");
    }
    return value;
  }

  String isolation() {
    return state.status == 'I' ? state.settings.isolation : state.isolation;
  }

  /** Sets a parameter, or with a null value resets it. */
  void set(String name, @Nullable String value, boolean isLocal) {
    if (name.equals(State.TOKEN) && value != null && routing.isUnplaced(value)) {
      throw Reasons.because("its token is a position that does not name the site's server");
    }
    if (Phrase.isOwn(name)) {
      try {
        state.setOwn(name, value, isLocal, initial, text -> routing.parseToken(text, state));
      } catch (SqlException error) {
        throw new Refusal(error);
      }
      return;
    }
    if (value == null) {
      change(name, null, isLocal, setting(name, isLocal) + "DEFAULT");
      return;
    }
    // Those forms of these that the site takes come as phrases.
    if (name.contains(".") || name.equals("search_path")) {
      throw Reasons.because("only PostgreSQL can check the setting");
    }
    change(name, value, isLocal, setting(name, isLocal) + Sql.string(value));
  }

  void assign(Phrase.Assign phrase) {
    String name = phrase.name();
    List<String> values = phrase.values();
    boolean isPath = name.equals("search_path");
    String value = isPath ? pathOf(values) : values.getFirst();
    String written = isPath ? value : Sql.string(value);
    change(name, value, phrase.isLocal(), setting(name, phrase.isLocal()) + written);
  }

  /** As PostgreSQL spells it. */
  private static String pathOf(List<String> schemas) {
    StringJoiner path = new StringJoiner(", ");
    for (String schema : schemas) {
      if (Keywords.contains(schema) || schema.matches("[\\d.]*|.{63,}")) {
        throw Reasons.because("only PostgreSQL can spell the search path");
      }
      path.add(schema.matches("[a-z_][a-z\\d_]*") ? schema : Sql.name(schema));
    }
    return path.toString();
  }

  private static String setting(String name, boolean isLocal) {
    return (isLocal ? "SET LOCAL " : "SET ") + Sql.name(name) + " = ";
  }

  /**
   * @param value null for the default
   * @param sql does the same in PostgreSQL
   */
  private void change(String name, @Nullable String value, boolean isLocal, String sql) {
    requireNoTransactionAtHome();
    if (passage.isOpen()) {
      throw Reasons.because(
          "its session is pinned to a connection, as by LISTEN or a temporary table");
    }
    if (name.equals("role") && value != null) {
      RoleChanges.requireAllowed(value, isLocal, state, reads);
    }
    if (state.status != 'I') {
      transaction.set(name, value, isLocal, sql);
    } else if (isLocal) {
      throw Reasons.because("no transaction is open");
    } else {
      state.settings = LocalTransaction.with(state.settings, name, value);
    }
  }

  void setDefaults(Statement.Modes modes) {
    if (modes.isolation() != null) {
      set("default_transaction_isolation", PostgresSettings.nameOf(modes.isolation()), false);
    }
    if (modes.readOnly() != null) {
      set("default_transaction_read_only", modes.readOnly() ? "on" : "off", false);
    }
  }

  void resetAll() {
    requireNothingAtHome();
    if (!state.settings.isEasilyReset()) {
      throw Reasons.because("the session has changed its role");
    }
    state.settings = state.settings.afterReset(initial.settings);
    state.resetOwn(initial);
  }

  void requireNoTransactionAtHome() {
    if (passage.isInTransaction()) {
      throw Reasons.because(Reasons.GONE);
    }
  }

  private void requireNothingAtHome() {
    if (passage.isOpen() || state.status != 'I') {
      throw Reasons.because("the session has a transaction or a connection");
    }
  }

  @Override
  public @Nullable Object call(Name function, List<@Nullable Object> arguments) {
    String first =
        !arguments.isEmpty() && arguments.getFirst() instanceof String text ? text : null;
    String name = first == null ? null : Comparisons.lower(first);
    if (function == Name.USE_TOKEN) {
      state.dropToken();
      state.tokenReplacements++;
      set(State.TOKEN, first == null || first.isEmpty() ? null : first, false);
      return show(State.TOKEN);
    }
    if (function == Name.SET_CONFIG && name != null && Phrase.isOwn(name)) {
      String value = (String) arguments.get(1);
      // A null resets any other parameter, but handing in a token never lowers it.
      if (value != null || !name.equals(State.TOKEN)) {
        set(name, value, Boolean.TRUE.equals(arguments.get(2)));
      }
      return show(name);
    }
    if (function == Name.SET_CONFIG
        && maySetConfig
        && name != null
        && arguments.get(1) instanceof String value
        && arguments.get(2) instanceof Boolean isLocal) {
      if (state.status != 'I'
          && !state.isolation.startsWith("read ")
          && !sharesSnapshot.getAsBoolean()) {
        throw Reasons.because(Reasons.CHOOSES_SNAPSHOT);
      }
      BuiltInRoutines.require("set_config", state.settings.view(routing.verdicts), reads);
      change(name, value, isLocal, Sql.setConfig(name, value, isLocal));
      state.hasQueried = true;
      return state.settings.show(name);
    }
    if (function == Name.CURRENT_SETTING && Phrase.isOwn(name)) {
      boolean mayBeMissing = arguments.size() > 1 && Boolean.TRUE.equals(arguments.get(1));
      return mayBeMissing ? state.own(Objects.requireNonNull(name)) : show(name);
    }
    throw Reasons.because("it calls a function of PostgreSQL's session");
  }
}
