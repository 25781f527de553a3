package tidemark.session.passage;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.TriggerRun;
import tidemark.session.base.RoutedSession;
import tidemark.session.base.Routing;
import tidemark.session.queries.Cause;
import tidemark.session.queries.Kind;
import tidemark.session.requests.Portals;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.uplink.Pipe;
import tidemark.session.wire.Output;

/**
 * A session's way through to PostgreSQL. It has a pipe only while something is unanswered, or
 * PostgreSQL holds something of the session's, so an idle session costs home nothing and outlives
 * any home node.
 *
 * <p>Its state is that of its {@link Hold}, its {@link HomeStream}, its {@link Outlook}, the
 * client's {@link Interest} and the {@link GroupProgress} of the group at hand. Each of those gives
 * its moves. {@link Dispatch} sends the requests, and {@link Inbound} takes the replies.
 */
public final class Passage {
  /** Nearer than this, PostgreSQL answers sooner than the log brings a token. */
  private static final long FAR_NANOS = 5 * Scheduler.MILLIS;

  /**
   * The client's, in what is unanswered. It moves down this list. A ReadyForQuery ends a cancel,
   * and it starts again with what is sent when nothing is unanswered.
   */
  private enum Interest {
    /** All of it is such as a client may send long before it goes on. */
    IDLE,
    WAITING,
    CANCELLED;

    Interest afterGroup() {
      return this == CANCELLED ? WAITING : this;
    }
  }

  private final RoutedSession client;
  private final Awaited<Outbound.Sent> awaited =
      new Awaited<>(failed -> settleChanges(failed, false), this::withdrawChanges);
  private final Outbound outbound;
  private final Outlook outlook;
  private final Recorder recorder;
  private final Settlement settlement;
  private final Outcomes outcomes;
  private final Dispatch dispatch;
  private final Inbound inbound;
  private final Trips trips;
  final ReplyBuffer replies;
  public final Descriptions descriptions;
  final SaveCheck saves;
  public final RemoteTransaction transaction;
  public final Signals signals;
  private @Nullable HomeStream toHome;
  private Hold hold = Hold.CLOSED;

  /** Names the session to the pool, which keeps its last connection for it while it can. */
  private long session;

  private Hidden hidden = Hidden.NOTHING;

  private long sentNanos;
  private long patienceNanos;

  /** What has come for the next ReadyForQuery. */
  private Note.@Nullable SoFar news;

  private Interest interest = Interest.IDLE;

  private @Nullable CatchUp catchUp;

  private boolean hasTemporaries;
  private boolean hasTemporarySchema;
  private boolean owesToken;

  public Passage(RoutedSession client) {
    this.client = client;

    recorder = new Recorder(client.routing, client.namespace);
    settlement = new Settlement(client);
    replies = new ReplyBuffer(awaited, settlement::shareSeen);
    transaction = new RemoteTransaction(client.routing, settlement.writes);
    saves = new SaveCheck(client, this::hasTemporaries, this::expectsTransaction);
    signals = new Signals(client, this::textOf);
    outbound =
        new Outbound(
            client.routing,
            client.namespace,
            client.reporter,
            awaited,
            settlement.ownChanges,
            new OwnSettings(client.routing.uplink::bearings),
            signals,
            saves);
    outlook = outbound.outlook;
    outcomes = new Outcomes(awaited, outlook, settlement, replies);
    descriptions = new Descriptions(client.routing);
    trips = new Trips(client.routing, outbound, awaited);
    dispatch = new Dispatch(this, client, outbound, recorder, settlement);
    inbound = new Inbound(this, client, awaited, outbound, recorder, settlement);
    session = client.routing.random.nextLong();
  }

  void settleChanges(Awaited.Request<Outbound.Sent> request, boolean succeeded) {
    request.remark().changes().forEach(change -> client.namespace.settle(change, succeeded));
  }

  private void withdrawChanges(Awaited.Request<Outbound.Sent> skipped) {
    skipped.remark().changes().forEach(client.namespace::withdraw);
  }

  /** Tells the role's other connections of what a login trigger may have written. */
  public void share(TriggerRun run) {
    settlement.share(run.token(), run.doings());
  }

  /** Sends a session's first query, for which it takes the connection on which it logs in. */
  public void arrive(WaitingMessage query, long patienceNanos) {
    long nowNanos = client.routing.nowNanos();
    send(
        List.of(query),
        new PassReason(null, null, true, nowNanos, nowNanos),
        false,
        patienceNanos,
        List.of(new Note.Arrive()));
  }

  public boolean isOpen() {
    return toHome != null;
  }

  /** Null unless it {@link #isOpen}. */
  public @Nullable Pipe pipe() {
    return toHome == null ? null : toHome.pipe;
  }

  /** Whether PostgreSQL has yet to answer, or to be sent the end of a group. */
  public boolean isBusy() {
    return isInGroup() || !awaited.isEmpty();
  }

  /** Whether a whole group has yet to be answered. */
  public boolean owesReady() {
    return awaited.anyMatch(Awaited.Request::endsGroup);
  }

  public boolean isInGroup() {
    return outlook.isInGroup();
  }

  /** Whether only PostgreSQL knows the staleness bound of the open transaction. */
  public boolean hasStaleness() {
    return isInTransaction() && outbound.ownSettings.hasStaleness();
  }

  public boolean isInTransaction() {
    return hold.isInTransaction();
  }

  public boolean expectsTransaction() {
    return outlook.isInTransaction();
  }

  /** Whether the client has bound it in the transaction that PostgreSQL holds. */
  public boolean hasBound(String portal) {
    return isInTransaction() && transaction.hasBound(portal);
  }

  public boolean mayHavePortal(String name) {
    return isOpen() && (hold != Hold.TRANSACTION || transaction.mayHavePortal(name));
  }

  public boolean isPinned() {
    return hold.isPinned();
  }

  public boolean hasTemporaries() {
    return hasTemporaries;
  }

  public boolean hasTemporarySchema() {
    return hasTemporaries || hasTemporarySchema;
  }

  /** Whether the client may have seen or done something that its token does not cover. */
  public boolean owesToken() {
    return owesToken;
  }

  /** Whether it was handed a position of which only home can make a token. */
  public boolean isTokenShort(State state) {
    return outbound.ownSettings.isTokenShort(state);
  }

  public boolean isInMessage() {
    return inbound.answering().isInMessage();
  }

  public boolean isFull() {
    return toHome != null && toHome.pipe.isFull();
  }

  public long heldBytes() {
    return recorder.heldBytes() + replies.heldBytes() + (toHome == null ? 0 : toHome.heldBytes());
  }

  public @Nullable Text textOf(WaitingMessage request) {
    return outbound.textOf(request);
  }

  public boolean isInDoubt(List<WaitingMessage> group) {
    return outbound.isInDoubt(group);
  }

  public boolean mayHideSettings() {
    return !hidden.equals(Hidden.NOTHING);
  }

  /** The client has given up all that it may have left there. */
  public void discardConnection() {
    hidden = Hidden.NOTHING;
    forgetConnection();
  }

  /** Has the pool treat the session as a new one. */
  public void forgetConnection() {
    session = client.routing.random.nextLong();
    client.namespace.takeClosed();
  }

  /**
   * Sends a group, or the next part of one.
   *
   * @param why it is not answered in the site
   */
  public void send(
      List<WaitingMessage> requests, PassReason why, boolean isFallback, long patienceNanos) {
    Cause ofReads =
        isInTransaction()
            ? Cause.READ_IN_TRANSACTION
            : isFallback || why.awaitsCopy() ? Cause.FALLBACK_READ : Cause.UNPROVED_READ;

    send(requests, why, isFallback, patienceNanos, List.of());
    trips.onSent(requests, why, ofReads);
  }

  private void send(
      List<WaitingMessage> requests,
      PassReason why,
      boolean isFallback,
      long patienceNanos,
      List<Note> afterOpen) {
    State state = client.state;
    if (!isBusy() && !isInTransaction()) {
      settlement.writes.clear();
      settlement.presumptions.clear();
      outbound.snapshot.begin(state, hasTemporaries);
      settlement.ownChanges.onNewTransaction();
      outbound.ownSettings.onNewTransaction();
      recorder.begin(state, !isFallback && !hasTemporaries);

      transaction.begin(state, client.routing.leastTripNanos > FAR_NANOS && !hasTemporaries);
    }
    if (!isBusy()) {
      sentNanos = client.routing.nowNanos();
      this.patienceNanos = patienceNanos;
      descriptions.onSend(requests, state, this);
      settlement.ownChanges.clear();
    }
    saves.onSend();
    dispatch.takeOwnChanges(requests, state);
    transaction.onNews(null);
    long token = dispatch.onlyReads(requests) ? settlement.ownChanges.expectedToken() : 0;
    outbound.foresee(requests, toHome == null ? 0 : token);
    if (toHome == null) {
      hold = hold.after(Hold.Event.OPENED);
      outcomes.onNewPipe();
      Note.Need need = dispatch.onNewPipe(requests, isFallback || why.awaitsCopy());
      toHome =
          new HomeStream(
              client.wake,
              listener ->
                  client.routing.uplink.open(
                      client.routing.loop, patienceNanos, client.admission, need, listener));
      outbound.note(opening(need, token));
      if (client.admission.isProvisional()) {
        outbound.note(new Note.Provisional());
      }
      afterOpen.forEach(outbound::note);
      outbound.handOver(state.cursors);
    }
    if (!isBusy()) {
      toHome.pipe.expectAnswer(patienceNanos);
    }
    if (interest == Interest.IDLE || (interest == Interest.WAITING && awaited.isEmpty())) {
      interest =
          requests.stream().allMatch(WaitingMessage::onlyPrepares)
              ? Interest.IDLE
              : Interest.WAITING;
    }
    dispatch.write(requests, why, state);
    toHome.pipe.write(outbound.take());
  }

  private Note.Open opening(Note.Need need, long token) {
    State state = client.state;
    return new Note.Open(
        client.admission.login(),
        client.admission.ticket(),
        session,
        hidden,
        state.settings.profile.defaults(),
        state.settingsOutside().changed,
        client.initial.settings.changed.getOrDefault("application_name", ""),
        need,
        client.admission.readers(),
        token,
        state.settings.nanosOf("statement_timeout"),
        client.ageNanos());
  }

  /** Gives false if PostgreSQL is running nothing that the client can be waiting for. */
  public boolean cancel() {
    if (toHome == null || awaited.isEmpty() || interest == Interest.IDLE) {
      return false;
    }
    interest = Interest.CANCELLED;
    toHome.pipe.interrupt();
    return true;
  }

  public void noteHangUp() {
    if (toHome != null) {
      toHome.pipe.noteHangUp();
    }
  }

  /** Rolls back whatever is open, and frees whatever is held. */
  public void close() {
    if (toHome != null) {
      toHome.pipe.close();
      client.admission.comeBack();
      toHome = null;
      saves.onIdle();
      hold = Hold.CLOSED;
    }
  }

  /** Takes the next reply, if one has come, and passes on those that are due. */
  public boolean receive(Output out) {
    if (toHome == null) {
      return false;
    }
    boolean hasTaken = takeNext(replies.output());
    return replies.sendDue(!isBusy() || client.isOver(), out) || hasTaken;
  }

  private boolean takeNext(Output out) {
    if (keepsToken() && outbound.snapshot.own.awaitsLog()) {
      client.wakeSoon();
    }
    HomeStream current = toHome;
    if (current == null || signals.holdsReplies() || settlement.holdsReplies(awaited)) {
      return false;
    }
    if (catchUp != null
        && dispatch.hasFallenBack()
        && !catchUp.isOver(
            client.routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos()),
            client.routing.nowNanos())) {
      client.wakeSoon();
      return false;
    }
    catchUp = null;
    FramedMessage reply = saves.next(current);
    if (reply == null && !current.isBroken()) {
      return false;
    }
    if (reply == null) {
      onFailure(current.brokeAfterOpening(), out);
    } else if (reply.type() == Note.TYPE) {
      heed(Note.read(reply), out);
    } else {
      inbound.take(reply, out);
    }
    trips.afterReply();
    return true;
  }

  /** Whether its transaction has one snapshot, which the session's token covers already. */
  public boolean keepsToken() {
    return isInTransaction() && outbound.snapshot.keepsToken();
  }

  /** Whether a group may hand back that token, which the log is about to reach. */
  public boolean awaitsLog(List<WaitingMessage> group) {
    OwnToken own = outbound.snapshot.own;
    return keepsToken()
        && own.awaitsLog()
        && dispatch.traitsOf(group).stream()
            .anyMatch(
                traits ->
                    !traits.isInert
                        && !traits.onlyMutates
                        && (own.is(client.state.givenToken)
                            || traits.namesOurs
                            || own.is(traits.givenToken)));
  }

  private void heed(Note note, Output out) {
    switch (note) {
      case Note.Piece(FramedMessage piece) when piece.isFirst() -> inbound.take(piece, out);
      case Note.Piece(FramedMessage piece) -> inbound.forward(piece);
      case Note.SoFar soFar -> {
        settlement.shareHere(soFar.token());
        // The site reads nothing in a transaction that has one snapshot.
        if (!outbound.snapshot.isSurelyOne()) {
          settlement.ownChanges.onIssued(soFar.token());
        }
        news = soFar;
      }
      case Note.Settled settled -> settle(settled, out);
      case Note.Covered covered -> settlement.onCovered(covered.token());
      case Note.Failed failed -> settlement.onFailed(failed);
      case Note.Seen seen -> {
        settlement.onSeen(seen);
        if (!outbound.snapshot.keepsToken() || isTokenShort(client.state)) {
          settlement.ownChanges.onIssued(seen.token());
          outbound.snapshot.own.onFloor(seen.floorTs());
          inbound.answering().hasToken = true;
        }
      }
      case Note.Objection objection -> answer(objection);
      case Note.Position position -> saves.onPosition(position);
      case Note.Touched touched -> saves.onTouched(touched);
      case Note.SyncIgnored _ -> {
        awaited.forgetFirstSync();
        outlook.reopenGroupIf(!owesReady());
      }
      case Note.Refused refused -> onRefused(refused, out);
      case Note.Ended ended -> {
        client.reporter.reportLabels(client.state, out);
        client.end(FramedMessage.error("FATAL", new SqlException("57P01", ended.why())));
      }
      case Note.Uncommitted _ -> outcomes.onUncommitted();
      case Note.Lost _ -> onFailure(true, out);
      default -> throw ByteReader.malformed();
    }
  }

  private void answer(Note.Objection objection) {
    settlement.presumptions.onObjection(objection);
    Objects.requireNonNull(toHome).pipe.write(new Note.Heard().message().bytes());
  }

  private void settle(Note.Settled settled, Output out) {
    hold = hold.after(settled.isPinned() ? Hold.Event.PINNED : Hold.Event.UNPINNED);
    hasTemporaries = settled.hasTemporaries();
    hasTemporarySchema |= settled.hasTemporarySchema();
    inbound.answering().hasToken |= settled.token() != 0;
    session = settled.session();
    hidden = settled.hidden();
    owesToken &= settled.token() == 0;
    if (settled.doings().mayHaveWritten()) {
      dispatch.onWritten();
    }
    catchUp =
        dispatch.hasFallenBack() ? new CatchUp(settled.token(), sentNanos, patienceNanos) : null;
    if (dispatch.hasFallenBack()) {
      Routing routing = client.routing;
      routing.uplink.throttle.onAnswer(routing.nowNanos() - sentNanos - routing.leastTripNanos);
    }
    recorder.onSettled(settled.token(), settled.doings().isRepeatable());
    // The last CommandComplete has yet to come.
    Awaited.Request<Outbound.Sent> last = awaited.first();
    if (last != null && last.remark().text() != null) {
      settlement.noteRun(last.remark().text());
    }
    settlement.settle(settled, outbound.ownSettings.hasStaleness(), out);
  }

  void onReady(char status, Output out) {
    State state = client.state;
    state.status = status;
    state.cursors = Map.of();
    outcomes.onGroupAnswered();
    trips.onGroupAnswered();
    if (status == 'E') {
      outbound.snapshot.onFailed();
    }
    if (status == 'I') {
      state.portals = null;
    } else if (status == 'E') {
      state.portals = outbound.portalsAfterError(state);
    }
    hold = hold.after(status == 'I' ? Hold.Event.READY_OUTSIDE : Hold.Event.READY_INSIDE);
    interest = interest.afterGroup();
    if (status == 'I') {
      outbound.snapshot.onIdle();
      settlement.endTransaction();
    }
    transaction.onNews(status == 'T' && !isBusy() ? news : null);
    if (status == 'I' && !isBusy()) {
      saves.onIdle();
    }
    news = null;
    if (inbound.answering().hasToken && !isBusy()) {
      outbound.ownSettings.onCovered(state);
    }
    inbound.onGroupEnd();
    client.reporter.ready(state, out);
    replies.flush();
    if (!isBusy()) {
      outbound.onAnswered(isInTransaction());
      if (toHome != null) {
        toHome.pipe.onAnswered();
      }
      Routing routing = client.routing;
      routing.leastTripNanos =
          Math.min(routing.leastTripNanos, client.routing.nowNanos() - sentNanos);
      client.onPostgresReady();
      if (hold == Hold.LOAN) {
        close();
      }
    }
  }

  /** Sends a Sync that the client has not sent. */
  public void sync(long patienceNanos) {
    long nowNanos = client.routing.nowNanos();
    send(
        List.of(new WaitingMessage(FramedMessage.SYNC, null)),
        new PassReason(null, null, true, nowNanos, nowNanos),
        /* isFallback= */ false,
        patienceNanos,
        List.of());
  }

  /** Gets the ReadyForQuery of a Query that PostgreSQL has skipped. */
  void endSkipping() {
    sync(patienceNanos);
  }

  /** PostgreSQL may be stopped between a commit and its answer, which only 08007 allows for. */
  void onFatal(FramedMessage error, Output out) {
    replies.flush();
    SqlException told = explain(error.asError());
    client.reporter.reportLabels(client.state, out);
    client.end(told.is(error.field('C')) ? error : FramedMessage.error("FATAL", told));
  }

  /** What the client is told if its session ends now, for this reason. */
  public SqlException explain(SqlException reason) {
    return isBusy() ? outcomes.ofEnd(reason) : reason;
  }

  private void onRefused(Note.Refused refusal, Output out) {
    SqlException reason = refusal.reason();
    replies.dropResults();
    if (!outcomes.coversAll(refusal)) {
      onFailure(true, out);
    } else if (reason.state().startsWith("28")) {
      // Only by logging in again can the client give home a password that works.
      client.end(FramedMessage.error("FATAL", reason));
    } else {
      failUnanswered(reason, out);
    }
  }

  void onFailure(boolean wasOpen, Output out) {
    Loss loss = outcomes.ofLoss(wasOpen, hold);
    owesToken |= wasOpen;
    replies.dropResults();
    if (inbound.answering().isInMessage()) {
      client.end(null);
    } else if (loss.endsSession()) {
      client.reporter.reportLabels(client.state, out);
      client.end(FramedMessage.error("FATAL", loss.error()));
    } else {
      failUnanswered(
          interest == Interest.CANCELLED && !wasOpen
              ? Reasons.cancelled("user request")
              : loss.error(),
          out);
    }
  }

  /** Answers as PostgreSQL would if each group failed at its next message. */
  private void failUnanswered(SqlException error, Output out) {
    State state = client.state;
    close();
    forgetConnection();
    client.onGivingUp();
    recorder.drop();
    trips.onFailed();
    outbound.onLost(state);
    if (error.is(SqlState.OVERLOADED) || error.is(SqlState.READ_REFUSED)) {
      awaited.remarks().stream()
          .filter(sent -> sent.text() != null && sent.text().kind() == Kind.READ)
          .forEach(_ -> client.routing.refusedReads.increment());
    }
    for (Awaited.Request<Outbound.Sent> first; (first = awaited.first()) != null; ) {
      if (first.remark().isOurs()) {
        awaited.forgetFirst();
        continue;
      }
      if (!inbound.answering().hasFailed()) {
        inbound.answering().fail();
        out.error(error);
      }
      awaited.onReply(first.endsGroup() ? 'Z' : 'E');
      if (first.endsGroup()) {
        settleChanges(first, false);
        inbound.onGroupEnd();
        leaveFailed(first.remark().leavesOpen());
        client.reporter.ready(state, out);
      }
    }
    if (isInGroup()) {
      if (!inbound.answering().hasFailed()) {
        out.error(error);
      }
      leaveFailed(outlook.isInTransaction());
      state.skipsToSync = true;
    }
    awaited.clear();
    outlook.clear();
    inbound.onGroupEnd();
    interest = interest.afterGroup();
    news = null;
    settlement.clear();
  }

  /** What the client takes for a transaction must not go on without one. */
  private void leaveFailed(boolean isOpen) {
    if (isOpen) {
      client.state.portals = Portals.withLost(client.state.portals, transaction.portalNames());
      client.state.fail(false);
    } else {
      client.state.endTransaction(false);
    }
  }
}
