package tidemark.session;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Profile;
import tidemark.session.base.Repeats;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.local.KeptAnswerRun;
import tidemark.session.local.LocalRun;
import tidemark.session.local.SessionStatements;
import tidemark.session.local.StandbyRoute;
import tidemark.session.passage.PassReason;
import tidemark.session.passage.Passage;
import tidemark.session.queries.Kind;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.LocalCursor;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.uplink.LoginShare;
import tidemark.session.uplink.Pipe;
import tidemark.session.verdicts.ActingRole;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.wire.Output;
import tidemark.session.wire.RowFormat;

/**
 * One client's session in front of PostgreSQL: protocol messages in, protocol messages out.
 *
 * <p>A group is what a client sends before it may wait: up to a Sync, a Flush or a Query. Once the
 * whole of one has come it gets a {@link LocalRun}, and if that fails it goes to the {@link
 * Passage}. Nothing is answered in the site while PostgreSQL has yet to answer, so answers keep
 * their order and each read has the token of every write before it.
 */
public final class Router extends RoutedSession {
  /**
   * All of a statement's waits share this, until PostgreSQL runs it. It leaves under a second of
   * the promised five in which to find out that home has gone.
   */
  private static final long PATIENCE_NANOS = Promises.LAST_WAIT_NANOS;

  /** How long a read waits for the site, if PostgreSQL can be reached. */
  private static final long SITE_WAIT_NANOS = 1_500 * Scheduler.MILLIS;

  /**
   * How long it waits if PostgreSQL has no room for it: at a warming site, or while fallbacks are
   * throttled.
   */
  private static final long LONG_WAIT_NANOS = 3 * Scheduler.SECONDS;

  /** How soon a read that is held back tries a ready site again. */
  private static final long RETRY_NANOS = 200 * Scheduler.MILLIS;

  private static final long LOOK_NANOS = 50 * Scheduler.MILLIS;

  /** How long a statement that is under way may outlast its login, so that its outcome is known. */
  private static final long PARTING_NANOS = Scheduler.SECONDS;

  private static final int MAX_GROUPS_AHEAD = 64;

  private final IdleTimeouts timeouts = new IdleTimeouts(this);
  private final Repeats repeats;
  private final TimelyHandOver handOver = new TimelyHandOver(this, timeouts);
  final Passage passage;
  private final StandbyRoute standby;

  private final LoginSettings loginSettings;
  private Profile followedProfile;

  /** Of the results that it is replying with. */
  private long unsentBytes;

  /** When the group at the front began to wait for the site; 0 if it has not. */
  private long waitingSinceNanos;

  /** What the shared token asked of every statement when that group's turn came. */
  private long sharedTs;

  /** How many requests were queued when an earlier one had waited in vain. */
  private int overdue;

  /** What the group at the front had waited before its session began. */
  private long earlierNanos;

  /** When it found that its login has ended; 0 if it has not. */
  private long partingSinceNanos;

  private boolean willLook;
  private boolean awaitsOthers;
  private boolean isCancelled;

  /** Whether the group at the front waits for the end of a planned stop, with its clock stopped. */
  private boolean isPaused;

  /**
   * When the throttle last kept the group at the front from falling back; 0 if it has run since.
   */
  private long heldNanos;

  Router(Routing routing, LoginShare admission, LoginSettings settings, Runnable wake) {
    super(routing, admission, settings.initial, wake);
    loginSettings = settings;
    state = settings.first;
    followedProfile = initial.settings.profile;
    passage = new Passage(this);
    repeats = new Repeats(this, routing, admission, timeouts::onRepeats);
    standby = new StandbyRoute(this, passage);
  }

  @Override
  public void ready(Output out) {
    super.ready(out);
    timeouts.onActivity();
  }

  @Override
  public boolean isBusy() {
    return passage.isBusy()
        || isReplying()
        || waitingSinceNanos != 0
        || isPaused
        || passage.signals.isSearching();
  }

  @Override
  public @Nullable Repeats rest() {
    if (isOver() || isBusy() || hasRequests() || !isPlain()) {
      return null;
    }
    repeats.beginRest(followedProfile);
    return repeats;
  }

  /** Null unless it has a stream to home. */
  public @Nullable UUID streamName() {
    Pipe pipe = passage.pipe();
    return pipe == null ? null : pipe.streamName();
  }

  /** For a client that sent its first statement together with its login. */
  public void countWait(long nanos) {
    earlierNanos = nanos;
  }

  /** Whether the client has sent something whose turn has not come. */
  boolean hasRequests() {
    return !inbox.hasNoBytes();
  }

  private boolean isPlain() {
    return state.isBetweenTransactions()
        && !passage.isOpen()
        && !passage.owesToken()
        && !admission.isProvisional()
        && !passage.hasTemporarySchema()
        && !routing.audits.isOn();
  }

  @Override
  public boolean isBetweenMessages() {
    return !passage.isInMessage();
  }

  /** As PostgreSQL does. */
  @Override
  public boolean outlastsClient() {
    return true;
  }

  @Override
  public SqlException explain(SqlException reason) {
    return passage.explain(reason);
  }

  @Override
  public long heldBytes() {
    return super.heldBytes()
        + passage.heldBytes()
        + reads.heldBytes()
        + unsentBytes
        + fetchedBytes()
        + (long) state.cursors.size() * LocalCursor.MAX_BYTES;
  }

  @Override
  public void cancel() {
    boolean isRunning = passage.cancel() || isReplying();
    if (waitingSinceNanos != 0 || (!isRunning && isStatementArriving())) {
      isCancelled = true;
      wake.run();
    }
  }

  private boolean isStatementArriving() {
    if (inbox.fill()) {
      wake.run();
    }
    return inbox.hasUncutBytes()
        || !inbox.requests().stream().allMatch(WaitingMessage::onlyPrepares);
  }

  @Override
  protected void onEnd() {
    if (isHungUp()) {
      passage.noteHangUp();
    }
    passage.close();
    reads.close();
    standby.close();
    timeouts.stop();
    handOver.stop();
    routing.pause.forget(wake);
    admission.leave();
  }

  @Override
  public boolean step(Output out) {
    boolean wasHandingOver = handOver.isUnderWay();
    if (!super.step(out)) {
      return false;
    }
    unsentBytes = isReplying() ? unsentBytes : 0;
    if (wasHandingOver || handOver.isUnderWay()) {
      timeouts.watch();
    } else {
      timeouts.onActivity();
    }
    return true;
  }

  @Override
  protected boolean advance(Output out) {
    // Home judges a provisional session that has sent it something, and may have run that.
    SqlException refusal = passage.isBusy() ? admission.whyRefused() : admission.whyEnded();
    if (handOver.isUnderWay()) {
      return handOver.receive(out);
    }
    return refusal == null
        ? passage.receive(out) || handOver.maybeBegin() || route()
        : part(refusal, out);
  }

  /** Starts nothing more, and rolls back whatever PostgreSQL holds for the session. */
  private boolean part(SqlException refusal, Output out) {
    if (partingSinceNanos == 0) {
      partingSinceNanos = routing.nowNanos() | 1;
      var _ = routing.loop.schedule(wake, PARTING_NANOS + LOOK_NANOS, TimeUnit.NANOSECONDS);
    }
    if ((passage.isBusy() || passage.isInMessage())
        && routing.nowNanos() - partingSinceNanos < PARTING_NANOS) {
      return passage.receive(out);
    }
    String reason = "PostgreSQL no longer takes this session's login: " + refusal.getMessage();
    SqlException told = refusal.is("57P01") ? refusal : new SqlException("28000", reason);
    end(passage.isInMessage() ? null : FramedMessage.error("FATAL", explain(told)));
    return false;
  }

  private boolean route() {
    fillInbox();
    List<WaitingMessage> requests = inbox.requests();
    int length = groupLength(requests, 0);
    // A group that the client has left unfinished gets no answer to wait for.
    boolean isAbandoned =
        passage.isInGroup()
            && (requests.isEmpty() || (requests.getFirst().type == 'X' && !passage.owesReady()));
    if ((!passage.isBusy() || isAbandoned) && hasToEnd(requests, length)) {
      return false;
    }
    if (length > 0 && requests.get(length - 1).type == 'X') {
      length--;
    } else if (length == 0 && (inbox.isFull() || passage.isInGroup())) {
      length = requests.size();
    }
    if (length == 0 || passage.isFull()) {
      return false;
    }
    List<WaitingMessage> group = requests.subList(0, length);
    if (isPaused && maybePause()) {
      return false;
    }
    if (passage.signals.holdsBack(group)) {
      return false;
    }
    if (passage.awaitsLog(group)) {
      wakeSoon();
      return false;
    }

    if (!passage.isBusy()) {
      return tryHere(requests, group);
    }
    // Reads that follow a write lose no time by waiting for it, unless another write follows them.
    boolean waits =
        (overdue == 0 && !passage.expectsTransaction() && looksLocal(requests))
            || passage.isInDoubt(group);
    if (waits && !passage.isInGroup()) {
      return false;
    }
    passThrough(group, null, null, false);
    return true;
  }

  /** 0 if its end has not come. */
  private static int groupLength(List<WaitingMessage> requests, int start) {
    for (int i = start; i < requests.size(); i++) {
      if (requests.get(i).endsGroup()) {
        return i + 1 - start;
      }
    }
    return 0;
  }

  private boolean hasToEnd(List<WaitingMessage> requests, int groupLength) {
    SqlException violation = inbox.violation();
    if (groupLength > 0 && requests.get(groupLength - 1).type == 'X') {
      end(null);
    } else if (groupLength == 0 && violation != null) {
      end(FramedMessage.error("FATAL", violation));
    }
    return isOver();
  }

  private boolean looksLocal(List<WaitingMessage> requests) {
    for (WaitingMessage request : requests) {
      Text text = passage.textOf(request);
      if (request.isOfCopy()
          || request.type == 'F'
          || (text != null && (text.wasPassedThrough || !text.traits().onlyReads))) {
        return false;
      }
    }
    return true;
  }

  private boolean tryHere(List<WaitingMessage> requests, List<WaitingMessage> group) {
    if (!group.getLast().endsGroup() && !state.skipsToSync && !standby.holdsTransaction()) {
      passThrough(group, Reasons.because("its pipeline is too long"), null, false);
      return true;
    }
    followProfile();
    long startNanos = turnNanos();
    beginTry(startNanos);
    if (waitingSinceNanos == 0) {
      sharedTs = passage.keepsToken() ? 0 : admission.sharedToken().forAll(startNanos);
      state.raiseToken(sharedTs);
    }
    // A Query's precedent also spares the reading of its words inside a transaction.
    boolean mayBeRepeated = waitingSinceNanos == 0 && (isPlain() || inbox.has(0, 'Q'));
    heldNanos = 0;
    LocalRun run = newRun();
    try {
      standby.requireUnneeded(run, group);
      // PostgreSQL knows nothing of the site's error, and would run what has to be skipped.
      if (!state.skipsToSync) {
        timeouts.requireUnmissed();
      }
      run.run(group);
    } catch (SqlException reason) {
      if (run.reads.hasFallenBack && isHeldBack()) {
        group.forEach(WaitingMessage::forgetFailures);
        heldNanos = routing.nowNanos() | 1;
        beginWaiting(false);
        return false;
      }
      LocalRun recalled = standby.isAsked() ? null : recall(run, group);
      recalled = recalled != null ? recalled : standby.attempt(run, reason, group, this::newRun);
      if (recalled == null && maybePause()) {
        group.forEach(WaitingMessage::forgetFailures);
        return false;
      }
      if (recalled == null) {
        if (run.current != null) {
          run.current.wasPassedThrough = !run.reads.hasFallenBack;
        }
        passThrough(
            group,
            standby.explain(
                routing.footprints.explain(
                    reason, run.current, state.settings, routing.backend.catalogAt(0))),
            run.current,
            run.reads.hasFallenBack);
        return true;
      }
      run = recalled;
      mayBeRepeated = false;
    }
    if (run.reads.waits()) {
      awaitSite(run, requests, group.size());
      return false;
    }
    if (run.current != null) {
      run.current.wasPassedThrough = false;
    }
    run.commit(startNanos);
    admission.onAnswered(startNanos);
    state = run.state;

    if (mayBeRepeated && !run.hasFailed && RowFormat.isSmall(run.reads.bytes())) {
      repeats.learn(inbox);
    }
    reply(run.steps);
    unsentBytes = run.reads.bytes();
    finish(group);
    if (namespace.hasClosedMany() && !passage.isOpen()) {
      passage.forgetConnection();
    }
    return true;
  }

  private LocalRun newRun() {
    return new LocalRun(this, passage, state, sharedTs, impatience());
  }

  /** What PostgreSQL holds already goes on, so that it can end before the stop. */
  private boolean maybePause() {
    isPaused = routing.pause.isOn() && !passage.isOpen() && !isCancelled;
    if (isPaused) {
      waitingSinceNanos = 0;
      routing.pause.wakeAtEnd(wake);
    }
    return isPaused;
  }

  /** A second try at a group whose query the site cannot run. Null if that fails too. */
  private @Nullable LocalRun recall(LocalRun failed, List<WaitingMessage> group) {
    boolean wantsDescription = passage.descriptions.isAskedBy(group) && !state.skipsToSync;
    if (failed.reads.hasFallenBack
        || admission.hasLapsed(routing.nowNanos())
        || failed.current == null
        || (failed.current.kind() != Kind.READ && !wantsDescription)) {
      return null;
    }
    LocalRun run = newRun();
    try {
      if (wantsDescription) {
        new KeptAnswerRun(routing, run).describe(group, passage);
        run.run(group.subList(group.size() - 1, group.size()));
      } else {
        run.recalling().run(group);
      }
      return run;
    } catch (SqlException | SessionStatements.Refusal _) {
      return null;
    }
  }

  @SuppressWarnings("ReferenceEquality") // It is replaced only when it differs.
  private void followProfile() {
    Profile newest = admission.profile();
    if (newest != followedProfile && state.status == 'I') {
      followedProfile = newest;
      loginSettings.followReload(newest, state);
      Profile profile = state.settings.profile.following(newest, initial.settings.profile);
      state.settings = new PostgresSettings(profile, state.settings.changed);
    }
  }

  /** Why to wait no longer for the site, or null. */
  private @Nullable RuntimeException impatience() {
    long waitedNanos = waitedNanos();
    if (waitedNanos == 0) {
      return null;
    }
    if (isCancelled || hasTimedOut()) {
      return new SessionStatements.Refusal(
          Reasons.cancelled(isCancelled ? "user request" : "statement timeout"));
    }
    boolean isStuck =
        waitedNanos > (routing.backend.isWarming() ? LONG_WAIT_NANOS : SITE_WAIT_NANOS)
            || (waitedNanos > LOOK_NANOS && !routing.backend.isReady());
    return (isStuck && routing.uplink.isReachable() && !isHeldBack())
            || waitedNanos + earlierNanos > PATIENCE_NANOS
        ? Reasons.because("the site could not prove a fresh answer in time")
        : null;
  }

  private boolean hasTimedOut() {
    long limitNanos = standby.settings().nanosOf("statement_timeout");
    return limitNanos > 0 && waitedNanos() + standby.runningNanos() > limitNanos;
  }

  /** Whether the group at the front is to wait for the site, since PostgreSQL might refuse it. */
  private boolean isHeldBack() {
    return overdue == 0
        && !isCancelled
        && !hasTimedOut()
        && !passage.isOpen()
        && waitedNanos() + earlierNanos < LONG_WAIT_NANOS
        && routing.backend.catalogAt(0) != null
        && routing.uplink.holdsBack(admission)
        && inbox.requests().stream().noneMatch(this::mayWrite);
  }

  private boolean mayWrite(WaitingMessage request) {
    Text text = passage.textOf(request);
    return request.isOfCopy() || request.type == 'F' || (text != null && !text.traits().hasNoWrite);
  }

  private long waitedNanos() {
    return waitingSinceNanos == 0
        ? 0
        : Math.max(1, routing.nowNanos() - waitingSinceNanos - standby.spentNanos());
  }

  /** When the turn of the group at the front came. */
  private long turnNanos() {
    return waitingSinceNanos != 0 ? waitingSinceNanos : routing.nowNanos();
  }

  /** Has the groups behind a waiting one ask for their rows too. */
  private void awaitSite(LocalRun run, List<WaitingMessage> requests, int start) {
    beginWaiting(run.reads.awaitsOthers);
    run.reads.isAhead = true;
    try {
      for (int i = 0, length;
          i < MAX_GROUPS_AHEAD && (length = groupLength(requests, start)) > 0;
          i++) {
        run.run(requests.subList(start, start + length));
        start += length;
      }
    } catch (SqlException decidedInItsTurn) {
      // What follows it has to wait for its token.
    }
  }

  private void beginWaiting(boolean isForOthers) {
    if (waitingSinceNanos == 0) {
      waitingSinceNanos = routing.nowNanos() | 1;
    }
    awaitsOthers = isForOthers;
    if (!willLook) {
      lookLater();
    }
  }

  private void lookLater() {
    willLook = true;
    var _ = routing.loop.schedule(this::look, LOOK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Trying each waiting group again would cost a cold site more than all its other reads. */
  private void look() {
    willLook = false;
    timeouts.watchStatement(standby.settings(), standby.runningNanos());
    boolean mayRetry =
        heldNanos != 0
            && (!isHeldBack()
                || (routing.backend.isReady() && routing.nowNanos() - heldNanos > RETRY_NANOS));
    if (awaitsOthers || mayRetry || impatience() != null) {
      wake.run();
    } else if (waitingSinceNanos != 0 && !isOver()) {
      lookLater();
    }
  }

  private void passThrough(
      List<WaitingMessage> group,
      @Nullable SqlException cause,
      @Nullable Text culprit,
      boolean isFallback) {
    PassReason why =
        new PassReason(
            cause,
            culprit,
            state.settings.readsAsWeDo,
            turnNanos(),
            routing.nowNanos(),
            ActingRole.userOf(state.settings));
    long leftNanos = PATIENCE_NANOS - earlierNanos - waitedNanos();
    passage.send(group, why, isFallback, overdue > 0 ? Pipe.NO_WAIT_NANOS : leftNanos);
    boolean isStillDue = isCancelled && !passage.cancel();
    if (isFallback && waitedNanos() > SITE_WAIT_NANOS) {
      overdue = inbox.requests().size();
    }
    finish(group);
    isCancelled = isStillDue && passage.isInGroup();
  }

  /** A pipeline shares one allowance of time. */
  @Override
  public void onGivingUp() {
    inbox.fill();
    overdue = inbox.requests().size();
  }

  @Override
  public void onPostgresReady() {
    timeouts.onPostgresReady();
  }

  private void finish(List<WaitingMessage> group) {
    overdue = Math.max(0, overdue - group.size());

    standby.onGroupGone();
    timeouts.onGroupTaken(group.getLast().type);
    inbox.remove(group.size());
    waitingSinceNanos = 0;
    heldNanos = 0;
    earlierNanos = 0;
    isCancelled = false;
  }
}
