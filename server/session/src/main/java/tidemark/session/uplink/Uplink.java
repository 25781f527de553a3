package tidemark.session.uplink;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.net.KnownServers;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.ServerHistory;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;

/** Its public methods may be called on any thread. */
public final class Uplink {
  private static final long TICK_NANOS = 100 * Scheduler.MILLIS;

  /** More reads do not wait for a home that is silent, lest they fill the application's pool. */
  private static final int MAX_UNOPENED = 32;

  /** With so long between two looks at the tunnel, it is this node that has not been listening. */
  private static final long STALL_NANOS = SiteEnd.DOUBT_NANOS / 2;

  /** What a node knows about its database. */
  public enum Mode {
    /** It has not heard from home yet. */
    UNKNOWN,
    BUILT_IN,
    POSTGRES
  }

  public final FallbackThrottle throttle;
  final Scheduler scheduler;
  final SiteEnd tunnel;
  final SharedTokens sharedTokens;

  /** The pipes that wait for a replica to answer. */
  final Set<Pipe> unopened = new LinkedHashSet<>();

  private final Supplier<Mode> knownMode;
  final Admissions admissions;
  private volatile int unopenedCount;
  private volatile Mode mode;
  private volatile boolean isReachable;
  private volatile long lookedNanos;
  private volatile long wakingUntilNanos = Long.MIN_VALUE;

  /**
   * Call it on the scheduler's thread, where it also asks the suppliers.
   *
   * @param knownMode what the node has learnt in other ways. Any thread may ask that one.
   */
  public Uplink(
      Scheduler scheduler,
      Network network,
      List<Peer> replicas,
      Supplier<Peer> leader,
      Supplier<Mode> knownMode,
      SharedTokens sharedTokens,
      RandomGenerator random) {
    this.sharedTokens = sharedTokens;
    this.scheduler = scheduler;
    this.knownMode = knownMode;
    mode = knownMode.get();
    throttle = new FallbackThrottle(scheduler.nowNanos());
    tunnel = new SiteEnd(scheduler, network, replicas, leader, random, this::onReachable);
    admissions = new Admissions(this);
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  /**
   * See {@link SiteEnd#keepTo}. Call it on the scheduler's thread, before that does anything else.
   */
  public Uplink keepingTo(KnownServers servers) {
    tunnel.keepTo(servers);
    return this;
  }

  /** Home has given a session this token. */
  public void onIssued(long token) {
    tunnel.onIssued(token);
  }

  /** How the gateways turn positions into tokens, as of their last word. */
  public ServerHistory bearings() {
    return tunnel.bearings();
  }

  public long nowNanos() {
    return scheduler.nowNanos();
  }

  public Mode mode() {
    return mode == Mode.UNKNOWN ? knownMode.get() : mode;
  }

  /** Whether the pool has answered lately, whatever the log is doing. */
  public boolean isReachable() {
    return isReachable;
  }

  /** Whether a read that would fall back now had better wait for its site. */
  public boolean holdsBack(LoginShare session) {
    long nowNanos = nowNanos();
    return isWaking(nowNanos)
        || (isReachable
            && (throttle.holdsBack(nowNanos)
                || (session.crowds(/* fallsBack= */ true, nowNanos) && throttle.covers(nowNanos))));
  }

  /**
   * Whether this node has just stood still while home was answering. What it knows of home is then
   * out of date, and a round trip will bring both that and the site's proofs.
   */
  private boolean isWaking(long nowNanos) {
    return hasStalled(nowNanos) || nowNanos < wakingUntilNanos;
  }

  private boolean hasStalled(long nowNanos) {
    return isReachable && nowNanos - lookedNanos > STALL_NANOS;
  }

  /** Opens a session's stream. If a read cannot be served now, the stream's only reply says so. */
  public Pipe open(
      Executor loop,
      long patienceNanos,
      LoginShare session,
      Note.Need need,
      Pipe.Listener listener) {
    SqlException refusal = refusalOf(session, need);
    if (refusal == null) {
      return start(new Pipe(this, loop, session, listener), patienceNanos);
    }
    session.comeBack();
    Pipe pipe = new Pipe(this, loop, session, listener);
    pipe.refuse(refusal);
    return pipe;
  }

  private @Nullable SqlException refusalOf(LoginShare session, Note.Need need) {
    session.goAway(need, nowNanos());
    if (need == Note.Need.FALLBACK && session.readers() == Note.Readers.CROWDED) {
      return new SqlException(
          SqlState.OVERLOADED,
          "the statement was not run: most of this login's connections wait for PostgreSQL");
    }
    if (!tunnel.admit(need)) {
      return new SqlException(
          SqlState.OVERLOADED, "the statement was not run: PostgreSQL has no room for more reads");
    }
    boolean isHomeSilent = !isReachable && !isWaking(nowNanos());
    return need != Note.Need.WRITE && isHomeSilent && unopenedCount >= MAX_UNOPENED
        ? new SqlException(SqlState.READ_REFUSED, "the statement was not run: home does not answer")
        : null;
  }

  /**
   * Opens a stream to the pool.
   *
   * @param loop where the listener is called
   * @param patienceNanos how long to wait for a replica, if none is answering
   */
  public Pipe open(Executor loop, long patienceNanos, Pipe.Listener listener) {
    return start(new Pipe(this, loop, null, listener), patienceNanos);
  }

  private Pipe start(Pipe pipe, long patienceNanos) {
    scheduler.execute(() -> pipe.start(patienceNanos));
    return pipe;
  }

  /**
   * Finds out whether PostgreSQL takes a login. The caller has to {@link LoginShare#leave} in the
   * end.
   *
   * @param isRepeat whether the client's connection has logged in with this password before
   * @param onEnd called on the loop when the login has ended
   */
  public void logIn(
      PostgresLogin login,
      boolean isRepeat,
      Recency recency,
      Executor loop,
      Runnable onEnd,
      Reply<LoginShare> reply) {
    scheduler.execute(
        () ->
            admissions.logIn(login, isRepeat, recency, () -> loop.execute(onEnd), on(loop, reply)));
  }

  /** Asks home for a role's verifier as it is now. It is empty if SCRAM no longer applies. */
  public void fetchVerifier(String user, String database, Executor loop, Reply<String> reply) {
    scheduler.execute(() -> admissions.fetchVerifier(new Role(user, database), on(loop, reply)));
  }

  private static <T> Reply<T> on(Executor loop, Reply<T> reply) {
    return Reply.of(
        value -> loop.execute(() -> reply.succeed(value)),
        error -> loop.execute(() -> reply.fail(error)));
  }

  /** For SCRAM, just after a login has been told that it needs a password. Empty if unknown. */
  public String verifierOf(String user, String database) {
    return admissions.verifierOf(new Role(user, database));
  }

  /** Only a pool answers, so that settles the mode too. */
  private void onReachable() {
    mode = Mode.POSTGRES;
    noteReach();
    List.copyOf(unopened).forEach(Pipe::tryToOpen);
  }

  private void noteReach() {
    long nowNanos = nowNanos();
    if (hasStalled(nowNanos)) {
      wakingUntilNanos = nowNanos + SiteEnd.DOUBT_NANOS;
    }
    lookedNanos = nowNanos;
    isReachable = tunnel.isReachable();
  }

  private void tick() {
    if (mode == Mode.UNKNOWN) {
      mode = knownMode.get();
    }
    // While the mirror cannot follow there is no log to join, and only the pool can tell the mode.
    tunnel.setWanted(mode != Mode.BUILT_IN || !unopened.isEmpty());
    noteReach();
    List.copyOf(unopened).forEach(Pipe::tryToOpen);
    unopenedCount = unopened.size();
  }
}
