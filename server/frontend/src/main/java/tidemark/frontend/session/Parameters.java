package tidemark.frontend.session;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.ReadResult;
import tidemark.results.Source;
import tidemark.sql.SessionFunctions;
import tidemark.sql.syntax.GivenToken;

/**
 * What {@code SET} and {@code SHOW} act on. Settings follow their transaction, as in PostgreSQL.
 * The token and the labels do not: no rollback makes a client forget what it has seen.
 */
public final class Parameters implements SessionFunctions {
  public static final String SNAPSHOT = "tidemark.snapshot";
  public static final String TOKEN = "tidemark.token";
  public static final String SOURCE = "tidemark.source";

  private final Identity identity;
  private long token;

  /** The history of the read whose label is the token; null if it came another way. */
  private @Nullable UUID tokenHistory;

  private long snapshot;
  private Source source = Source.NODE;

  private Settings current = Settings.INITIAL;
  private Settings afterCommit = Settings.INITIAL;
  private Settings afterRollback = Settings.INITIAL;
  private Settings afterReset = Settings.INITIAL;

  /** Whether the transaction has touched a table, after which its modes are fixed. */
  private boolean queried;

  Parameters(Identity identity) {
    this.identity = identity;
  }

  Parameters copy() {
    Parameters copy = new Parameters(identity);
    copy.token = token;
    copy.tokenHistory = tokenHistory;
    copy.snapshot = snapshot;
    copy.source = source;
    copy.current = current;
    copy.afterCommit = afterCommit;
    copy.afterRollback = afterRollback;
    copy.afterReset = afterReset;
    copy.queried = queried;
    return copy;
  }

  /** Sets a client's start-up options, to which {@code RESET} returns. */
  public void startWith(Map<String, String> options) {
    options.forEach((name, value) -> set(name, value, false));
    endTransaction(true);
    afterReset = current;
  }

  public Identity identity() {
    return identity;
  }

  public long token() {
    return token;
  }

  public long snapshot() {
    return snapshot;
  }

  public Source source() {
    return source;
  }

  public Settings settings() {
    return current;
  }

  public static String nameOf(Source source) {
    return switch (source) {
      case NODE -> "node";
      case SITE -> "site";
      case HOME -> "home";
    };
  }

  void raiseToken(long ts) {
    if (GivenToken.requireTimestamp(ts) > token) {
      token = ts;
      tokenHistory = null;
    }
  }

  void raiseToken(ReadResult seen) {
    if (seen.label() >= token) {
      token = seen.label();
      tokenHistory = seen.history();
    }
  }

  /** Whether a read that was sent without the token reflects it. A restore may have lost it. */
  boolean isReflectedIn(ReadResult result) {
    return result.label() >= token && result.history().equals(tokenHistory);
  }

  void label(long ts) {
    snapshot = ts;
    raiseToken(ts);
  }

  void answeredAt(Source where) {
    source = where;
  }

  void noteQuery() {
    queried = true;
  }

  void endTransaction(boolean committed) {
    current = committed ? afterCommit : afterRollback;
    afterCommit = current;
    afterRollback = current;
    queried = false;
  }

  void requireWritable() {
    if (!identity.mayWrite()) {
      throw new SqlException(
          "42501", "permission denied: user \"" + identity.user() + "\" is read-only");
    }
    if (current.isReadOnly()) {
      throw new SqlException("25006", "cannot write in a read-only transaction");
    }
  }

  /** Sets a parameter, or with a null value resets it. */
  void set(String anyCaseName, @Nullable String value, boolean local) {
    String name = anyCaseName.toLowerCase(Locale.ROOT);
    if (name.equals(TOKEN)) {
      token = value == null ? 0 : Math.max(token, parseToken(value));
      return;
    }
    if (name.equals(SNAPSHOT) || name.equals(SOURCE)) {
      throw new SqlException("55P02", "parameter \"" + name + "\" cannot be changed");
    }
    Setting setting = Setting.named(name);
    if (setting != null) {
      set(setting, value == null ? afterReset.get(setting) : value, local);
    } else if (name.contains(".") && !name.startsWith("tidemark.")) {
      String initial = Objects.requireNonNullElse(afterReset.custom(name), "");
      store(name, value == null ? initial : value, local);
    } else {
      throw unrecognized(name);
    }
  }

  void set(Setting setting, String value, boolean local) {
    String accepted = setting.accept(value);
    boolean ofTransaction = setting == Setting.ISOLATION || setting == Setting.READ_ONLY;
    boolean tightens = setting == Setting.READ_ONLY && accepted.equals("on");
    if (ofTransaction && queried && !tightens && !accepted.equals(current.get(setting))) {
      throw new SqlException("25001", setting.sqlName() + " must be set before any query");
    }
    if (setting == Setting.DEFAULT_ISOLATION || setting == Setting.DEFAULT_READ_ONLY) {
      // A new default is for later transactions, so this one keeps what it has.
      store(Setting.ISOLATION.sqlName(), current.get(Setting.ISOLATION), true);
      store(Setting.READ_ONLY.sqlName(), current.get(Setting.READ_ONLY), true);
    }
    store(setting.sqlName(), accepted, local || ofTransaction);
  }

  private void store(String name, String value, boolean local) {
    current = current.with(name, value);
    if (!local) {
      afterCommit = afterCommit.with(name, value);
    }
  }

  void resetAll() {
    token = 0;
    afterCommit = afterReset;
    current =
        afterReset
            .with(Setting.ISOLATION.sqlName(), current.get(Setting.ISOLATION))
            .with(Setting.READ_ONLY.sqlName(), current.get(Setting.READ_ONLY));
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
    return switch (name) {
      case TOKEN -> Long.toString(token);
      case SNAPSHOT -> Long.toString(snapshot);
      case SOURCE -> nameOf(source);
      case "session_authorization" -> identity.user();
      default -> {
        Setting setting = Setting.named(name);
        yield setting != null ? current.get(setting) : current.custom(name);
      }
    };
  }

  @Override
  public @Nullable Object call(Name function, List<@Nullable Object> arguments) {
    return switch (function) {
      case CURRENT_SETTING -> currentSetting(arguments);
      case SET_CONFIG -> setConfig(arguments);
      case USE_TOKEN -> {
        token =
            arguments.getFirst() instanceof String text && !text.isEmpty() ? parseToken(text) : 0;
        yield Long.toString(token);
      }
      case VERSION -> "PostgreSQL " + Setting.SERVER_VERSION.initial() + " (Tidemark)";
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
    if (value != null || !name.equalsIgnoreCase(TOKEN)) {
      set(name, value, Boolean.TRUE.equals(arguments.get(2)));
    }
    return show(name);
  }

  private static long parseToken(String text) {
    return GivenToken.requireTimestamp(GivenToken.parse(text));
  }

  /** A name with no dot may well be one of PostgreSQL's own. */
  private static SqlException unrecognized(String name) {
    if (!name.contains(".")) {
      return new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "configuration parameter \"" + name + "\" is not supported");
    }
    return new SqlException("42704", "unrecognized configuration parameter \"" + name + "\"");
  }
}
