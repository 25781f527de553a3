package tidemark.frontend.routing;

import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.frontend.gateway.Gateway;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.queries.Tallies;
import tidemark.frontend.wire.RowFormat;
import tidemark.origin.Backend;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Origin;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.GivenToken;

/** Opens the sessions of one event loop, and holds what they share. */
public final class Routing {
  private static final int TEXT_SLOTS = 4_096;
  private static final int MAX_SHARED_CHARS = 4_096;

  final EventExecutor loop;
  final Backend backend;
  final Gateway gateway;
  final Tallies tallies;
  final LongAdder passedReads;
  final LongAdder passedOthers;
  final Audits audits;
  final KeptAnswers kept;
  final RowFormat.Recent formats = new RowFormat.Recent();
  final Verdicts verdicts = new Verdicts(formats);
  final Footprints footprints = new Footprints(verdicts);
  final RandomGenerator random;

  /** Whether the node's log has reached a timestamp. */
  final LongPredicate isInLog = this::isInLog;

  private @Nullable Targets targets;

  /** The least time in which PostgreSQL has answered a group. */
  long leastTripNanos = Long.MAX_VALUE;

  /** When a transaction last failed its {@link SnapshotCheck}; 0 if none has. */
  long snapshotLostNanos;

  /** Recent texts, by hash. A collision only costs time. */
  private final @Nullable Text[] texts = new Text[TEXT_SLOTS];

  public Routing(
      EventExecutor loop,
      Backend backend,
      Gateway gateway,
      Tallies tallies,
      Metrics metrics,
      Audits audits,
      KeptAnswers kept,
      RandomGenerator random) {
    this.random = random;
    this.loop = loop;
    this.backend = backend;
    this.gateway = gateway;
    this.tallies = tallies;
    String name = "tidemark_passed_through_total";
    String help = "Queries and Executes that were sent to PostgreSQL";
    passedReads = metrics.counter(name, help, "kind", "read");
    passedOthers = metrics.counter(name, help, "kind", "other");
    this.audits = audits;
    this.kept = kept;
  }

  public Gateway gateway() {
    return gateway;
  }

  /** The gateway's clock, by which the writes in a shared token age too. */
  public long nowNanos() {
    return gateway.nowNanos();
  }

  public Gateway.Mode mode() {
    return gateway.mode();
  }

  /** The database that Tidemark follows; null until the node knows. */
  public @Nullable String database() {
    Origin origin = origin();
    return origin == null ? null : origin.database();
  }

  @Nullable Origin origin() {
    Catalog catalog = backend.catalogAt(0);
    return catalog == null ? null : catalog.origin();
  }

  /**
   * Logs in. Fails with {@link Note.PasswordWanted#error} if it lacks only that.
   *
   * @param password empty for none
   * @param parameters those of the start-up message
   * @param wake called when what the session waits for has come. It must not call the session
   *     before it returns.
   */
  public void open(
      String user,
      String database,
      String password,
      Map<String, String> parameters,
      Runnable wake,
      Reply<Router> reply) {
    // What differs from client to client stays out of the login, which they then share.
    Map<String, String> shared = new HashMap<>();
    Map<String, String> own = new HashMap<>();
    parameters.forEach(
        (anyCase, value) -> {
          String name = anyCase.toLowerCase(Locale.ROOT);
          boolean isOwn = name.equals("application_name") || name.startsWith("tidemark.");
          (isOwn ? own : shared).put(name, value);
        });
    if (shared.containsKey("replication")) {
      reply.fail(new SqlException("28000", "connect to PostgreSQL itself for replication"));
      return;
    }
    gateway.logIn(
        new PostgresLogin(user, database, password, Map.copyOf(shared)),
        loop,
        wake,
        Reply.of(admission -> start(admission, own, wake, reply), reply::fail));
  }

  private void start(
      LoginShare admission, Map<String, String> own, Runnable wake, Reply<Router> reply) {
    Router router;
    try {
      router = new Router(this, admission, SessionStatements.start(this, admission, own), wake);
    } catch (SqlException refusal) {
      admission.leave();
      reply.fail(refusal);
      return;
    }
    reply.succeed(router);
  }

  Text textOf(String sql, @Nullable List<Integer> declaredTypes) {
    if (sql.length() > MAX_SHARED_CHARS) {
      return new Text(sql, declaredTypes);
    }
    int slot = sql.hashCode() & (TEXT_SLOTS - 1);
    Text text = texts[slot];
    if (text == null
        || !text.sql.equals(sql)
        || !Objects.equals(text.declaredTypes, declaredTypes)) {
      text = new Text(sql, declaredTypes);
      texts[slot] = text;
    }
    return text;
  }

  /** A decimal timestamp or a position of PostgreSQL's log. Throws 22023 if it is neither. */
  long parseToken(String text, State session) {
    return resolve(GivenToken.parse(text), text, session);
  }

  /** What is added to a WAL position to make it a token, as far as the node knows. */
  long tokenOffset() {
    Origin origin = origin();
    return origin == null ? 0 : origin.token(0);
  }

  /**
   * A position on a server that the site does not know of tells it nothing. But the write was
   * confirmed before now, so any later proof covers it.
   *
   * @param text in which the token was given
   */
  long resolve(long givenToken, String text, State session) {
    if (GivenToken.isOfUnknownServer(givenToken, text, this::origin)) {
      session.demandProofFromNow();
      return Math.max(session.token, 1);
    }
    return GivenToken.resolve(givenToken, this::origin);
  }

  private boolean isInLog(long ts) {
    return backend.catalogAt(ts) != null;
  }

  /** Of the newest catalog; null if the log has not reached this timestamp. */
  @Nullable Targets targetsAt(long ts) {
    Catalog catalog = backend.catalogAt(ts);
    if (catalog != null && (targets == null || targets.catalog().version() != catalog.version())) {
      targets = new Targets(catalog);
    }
    return catalog == null ? null : targets;
  }
}
