package tidemark.frontend.routing.passage;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.frontend.gateway.Pipe;
import tidemark.frontend.routing.state.PinnedRead;
import tidemark.frontend.routing.state.RoutedSession;
import tidemark.frontend.routing.state.Routing;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.frontend.routing.text.LiteralSettings;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;

/**
 * A session's way through to PostgreSQL. It has a pipe only while something is unanswered, or
 * PostgreSQL holds something of the session's, so an idle session costs home nothing and outlives
 * any home node.
 */
public final class Passage implements Pipe.Listener {
  private static final int MAX_WHOLE_BYTES = 256 << 20;
  private static final int REPORT_BYTES = 128 << 10;

  /** Nearer than this, PostgreSQL answers sooner than the log brings a token. */
  private static final long FAR_NANOS = 5 * Scheduler.MILLIS;

  private final RoutedSession client;
  private final Awaited<Outbound.Sent> awaited =
      new Awaited<>(failed -> settleChanges(failed, false));
  private final Outbound outbound;
  private final Recorder recorder;
  private final Reckoning reckoning;
  public final Descriptions descriptions;
  public final RemoteTransaction transaction = new RemoteTransaction();
  private Splitter replies = newSplitter();
  private @Nullable Pipe pipe;
  private Hold hold = Hold.CLOSED;

  /** Names the session to the pool, which keeps its last connection for it while it can. */
  private long session;

  private long reportedBytes;
  private long sentNanos;

  /** What has come for the next ReadyForQuery. */
  private Note.@Nullable SoFar news;

  /** What has to pass before any more replies are the client's. */
  private @Nullable SnapshotCheck check;

  /** Set once the pipe has failed: whether anything had left by then. */
  private @Nullable Boolean failedOpen;

  /** The session's, when the site last answered the end of PostgreSQL's transaction. */
  private Map<String, String> settingsAtEnd = Map.of();

  private @Nullable CatchUp catchUp;

  /** Whether the pipe began with a read that fell back, and has carried no write since. */
  private boolean hasFallenBack;

  private boolean isLeft;
  private boolean isInGroup;
  private boolean hasTemporaries;
  private boolean owesToken;
  private boolean isInMessage;
  private boolean wasCancelled;
  private boolean isInUpdate;

  private boolean groupHasFailed;

  public Passage(RoutedSession client) {
    this.client = client;
    outbound = new Outbound(client.routing, client.namespace, client.reporter, awaited);
    recorder = new Recorder(client.routing, client.namespace);
    reckoning = new Reckoning(client);
    descriptions = new Descriptions(client.routing);
    session = client.routing.random.nextLong();
  }

  private static Splitter newSplitter() {
    return new Splitter("DdV", MAX_WHOLE_BYTES);
  }

  private void settleChanges(Awaited.Request<Outbound.Sent> request, boolean succeeded) {
    request.remark().changes().forEach(change -> client.namespace.settle(change, succeeded));
  }

  public boolean isOpen() {
    return pipe != null;
  }

  /** Whether PostgreSQL has yet to answer, or to be sent the end of a group. */
  public boolean isBusy() {
    return isInGroup || !awaited.isEmpty();
  }

  /** Whether a whole group has yet to be answered. */
  public boolean owesReady() {
    return awaited.anyMatch(Awaited.Request::endsGroup);
  }

  public boolean isInGroup() {
    return isInGroup;
  }

  /** Whether PostgreSQL has nothing of the session's, but perhaps a transaction that is ending. */
  public boolean holdsNothing() {
    return pipe == null || hold == Hold.ENDING;
  }

  public boolean isPinned() {
    return hold.isPinned();
  }

  public boolean isInTransaction() {
    return hold.isInTransaction();
  }

  public boolean expectsTransaction() {
    return outbound.expectsTransaction;
  }

  public boolean hasTemporaries() {
    return hasTemporaries;
  }

  /** Whether the client may have seen or done something that its token does not cover. */
  public boolean owesToken() {
    return owesToken;
  }

  public boolean isInMessage() {
    return isInMessage;
  }

  public boolean isFull() {
    return pipe != null && pipe.isFull();
  }

  public long heldBytes() {
    return (client.state.pinnedReads == null ? 0 : client.state.pinnedReads.bytes())
        + recorder.heldBytes()
        + replies.queuedBytes()
        + (pipe == null ? 0 : pipe.backlogBytes());
  }

  public @Nullable Text textOf(WaitingMessage request) {
    return outbound.textOf(request);
  }

  public boolean isInDoubt(List<WaitingMessage> group) {
    return outbound.isInDoubt(group);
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
    State state = client.state;
    if (!isBusy() && !isInTransaction()) {
      reckoning.writes.clear();
      reckoning.presumptions.clear();
      recorder.begin(state, !isFallback && !hasTemporaries);

      transaction.begin(
          state, client.routing.leastTripNanos > FAR_NANOS && !hasTemporaries, client.routing);
    }
    if (!isBusy()) {
      sentNanos = client.routing.nowNanos();
      descriptions.onSend(requests, state, this);
    }
    transaction.onNews(null);
    if (pipe == null) {
      hold = hold.after(Hold.Event.OPENED);
      Note.Need need = needOf(requests, isFallback || why.awaitsCopy());
      hasFallenBack = need == Note.Need.FALLBACK;
      pipe =
          client.routing.gateway.open(
              client.routing.loop, patienceNanos, client.admission, need, this);
      outbound.note(
          new Note.Open(
              client.admission.login(),
              session,
              state.settings.profile.defaults(),
              state.settingsOutside().changed,
              need,
              client.admission.readers(),
              // One of our own making may lie in WAL that the new primary never got.
              state.sharesToken ? 0 : state.token));
      outbound.handOver(state.cursors);
    } else if (hold == Hold.ENDING && !isBusy()) {
      String missed = state.settingsOutside().statementsSince(settingsAtEnd);
      if (!missed.isEmpty()) {
        outbound.note(new Note.Replay(FramedMessage.fromText(missed), 'I'));
      }
    }
    if (!isBusy()) {
      pipe.expectAnswer(patienceNanos);
    }
    outbound.foresee(requests);
    for (WaitingMessage request : requests) {
      if (!isInGroup && !request.isOfCopy() && request.type != 'H') {
        beginGroup(requests, state, patienceNanos);
        isInGroup = true;
      }
      outbound.handOverPortal(request, state);
      if (request.type == 'Q' || request.type == 'B' || request.type == 'F') {

        hasFallenBack &= CatchUp.mayDelay(outbound.textOf(request));
        reckoning.writes.add(request, client.namespace);
        transaction.onRun(outbound.textOf(request), state.settings);
        Note presume =
            hasTemporaries ? null : reckoning.presumptions.onRun(outbound.textOf(request));
        if (presume != null) {
          outbound.note(presume);
        }
      }
      if (Awaited.endsGroup(request.type) && transaction.wantsNews()) {
        outbound.note(new Note.AskSoFar());
      }
      recorder.send(request, () -> outbound.send(request, why, state));
      if (Awaited.endsGroup(request.type)) {
        isInGroup = false;
        client.namespace.endGroup();
      }
    }
    pipe.write(outbound.take());
  }

  private void beginGroup(List<WaitingMessage> requests, State state, long patienceNanos) {
    PinnedRead reads = state.pinnedReads;
    SnapshotCheck needed =
        reads == null ? null : new SnapshotCheck(client, state.pinnedTs, reads, patienceNanos);
    outbound.beginGroup(requests, state);
    if (needed != null) {
      check = needed;
      outbound.check(needed);
    }
  }

  /** Whether the site may answer the end of PostgreSQL's transaction, and then have it ended. */
  public boolean mayEndUnseen() {
    return hold == Hold.TRANSACTION && transaction.endsUnnoticed();
  }

  public void endUnseen(boolean commits) {
    Objects.requireNonNull(pipe)
        .write(FramedMessage.query(commits ? "COMMIT" : "ROLLBACK").bytes());
    hold = hold.after(Hold.Event.ENDED_IN_SITE);
    settingsAtEnd = client.state.settings.changed;
    outbound.expectsTransaction = false;
    transaction.onNews(null);
    reckoning.clear();
  }

  private void takeOfEnd(FramedMessage reply) {
    if (reply.type() == 'Z') {
      hold = hold.after(Hold.Event.READY_OUTSIDE);
      recorder.keep();
      if (!isBusy()) {
        close();
      }
    }
  }

  /** A transaction that has fallen back has done nothing but read so far. */
  private Note.Need needOf(List<WaitingMessage> requests, boolean isFallback) {
    List<Traits> all =
        requests.stream().map(outbound::textOf).filter(Objects::nonNull).map(Text::traits).toList();
    if (isFallback && all.stream().noneMatch(traits -> traits.writes)) {
      return Note.Need.FALLBACK;
    }
    return client.state.status == 'I' && all.stream().allMatch(traits -> traits.onlyReads)
        ? Note.Need.READ
        : Note.Need.WRITE;
  }

  public void cancel() {
    if (pipe != null && !awaited.isEmpty()) {
      wasCancelled = true;
      pipe.interrupt();
    }
  }

  /**
   * Closes it for good. Only the end of a transaction brings the token with which its answers can
   * be kept, and a client that connects for each page is gone before that.
   */
  public void leave() {
    isLeft = true;
    if (holdsNothing() && !isBusy() && recorder.hasAnswers()) {
      takeLastReplies();
    } else {
      close();
    }
  }

  private void takeLastReplies() {
    for (FramedMessage reply; pipe != null && (reply = replies.next()) != null; ) {
      if (reply.type() != Note.TYPE) {
        takeOfEnd(reply);
      } else if (Note.read(reply) instanceof Note.Settled settled) {
        record(settled);
      } else {
        close();
      }
    }
    if (failedOpen != null) {
      close();
    }
  }

  private void record(Note.Settled settled) {
    recorder.onSettled(settled.token(), settled.doings().isRepeatable());
  }

  /** Rolls back whatever is open, and frees whatever is held. */
  private void close() {
    if (pipe != null) {
      pipe.close();
      client.admission.comeBack();
      pipe = null;
      replies = newSplitter();
      reportedBytes = 0;
      failedOpen = null;
      isInUpdate = false;
      hold = Hold.CLOSED;
      check = null;
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    wake();
  }

  @Override
  public void onRoom() {
    client.wake.run();
  }

  @Override
  public void onEnd(boolean wasOpen) {
    failedOpen = wasOpen;
    wake();
  }

  private void wake() {
    if (isLeft) {
      takeLastReplies();
    } else {
      client.wake.run();
    }
  }

  /** Passes on the next reply, if one has come. */
  public boolean receive(Output out) {
    Pipe current = pipe;
    if (current == null || reckoning.hasUnsentNotices()) {
      return false;
    }
    if (catchUp != null
        && hasFallenBack
        && !catchUp.isOver(
            client.routing.backend.sight(0, State.Staleness.DEFAULT.limitNanos()),
            client.routing.nowNanos())) {
      client.wakeSoon();
      return false;
    }
    catchUp = null;
    if (check != null) {
      switch (check.stage()) {
        case COMPARING -> {}
        case PASSED -> check = null;
        case AWAITING_LOG -> {
          return false;
        }
        case FAILED -> {
          client.routing.snapshotLostNanos = client.routing.nowNanos() | 1;
          failUnanswered(check.failure(), out);
          return true;
        }
      }
    }
    FramedMessage reply = replies.next();
    if (replies.consumedBytes() - reportedBytes >= REPORT_BYTES) {
      reportedBytes = replies.consumedBytes();
      current.consumed(reportedBytes);
    }
    if (reply == null && failedOpen == null) {
      return false;
    }
    if (reply == null) {
      onFailure(Boolean.TRUE.equals(failedOpen), out);
    } else if (reply.type() == Note.TYPE) {
      heed(Note.read(reply), out);
    } else if (hold == Hold.ENDING) {
      takeOfEnd(reply);
    } else if (check != null && reply.type() != 'A') {
      check.take(reply);
    } else if (!reply.isFirst()) {
      forward(reply, out);
    } else {
      take(reply, out);
    }
    return true;
  }

  private void forward(FramedMessage reply, Output out) {
    isInMessage = !reply.isLast();
    out.raw(reply.bytes());
  }

  private void take(FramedMessage reply, Output out) {
    reckoning.cover(reply, out);
    Awaited.Request<Outbound.Sent> request = awaited.onReply(reply.type());
    Outbound.Sent sent = request == null ? null : request.remark();
    if (sent != null && sent.isOurs() && sent.described() != null && reply.type() == 'D') {
      sent.described().literals = LiteralSettings.shownIn(reply);
      return;
    }
    if (sent != null && isUnseen(sent, reply)) {
      return;
    }
    if (sent != null && sent.described() != null) {
      sent.described().remember(reply);
    }
    if (sent != null && sent.text() != null) {
      outbound.movedCursors.onReply(sent.subject(), reply);
      reckoning.onReply(sent.text(), reply, out);
    }
    if (request != null
        && request.remark().onAnswer() != null
        && (request.type() == 'Q' ? "Z" : "CIsE").indexOf(reply.type()) >= 0) {
      request.remark().onAnswer().run();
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
        if (reply.isFatal()) {
          client.reporter.reportLabels(client.state, out);
          onFatal(reply, request);
          return;
        }
        reckoning.onError();

        groupHasFailed = true;
      }
      default -> {}
    }
    forward(
        sent != null && reply.type() == 'T'
            ? outbound.movedCursors.restore(reply, sent.subject())
            : reply,
        out);
  }

  /** Whether it answers an update of {@link OwnSettings}, which has not failed. */
  private boolean isUnseen(Outbound.Sent sent, FramedMessage reply) {
    boolean mayUpdate = sent.text() != null && sent.text().traits().showsOurs;
    if (mayUpdate && OwnSettings.beginsUpdate(reply)) {
      isInUpdate = true;
      return true;
    }
    boolean isUnseen = (sent.isOurs() || isInUpdate) && "123C".indexOf(reply.type()) >= 0;
    isInUpdate &= "CE".indexOf(reply.type()) < 0;
    return isUnseen;
  }

  private void heed(Note note, Output out) {
    switch (note) {
      case Note.Settled settled when hold == Hold.ENDING -> record(settled);
      case Note.SoFar soFar -> {
        client.state.raiseToken(soFar.token());
        news = soFar;
      }
      case Note.Settled settled -> settle(settled, out);
      case Note.Covered covered -> reckoning.onCovered(covered.token());
      case Note.Seen seen -> client.state.raiseToken(seen.token());
      case Note.Objection objection -> {
        reckoning.presumptions.onObjection(objection.sql());
        Objects.requireNonNull(pipe).write(new Note.Heard().message().bytes());
      }
      case Note.SyncIgnored _ -> {
        awaited.forgetFirstSync();
        isInGroup |= !owesReady();
      }
      case Note.Refused refused when refused.reason().state().startsWith("28") ->
          // Only by logging in again can the client give home a password that works.
          client.end(FramedMessage.error("FATAL", refused.reason()));
      case Note.Refused refused -> failUnanswered(refused.reason(), out);
      case Note.Lost _ -> onFailure(true, out);
      default -> throw ByteReader.malformed();
    }
  }

  private void settle(Note.Settled settled, Output out) {
    hold = hold.after(settled.isPinned() ? Hold.Event.PINNED : Hold.Event.UNPINNED);
    hasTemporaries = settled.hasTemporaries();
    owesToken &= settled.token() == 0;
    hasFallenBack &= !settled.doings().mayHaveWritten();
    catchUp = hasFallenBack ? new CatchUp(settled.token(), sentNanos) : null;
    record(settled);
    // The last CommandComplete has yet to come.
    Awaited.Request<Outbound.Sent> last = awaited.first();
    if (last != null && last.remark().text() != null) {
      reckoning.noteRun(last.remark().text());
    }
    reckoning.settle(settled, out);
  }

  private void onReady(char status, Output out) {
    State state = client.state;
    state.status = status;
    state.cursors = Map.of();
    if (status == 'E') {
      transaction.onFailed();
    }
    state.portals = status == 'T' ? state.portals : null;
    hold = hold.after(status == 'I' ? Hold.Event.READY_OUTSIDE : Hold.Event.READY_INSIDE);
    groupHasFailed = false;
    wasCancelled = false;
    if (status == 'I') {
      reckoning.endTransaction();
    }
    transaction.onNews(status == 'T' && !isBusy() ? news : null);
    news = null;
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
  private void onFatal(FramedMessage error, Awaited.@Nullable Request<Outbound.Sent> request) {
    Text text = request == null ? null : request.remark().text();
    boolean mayHaveCommitted =
        request != null
            && (request.remark().mayCommit() || outbound.mayRunAlone)
            && (!reckoning.isHarmless() || mayDoHarm(text));
    client.end(
        mayHaveCommitted ? FramedMessage.error("FATAL", Loss.inDoubt(error.field('M'))) : error);
  }

  /** Whether anything that is under way may commit a change. */
  public boolean mayCommit() {
    return stake() == Loss.Stake.COMMIT;
  }

  private boolean mayDoHarm(@Nullable Text text) {
    return text != null && !reckoning.presumptions.isHarmless(text);
  }

  private Loss.Stake stake() {
    boolean hasWritten = !reckoning.isHarmless();
    boolean holdsWrites = hasWritten;
    for (Outbound.Sent sent : awaited.remarks()) {
      Text text = sent.text();
      boolean writes = mayDoHarm(text);
      hasWritten |= writes;
      holdsWrites = writes || (holdsWrites && !sent.onlyRollsBack());
      // An error may have had PostgreSQL skip the rollback, and a savepoint have mended that.
      if ((sent.mayCommit() || outbound.mayRunAlone)
          && (holdsWrites || (hasWritten && sent.commits()))) {
        return Loss.Stake.COMMIT;
      }
    }
    if (holdsWrites && isInGroup) {
      return Loss.Stake.COMMIT;
    }
    return hasWritten ? Loss.Stake.WRITES : Loss.Stake.READS;
  }

  private void onFailure(boolean wasOpen, Output out) {
    Loss loss = Loss.of(wasOpen, hold, stake());
    owesToken |= wasOpen;
    if (isInMessage) {
      client.end(null);
    } else if (loss.endsSession()) {
      client.reporter.reportLabels(client.state, out);
      client.end(FramedMessage.error("FATAL", loss.error()));
    } else {
      failUnanswered(
          wasCancelled && !wasOpen ? Reasons.cancelled("user request") : loss.error(), out);
    }
  }

  /** Answers as PostgreSQL would if each group failed at its next message. */
  private void failUnanswered(SqlException error, Output out) {
    State state = client.state;
    close();
    forgetConnection();
    client.onGivingUp();
    recorder.drop();
    for (Awaited.Request<Outbound.Sent> first; (first = awaited.first()) != null; ) {
      if (!groupHasFailed) {
        groupHasFailed = true;
        out.error(error);
      }
      awaited.onReply(first.endsGroup() ? 'Z' : 'E');
      if (first.endsGroup()) {
        settleChanges(first, false);
        groupHasFailed = false;
        leaveFailed(first.remark().leavesOpen());
        client.reporter.ready(state, out);
      }
    }
    if (isInGroup) {
      if (!groupHasFailed) {
        out.error(error);
      }
      leaveFailed(outbound.expectsTransaction);
      state.skipsToSync = true;
    }
    awaited.clear();
    isInGroup = false;
    groupHasFailed = false;
    wasCancelled = false;
    news = null;
    reckoning.clear();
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
