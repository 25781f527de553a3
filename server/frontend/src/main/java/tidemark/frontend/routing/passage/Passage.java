package tidemark.frontend.routing.passage;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.routing.overwrite.OverwriteGuard;
import tidemark.frontend.routing.requests.Portals;
import tidemark.frontend.routing.requests.RoutedStatement;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.session.Routing;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.state.SuspendedPortal;
import tidemark.frontend.routing.text.LiteralSettings;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.frontend.uplink.Pipe;
import tidemark.frontend.wire.Output;
import tidemark.origin.LogSight;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.passthrough.wire.TriggerRun;

/**
 * A session's way through to PostgreSQL. It has a pipe only while something is unanswered, or
 * PostgreSQL holds something of the session's, so an idle session costs home nothing and outlives
 * any home node.
 *
 * <p>Its state is that of its {@link Hold}, its {@link Break}, the client's {@link Interest} and
 * the {@link Answering} of the group at hand. Each of those gives its moves.
 */
public final class Passage implements Pipe.Listener, OverwriteGuard.Way {
  private static final int MAX_WHOLE_BYTES = 256 << 20;
  private static final int REPORT_BYTES = 128 << 10;

  /** Nearer than this, PostgreSQL answers sooner than the log brings a token. */
  private static final long FAR_NANOS = 5 * Scheduler.MILLIS;

  /** A pipe leaves {@code NONE} once, and the replies that came before are still passed on. */
  private enum Break {
    NONE,
    /** Nothing had left by then. */
    BEFORE_OPENING,
    AFTER_OPENING
  }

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
  private final Recorder recorder;
  private final Settlement settlement;
  private final Outcomes outcomes;
  public final Descriptions descriptions;
  public final OverwriteGuard overwrites;
  public final RemoteTransaction transaction;
  private Splitter replies = newSplitter();
  private @Nullable Pipe pipe;
  private Hold hold = Hold.CLOSED;

  /** Names the session to the pool, which keeps its last connection for it while it can. */
  private long session;

  private Hidden hidden = Hidden.NOTHING;

  private long reportedBytes;
  private long sentNanos;
  private long patienceNanos;

  /** What has come for the next ReadyForQuery. */
  private Note.@Nullable SoFar news;

  private Break broken = Break.NONE;
  private Interest interest = Interest.IDLE;
  private Answering answering = new Answering();

  /** What the pipe was opened for. A read that fell back ceases to count so at any write. */
  private Note.Need need = Note.Need.WRITE;

  private @Nullable CatchUp catchUp;

  private boolean isInGroup;
  private boolean hasTemporaries;
  private boolean owesToken;

  public Passage(RoutedSession client) {
    this.client = client;

    recorder = new Recorder(client.routing, client.namespace);
    settlement = new Settlement(client);
    transaction = new RemoteTransaction(client.routing, settlement.writes);
    overwrites = new OverwriteGuard(client, this);
    outbound =
        new Outbound(
            client.routing,
            client.namespace,
            client.reporter,
            awaited,
            settlement.ownChanges,
            new OwnSettings(client.routing.uplink::bearings),
            overwrites);
    outcomes = new Outcomes(awaited, outbound, settlement);
    descriptions = new Descriptions(client.routing);
    session = client.routing.random.nextLong();
  }

  private static Splitter newSplitter() {
    return new Splitter("", MAX_WHOLE_BYTES);
  }

  private void settleChanges(Awaited.Request<Outbound.Sent> request, boolean succeeded) {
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
        new Departure(null, null, true, nowNanos, nowNanos),
        false,
        patienceNanos,
        List.of(new Note.Arrive()));
  }

  public boolean isOpen() {
    return pipe != null;
  }

  /** Whether PostgreSQL has yet to answer, or to be sent the end of a group. */
  @Override
  public boolean isBusy() {
    return isInGroup || !awaited.isEmpty();
  }

  /** Whether a whole group has yet to be answered. */
  @Override
  public boolean owesReady() {
    return awaited.anyMatch(Awaited.Request::endsGroup);
  }

  public boolean isInGroup() {
    return isInGroup;
  }

  /** Whether only PostgreSQL knows the staleness bound of the open transaction. */
  public boolean hasStaleness() {
    return isInTransaction() && outbound.ownSettings.hasStaleness;
  }

  public boolean isInTransaction() {
    return hold.isInTransaction();
  }

  @Override
  public boolean expectsTransaction() {
    return outbound.expectsTransaction;
  }

  @Override
  public @Nullable RoutedStatement statementOf(String portal) {
    return outbound.statementOf(portal);
  }

  /** Whether the client has bound it in the transaction that PostgreSQL holds. */
  public boolean hasBound(String portal) {
    return isInTransaction() && transaction.hasBound(portal);
  }

  public boolean mayHavePortal(String name) {
    return isOpen() && (hold != Hold.TRANSACTION || transaction.mayHavePortal(name));
  }

  public boolean hasTemporaries() {
    return hasTemporaries;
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
    return answering.isInMessage();
  }

  public boolean isFull() {
    return pipe != null && pipe.isFull();
  }

  public long heldBytes() {
    return recorder.heldBytes() + replies.queuedBytes() + (pipe == null ? 0 : pipe.backlogBytes());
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
      List<WaitingMessage> requests, Departure why, boolean isFallback, long patienceNanos) {
    send(requests, why, isFallback, patienceNanos, List.of());
  }

  private void send(
      List<WaitingMessage> requests,
      Departure why,
      boolean isFallback,
      long patienceNanos,
      List<Note> afterOpen) {
    State state = client.state;
    if (!isBusy() && !isInTransaction()) {
      settlement.writes.clear();
      settlement.presumptions.clear();
      outbound.snapshot.begin(state, hasTemporaries);
      settlement.ownChanges.onNewTransaction();
      outbound.ownSettings.hasStaleness = false;
      recorder.begin(state, !isFallback && !hasTemporaries);

      transaction.begin(state, client.routing.leastTripNanos > FAR_NANOS && !hasTemporaries);
    }
    if (!isBusy()) {
      sentNanos = client.routing.nowNanos();
      this.patienceNanos = patienceNanos;
      descriptions.onSend(requests, state, this);
      settlement.ownChanges.clear();
    }
    overwrites.onSend(requests);
    takeOwnChanges(requests, state);
    transaction.onNews(null);
    long token = onlyReads(requests) ? settlement.ownChanges.expectedToken() : 0;
    outbound.doubtedToken = pipe == null ? 0 : token;
    if (pipe == null) {
      hold = hold.after(Hold.Event.OPENED);
      outcomes.onNewPipe();
      need = needOf(requests, isFallback || why.awaitsCopy());
      pipe =
          client.routing.uplink.open(
              client.routing.loop, patienceNanos, client.admission, need, this);
      outbound.note(
          new Note.Open(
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
              state.settings.nanosOf("statement_timeout")));
      if (client.admission.isProvisional()) {
        outbound.note(new Note.Provisional());
      }
      afterOpen.forEach(outbound::note);
      outbound.handOver(state.cursors);
    }
    if (!isBusy()) {
      pipe.expectAnswer(patienceNanos);
    }
    if (interest == Interest.IDLE || (interest == Interest.WAITING && awaited.isEmpty())) {
      interest =
          requests.stream().allMatch(WaitingMessage::onlyPrepares)
              ? Interest.IDLE
              : Interest.WAITING;
    }
    outbound.foresee(requests);
    for (WaitingMessage request : requests) {
      if (!isInGroup && !request.isOfCopy() && request.type != 'H') {
        outbound.beginGroup(requests, state);
        SuspendedPortal.among(state.portals).forEach(this::handOver);
        isInGroup = true;
      }
      outbound.handOverPortal(request, state);
      if (outbound.mayCommitEarlier(request)) {
        maybeAskForProof(request);
      }
      if (request.type == 'Q' || request.type == 'B' || request.type == 'F') {

        need =
            hasFallenBack() && !CatchUp.mayDelay(outbound.textOf(request)) ? Note.Need.WRITE : need;
        settlement.writes.add(request, client.namespace);
        transaction.onRun(request.portal, outbound.textOf(request), state.settings);
        Note presume =
            settlement.presumptions.onRun(
                outbound.textOf(request), request.type == 'Q', hasTemporaries);
        if (presume != null) {
          outbound.note(presume);
        }
      }
      if (Awaited.endsGroup(request.type) && (transaction.wantsNews() || overwrites.wantsNews())) {
        outbound.note(new Note.AskSoFar());
      }
      recorder.send(request, () -> outbound.send(request, why, state));
      if (Awaited.endsGroup(request.type)) {
        // A Query that is skipped ends nothing.
        isInGroup = awaited.skips();
        client.namespace.endGroup();
      }
    }
    pipe.write(outbound.take());
  }

  private void handOver(String name, SuspendedPortal portal) {
    outbound.handOver(name, portal);
    transaction.onBound(name);
    client.state.portals = Portals.without(client.state.portals, name);
  }

  private void maybeAskForProof(WaitingMessage commit) {
    Note.Prove proof = overwrites.proofBefore(commit);
    if (proof != null) {
      outbound.note(proof);
    } else if (settlement.presumptions.hasAny()) {
      outbound.note(Note.Prove.ONLY_READS);
    }
  }

  private void takeOwnChanges(List<WaitingMessage> requests, State state) {
    Routing routing = client.routing;
    outbound.ownSettings.noteStaleness(state);
    settlement.ownChanges.onSend(requests, outbound::textOf);
    LogSight sight = routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos());
    outbound.snapshot.onSend(
        Math.max(state.token, sight == null ? 0 : sight.closedTs()), routing.nowNanos() | 1);
  }

  /** A token that was never issued fails reads, but no write, and nothing that takes it back. */
  private boolean onlyReads(List<WaitingMessage> requests) {
    List<Traits> all = traitsOf(requests);
    return all.stream().anyMatch(traits -> traits.reads)
        && all.stream().allMatch(traits -> traits.hasNoWrite);
  }

  private List<Traits> traitsOf(List<WaitingMessage> requests) {
    return requests.stream()
        .map(outbound::textOf)
        .filter(Objects::nonNull)
        .map(Text::traits)
        .toList();
  }

  /** A transaction that has fallen back has done nothing but read so far. */
  private Note.Need needOf(List<WaitingMessage> requests, boolean isFallback) {
    List<Traits> all = traitsOf(requests);
    if (isFallback && all.stream().noneMatch(traits -> traits.writes)) {
      return Note.Need.FALLBACK;
    }
    return client.state.status == 'I' && all.stream().allMatch(traits -> traits.onlyReads)
        ? Note.Need.READ
        : Note.Need.WRITE;
  }

  private boolean hasFallenBack() {
    return need == Note.Need.FALLBACK;
  }

  /** Gives false if PostgreSQL is running nothing that the client can be waiting for. */
  public boolean cancel() {
    if (pipe == null || awaited.isEmpty() || interest == Interest.IDLE) {
      return false;
    }
    interest = Interest.CANCELLED;
    pipe.interrupt();
    return true;
  }

  /** Rolls back whatever is open, and frees whatever is held. */
  public void close() {
    if (pipe != null) {
      pipe.close();
      client.admission.comeBack();
      pipe = null;
      replies = newSplitter();
      reportedBytes = 0;
      broken = Break.NONE;
      hold = Hold.CLOSED;
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    client.wake.run();
  }

  @Override
  public void onRoom() {
    client.wake.run();
  }

  @Override
  public void onEnd(boolean wasOpen) {
    broken = wasOpen ? Break.AFTER_OPENING : Break.BEFORE_OPENING;
    client.wake.run();
  }

  /** Passes on the next reply, if one has come. */
  public boolean receive(Output out) {
    if (keepsToken() && outbound.snapshot.own.awaitsLog()) {
      client.wakeSoon();
    }
    Pipe current = pipe;
    if (current == null || settlement.holdsReplies(awaited)) {
      return false;
    }
    maybeAnswerDoubt();
    if (catchUp != null
        && hasFallenBack()
        && !catchUp.isOver(
            client.routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos()),
            client.routing.nowNanos())) {
      client.wakeSoon();
      return false;
    }
    catchUp = null;
    FramedMessage reply = replies.next();
    if (replies.consumedBytes() - reportedBytes >= REPORT_BYTES) {
      reportedBytes = replies.consumedBytes();
      current.consumed(reportedBytes);
    }
    if (reply == null && broken == Break.NONE) {
      return false;
    }
    if (reply == null) {
      onFailure(broken == Break.AFTER_OPENING, out);
    } else if (reply.type() == Note.TYPE) {
      heed(Note.read(reply), out);
    } else {
      take(reply, out);
    }
    return true;
  }

  private void forward(FramedMessage reply, Output out) {
    answering.onForwarded(reply);
    out.raw(reply.bytes());
  }

  private void take(FramedMessage reply, Output out) {
    outbound.beforeHandOver = null;
    settlement.cover(reply, out);
    if (reply.type() == 'E' && reply.isFatal()) {
      onFatal(reply, out);
      return;
    }
    Awaited.Request<Outbound.Sent> request = awaited.onReply(reply.type());
    isInGroup |= awaited.skips();
    Outbound.Sent sent = request == null ? null : request.remark();
    if (sent != null && sent.isOurs() && sent.described() != null && reply.type() == 'D') {
      sent.described().literals = LiteralSettings.shownIn(reply);
      return;
    }
    if (request != null
        && sent != null
        && sent.isOurs()
        && request.type() == 'D'
        && "tTn".indexOf(reply.type()) >= 0) {
      if (reply.type() != 't') {
        Objects.requireNonNull(sent.described()).remember(reply);
        descriptions.onReply(reply);
      }
      return;
    }
    if (sent != null && (sent.isOurs() || answering.isInUpdate()) && reply.type() == 'D') {
      if (OwnSettings.isTooLow(reply, client.state.token)) {
        // What follows would show a token that does not cover the session's writes.
        onFailure(true, out);
      }
      return;
    }
    if (sent != null && isUnseen(sent, reply)) {
      return;
    }
    if (sent != null && sent.described() != null) {
      sent.described().remember(reply);
    }
    if (request != null && sent != null && sent.text() != null) {
      outbound.movedCursors.onReply(sent.subject(), reply);
      settlement.onReply(sent.text(), reply, out);
      outbound.snapshot.onReply(sent.text(), reply);
      if (request.type() == 'Q'
          ? reply.type() == 'Z' && !answering.hasFailed()
          : reply.type() == 'C') {
        settlement.ownChanges.onRun(sent.text());
      }
    }
    if (sent != null && sent.onReply() != null) {
      sent.onReply().accept(reply);
    }
    if (request != null && !request.remark().changes().isEmpty()) {
      String tag = reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
      boolean isDone =
          "13".indexOf(reply.type()) >= 0
              || tag.startsWith("DEALLOCATE")
              || tag.equals("DISCARD ALL");
      if (isDone || reply.type() == 'Z') {
        settleChanges(request, isDone);
      }
    }
    if (outbound.snapshot.isSurelyOne()) {
      outbound.snapshot.own.onReply(reply, client.state.token);
    }
    recorder.onReply(reply);
    descriptions.onReply(reply);
    switch (reply.type()) {
      case 'Z' -> {
        onReady(reply.status(), out);
        return;
      }
      case 'S' -> {
        client.reporter.pass(reply, client.initial.settings, out);
        return;
      }
      case 'A' -> {
        client.reporter.notify(reply, client.state, out);
        return;
      }
      case 'E' -> {
        settlement.onError();
        if (Veto.STALE_OVERWRITE.isCauseOf(reply)) {
          overwrites.onRefused();
        }
        answering.fail();
        client.reporter.reportLabels(client.state, out);
        forward(Veto.translate(reply), out);
        return;
      }
      default -> {}
    }
    forward(
        sent != null && reply.type() == 'T'
            ? outbound.movedCursors.restore(reply, sent.subject())
            : reply,
        out);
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
        && traitsOf(group).stream()
            .anyMatch(
                traits ->
                    !traits.isInert
                        && !traits.onlyMutates
                        && (own.is(client.state.givenToken)
                            || traits.namesOurs
                            || own.is(traits.givenToken)));
  }

  /** Whether it answers an update of {@link OwnSettings}, which has not failed. */
  private boolean isUnseen(Outbound.Sent sent, FramedMessage reply) {
    boolean mayUpdate = sent.text() != null && sent.text().traits().showsOurs;
    if (mayUpdate && OwnSettings.beginsUpdate(reply)) {
      answering.beginUpdate();
      return true;
    }
    boolean isOurs =
        sent.isOurs() || (sent.text() != null && sent.text().sql.equals(Outbound.FAILED_COMMIT));
    boolean isUnseen = (isOurs || answering.isInUpdate()) && "123C".indexOf(reply.type()) >= 0;
    if (reply.type() == 'C') {
      answering.onCompleted();
    }
    return isUnseen;
  }

  private void heed(Note note, Output out) {
    switch (note) {
      case Note.Piece(FramedMessage piece) when piece.isFirst() -> take(piece, out);
      case Note.Piece(FramedMessage piece) -> forward(piece, out);
      case Note.SoFar soFar -> {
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
          answering.hasToken = true;
        }
      }
      case Note.Objection objection -> answer(objection, List.of());
      case Note.Doubt doubt -> overwrites.onDoubt(doubt);
      case Note.SyncIgnored _ -> {
        awaited.forgetFirstSync();
        isInGroup |= !owesReady();
      }
      case Note.Refused refused -> onRefused(refused, out);
      case Note.Ended ended -> {
        client.reporter.reportLabels(client.state, out);
        client.end(FramedMessage.error("FATAL", new SqlException("57P01", ended.why())));
      }
      case Note.Lost _ -> onFailure(true, out);
      default -> throw ByteReader.malformed();
    }
  }

  private void answer(Note.Objection objection, List<String> veto) {
    settlement.presumptions.onObjection(objection);
    Objects.requireNonNull(pipe).write(new Note.Heard(veto).message().bytes());
  }

  private void maybeAnswerDoubt() {
    OverwriteGuard.Ruling ruling = overwrites.ruleOnDoubt();
    if (ruling == OverwriteGuard.Ruling.NONE) {
      return;
    }
    Awaited.Request<Outbound.Sent> waiting = awaited.first();
    Text text = waiting == null ? null : waiting.remark().text();
    boolean isCommit = text != null && text.traits().beginsWithEnd;
    answer(
        new Note.Objection("", false),
        ruling == OverwriteGuard.Ruling.COMMIT ? List.of() : Outbound.refusing(isCommit));
  }

  private void settle(Note.Settled settled, Output out) {
    hold = hold.after(settled.isPinned() ? Hold.Event.PINNED : Hold.Event.UNPINNED);
    hasTemporaries = settled.hasTemporaries();
    answering.hasToken |= settled.token() != 0;
    session = settled.session();
    hidden = settled.hidden();
    owesToken &= settled.token() == 0;
    need = settled.doings().mayHaveWritten() ? Note.Need.WRITE : need;
    catchUp = hasFallenBack() ? new CatchUp(settled.token(), sentNanos, patienceNanos) : null;
    if (hasFallenBack()) {
      Routing routing = client.routing;
      routing.uplink.respite.onAnswer(routing.nowNanos() - sentNanos - routing.leastTripNanos);
    }
    recorder.onSettled(settled.token(), settled.doings().isRepeatable());
    // The last CommandComplete has yet to come.
    Awaited.Request<Outbound.Sent> last = awaited.first();
    if (last != null && last.remark().text() != null) {
      settlement.noteRun(last.remark().text());
    }
    settlement.settle(settled, outbound.ownSettings.hasStaleness, out);
  }

  private void onReady(char status, Output out) {
    State state = client.state;
    state.status = status;
    state.cursors = Map.of();
    outcomes.onGroupAnswered();
    if (status == 'E') {
      outbound.snapshot.onFailed();
    }
    state.portals =
        status == 'I' || (status == 'E' && outbound.hasSentSavepoints) ? null : state.portals;
    hold = hold.after(status == 'I' ? Hold.Event.READY_OUTSIDE : Hold.Event.READY_INSIDE);
    interest = interest.afterGroup();
    if (status == 'I') {
      outbound.snapshot.onIdle();
      settlement.endTransaction();
    }
    transaction.onNews(status == 'T' && !isBusy() ? news : null);
    if (!isBusy()) {
      overwrites.onReady(status == 'T' ? news : null);
    }
    news = null;
    if (answering.hasToken && !isBusy()) {
      outbound.ownSettings.onCovered(state);
    }
    answering = new Answering();
    client.reporter.ready(state, out);
    if (!isBusy()) {
      outbound.expectsTransaction = isInTransaction();
      outbound.onAnswered();
      if (pipe != null) {
        pipe.onAnswered();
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

  /** PostgreSQL may be stopped between a commit and its answer, which only 08007 allows for. */
  private void onFatal(FramedMessage error, Output out) {
    SqlException told = explain(error.asError());
    client.reporter.reportLabels(client.state, out);
    client.end(told.is(error.field('C')) ? error : FramedMessage.error("FATAL", told));
  }

  /** What the client is told if its session ends now, for this reason. */
  public SqlException explain(SqlException reason) {
    return isBusy() ? outcomes.ofEnd(reason, isInGroup) : reason;
  }

  private void onRefused(Note.Refused refusal, Output out) {
    SqlException reason = refusal.reason();
    if (!outcomes.coversAll(refusal)) {
      onFailure(true, out);
    } else if (reason.state().startsWith("28")) {
      // Only by logging in again can the client give home a password that works.
      client.end(FramedMessage.error("FATAL", reason));
    } else {
      failUnanswered(reason, out);
    }
  }

  private void onFailure(boolean wasOpen, Output out) {
    Loss loss = outcomes.ofLoss(wasOpen, hold, isInGroup);
    owesToken |= wasOpen;
    if (answering.isInMessage()) {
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
    if (outbound.beforeHandOver != null) {
      state.takeBack(outbound.beforeHandOver);
      outbound.beforeHandOver = null;
    }
    if (error.is(SqlState.OVERLOADED) || error.is(SqlState.READ_REFUSED)) {
      awaited.remarks().stream()
          .filter(sent -> sent.text() != null && sent.text().kind() == Kind.READ)
          .forEach(_ -> client.routing.refusedReads.increment());
    }
    for (Awaited.Request<Outbound.Sent> first; (first = awaited.first()) != null; ) {
      if (!answering.hasFailed()) {
        answering.fail();
        out.error(error);
      }
      awaited.onReply(first.endsGroup() ? 'Z' : 'E');
      if (first.endsGroup()) {
        settleChanges(first, false);
        answering = new Answering();
        leaveFailed(first.remark().leavesOpen());
        client.reporter.ready(state, out);
      }
    }
    if (isInGroup) {
      if (!answering.hasFailed()) {
        out.error(error);
      }
      leaveFailed(outbound.expectsTransaction);
      state.skipsToSync = true;
    }
    awaited.clear();
    isInGroup = false;
    answering = new Answering();
    interest = interest.afterGroup();
    news = null;
    settlement.clear();
    outbound.expectsTransaction = false;
  }

  /** What the client takes for a transaction must not go on without one. */
  private void leaveFailed(boolean isOpen) {
    if (isOpen) {
      client.state.fail(false);
    } else {
      client.state.endTransaction(false);
    }
  }
}
