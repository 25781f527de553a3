package tidemark.builtin.session;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.ReadResult;
import tidemark.session.state.State;
import tidemark.session.text.Phrase;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.GivenToken;

/**
 * What {@code SET} and {@code SHOW} do to a session's {@link State} in the built-in database.
 * Settings follow their transaction, as in PostgreSQL. The token and the labels do not: no rollback
 * makes a client forget what it has seen.
 */
final class Parameters implements SessionFunctions {
  private static final int MAX_CHANGED = 100;
  private static final int MAX_CHARS = 1024;
  private static final PostgresSettings DEFAULTS = new PostgresSettings(Setting.PROFILE, Map.of());

  final State state;
  private final State initial;
  private final Identity identity;

  /** The history of the last read whose label became the token, and that label. */
  private @Nullable UUID history;

  private long historyTs;

  Parameters(Identity identity, State initial, State state) {
    this.identity = identity;
    this.initial = initial;
    this.state = state;
  }

  /** A session's first state, from its start-up options. */
  static State start(Identity identity, Map<String, String> options, LongSupplier nanoTime) {
    State state = new State(DEFAULTS, State.Staleness.DEFAULT, nanoTime);
    Parameters parameters = new Parameters(identity, state, state);
    options.forEach((name, value) -> parameters.set(name, value, false));
    state.endTransaction(true);
    return state;
  }

  Parameters copy() {
    Parameters copy = new Parameters(identity, initial, state.copy());
    copy.history = history;
    copy.historyTs = historyTs;
    return copy;
  }

  long token() {
    return state.token;
  }

  PostgresSettings settings() {
    return state.settings;
  }

  long maxStalenessNanos() {
    return state.stalenessNanos();
  }

  boolean isReadOnly() {
    return Setting.READ_ONLY.in(state.settings).equals("on");
  }

  /** Whether the reads of a transaction share the first one's snapshot. */
  boolean sharesSnapshot() {
    return !Setting.ISOLATION.in(state.settings).startsWith("read ");
  }

  void raiseToken(long ts) {
    state.raiseToken(resolve(ts));
  }

  void raiseToken(ReadResult seen) {
    if (seen.label() >= state.token) {
      state.token = seen.label();
      history = seen.history();
      historyTs = seen.label();
    }
  }

  /** Whether a read that was sent without the token reflects it. A restore may have lost it. */
  boolean isReflectedIn(ReadResult result) {
    return result.label() >= state.token
        && historyTs == state.token
        && result.history().equals(history);
  }

  void label(long ts) {
    state.snapshot = ts;
    raiseToken(ts);
  }

  void requireWritable() {
    if (!identity.mayWrite()) {
      throw new SqlException(
          "42501", "permission denied: user \"" + identity.user() + "\" is read-only");
    }
    if (isReadOnly()) {
      throw new SqlException("25006", "cannot write in a read-only transaction");
    }
  }

  boolean mayWrite() {
    return identity.mayWrite() && !isReadOnly();
  }

  /** Sets a parameter, or with a null value resets it. */
  void set(String anyCaseName, @Nullable String value, boolean local) {
    String name = anyCaseName.toLowerCase(Locale.ROOT);
    Setting setting = Setting.named(name);
    if (Phrase.isOwn(name)) {
      state.setOwn(name, value, local, initial, this::parseToken);
    } else if (setting != null) {
      set(setting, value == null ? setting.in(initial.settings) : value, local);
    } else if (name.contains(".")) {
      String atStart = Objects.requireNonNullElse(initial.settings.get(name), "");
      store(name, value == null ? atStart : value, local);
    } else {
      throw unrecognized(name);
    }
  }

  void set(Setting setting, String value, boolean local) {
    String accepted = setting.accept(value);
    boolean tightens = setting == Setting.READ_ONLY && accepted.equals("on");
    if (setting.isOfTransaction()
        && state.hasQueried
        && !tightens
        && !accepted.equals(setting.in(state.settings))) {
      throw new SqlException("25001", setting.sqlName() + " must be set before any query");
    }
    if (setting == Setting.DEFAULT_ISOLATION || setting == Setting.DEFAULT_READ_ONLY) {
      keepModesOf(state.settings);
    }
    store(setting.key, accepted, local || setting.isOfTransaction());
  }

  /** A new default is for later transactions, so this one keeps what it has. */
  private void keepModesOf(PostgresSettings before) {
    store(Setting.ISOLATION.key, Setting.ISOLATION.in(before), true);
    store(Setting.READ_ONLY.key, Setting.READ_ONLY.in(before), true);
  }

  private void store(String name, String value, boolean local) {
    Map<String, String> changed = state.settings.changed;
    if (name.length() + value.length() > MAX_CHARS
        || (changed.size() >= MAX_CHANGED && !changed.containsKey(name))) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session has at most %d parameters of %d characters each"
              .formatted(MAX_CHANGED, MAX_CHARS));
    }
    state.changeSettings(settings -> settings.having(name, value), local);
  }

  void resetAll() {
    PostgresSettings before = state.settings;
    state.resetOwn(initial);
    state.changeSettings(_ -> initial.settings, false);
    keepModesOf(before);
  }

  String show(String name) {
    String value = find(name);
    if (value == null) {
      throw unrecognized(name);
    }
    return value;
  }

  private @Nullable String find(String anyCaseName) {
    String name = anyCaseName.toLowerCase(Locale.ROOT);
    if (name.equals("session_authorization")) {
      return identity.user();
    }
    Setting setting = Setting.named(name);
    if (setting != null) {
      return setting.in(state.settings);
    }
    return Phrase.isOwn(name) ? state.own(name) : state.settings.get(name);
  }

  @Override
  public @Nullable Object call(Name function, List<@Nullable Object> arguments) {
    return switch (function) {
      case CURRENT_SETTING -> currentSetting(arguments);
      case SET_CONFIG -> setConfig(arguments);
      case USE_TOKEN -> {
        state.tokenReplacements++;
        state.token =
            arguments.getFirst() instanceof String text && !text.isEmpty() ? parseToken(text) : 0;
        yield Long.toString(state.token);
      }
      case VERSION -> "PostgreSQL " + Setting.SERVER_VERSION.in(state.settings) + " (Tidemark)";
      case CURRENT_SCHEMA -> "public";
      case CURRENT_DATABASE -> Identity.DATABASE;
      case CURRENT_USER -> identity.user();
      case PG_BACKEND_PID -> (long) identity.processId();
    };
  }

  private @Nullable String currentSetting(List<@Nullable Object> arguments) {
    if (!(arguments.getFirst() instanceof String name)) {
      return null;
    }
    boolean mayBeMissing = arguments.size() > 1 && Boolean.TRUE.equals(arguments.get(1));
    return mayBeMissing && name.contains(".") ? find(name) : show(name);
  }

  private String setConfig(List<@Nullable Object> arguments) {
    if (!(arguments.getFirst() instanceof String name)) {
      throw new SqlException("22004", "SET requires parameter name");
    }
    String value = (String) arguments.get(1);
    // A null resets any other parameter, but handing in a token never lowers it.
    if (value != null || !name.equalsIgnoreCase(State.TOKEN)) {
      set(name, value, Boolean.TRUE.equals(arguments.get(2)));
    }
    return show(name);
  }

  private long parseToken(String text) {
    return resolve(GivenToken.parse(text));
  }

  private long resolve(long given) {
    if (GivenToken.isFresh(given)) {
      state.demandProofFromNow();
      return 0;
    }
    return GivenToken.requireTimestamp(given);
  }

  /** A name with no dot may well be one of PostgreSQL's own. */
  private static SqlException unrecognized(String name) {
    if (!name.contains(".")) {
      return new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "configuration parameter \"" + name + "\" is not supported");
    }
    return State.unrecognized(name);
  }
}
