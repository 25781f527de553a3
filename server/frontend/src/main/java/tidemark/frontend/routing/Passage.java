package tidemark.frontend.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.gateway.Committed;
import tidemark.frontend.gateway.Pipe;
import tidemark.frontend.session.Setting;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Doings;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;

/**
 * A session's way through to PostgreSQL. It has a pipe only while something is unanswered, or
 * PostgreSQL holds something of the session's, so an idle session costs home nothing and outlives
 * any home node.
 */
final class Passage implements Pipe.Listener {
  private static final int MAX_WHOLE_BYTES = 256 << 20;
  private static final int REPORT_BYTES = 128 << 10;

  /** Nearer than this, PostgreSQL answers sooner than the log brings a token. */
  private static final long FAR_NANOS = 5 * Scheduler.MILLIS;

  private final Router router;
  private final Awaited<Outbound.Sent> awaited =
      new Awaited<>(failed -> settleChanges(failed, false));
  private final Outbound outbound;
  private final Recorder recorder;
  private final SentWrites writes = new SentWrites();
  final Descriptions descriptions;
  final RemoteTransaction transaction = new RemoteTransaction();
  private Splitter replies = newSplitter();
  private @Nullable Pipe pipe;

  /** Names the session to the pool, which keeps its last connection for it while it can. */
  private long session;

  private long reportedBytes;
  private long sentNanos;

  /** What has come for the next ReadyForQuery. */
  private Note.@Nullable SoFar news;

  /** What has to pass before any more replies are the client's. */
  private @Nullable SnapshotCheck check;

  /** Whether the next replies are to the end of a transaction that the site has answered. */
  private boolean isEnding;

  /** The token for the commit that the next reply tells of; 0 if it tells of none. */
  private long coveredToken;

  /** Set once the pipe has failed: whether anything had left by then. */
  private @Nullable Boolean failedOpen;

  private boolean isInGroup;
  private boolean isInTransaction;
  private boolean isPinned;
  private boolean hasTemporaries;
  private boolean owesToken;
  private boolean isInMessage;
  private boolean wasCancelled;
  private boolean isInUpdate;

  // Of what has come since PostgreSQL was last outside a transaction. A query that calls a
  // routine may have written, but is labelled as a read.
  private boolean hasWritten;
  private boolean hasChanged;
  private boolean hasFailed;
  private boolean groupHasFailed;

  Passage(Router router) {
    this.router = router;
    outbound = new Outbound(router.routing, router.namespace, router.reporter, awaited);
    recorder = new Recorder(router.routing, router.namespace);
    descriptions = new Descriptions(router.routing);
    session = router.routing.random.nextLong();
  }

  private static Splitter newSplitter() {
    return new Splitter("DdV", MAX_WHOLE_BYTES);
  }

  private void settleChanges(Awaited.Request<Outbound.Sent> request, boolean succeeded) {
    request.remark().changes().forEach(change -> router.namespace.settle(change, succeeded));
  }

  boolean isOpen() {
    return pipe != null;
  }

  /** Whether PostgreSQL has yet to answer, or to be sent the end of a group. */
  boolean isBusy() {
    return isInGroup || !awaited.isEmpty();
  }

  boolean isInGroup() {
    return isInGroup;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  boolean expectsTransaction() {
    return outbound.expectsTransaction;
  }

  boolean hasTemporaries() {
    return hasTemporaries;
  }

  /** Whether the client may have seen or done something that its token does not cover. */
  boolean owesToken() {
    return owesToken;
  }

  boolean isInMessage() {
    return isInMessage;
  }

  boolean isFull() {
    return pipe != null && pipe.isFull();
  }

  long heldBytes() {
    return (router.state.pinnedReads == null ? 0 : router.state.pinnedReads.bytes())
        + recorder.heldBytes()
        + replies.queuedBytes()
        + (pipe == null ? 0 : pipe.backlogBytes());
  }

  @Nullable Text textOf(WaitingMessage request) {
    return outbound.textOf(request);
  }

  boolean isInDoubt(List<WaitingMessage> group) {
    return outbound.isInDoubt(group);
  }

  /** Has the pool treat the session as a new one. */
  void forgetConnection() {
    session = router.routing.random.nextLong();
    router.namespace.takeClosed();
  }

  /**
   * Sends a group, or the next part of one.
   *
   * @param why it is not answered in the site
   */
  void send(List<WaitingMessage> requests, Departure why, boolean isFallback, long patienceNanos) {
    State state = router.state;
    if (!isBusy() && !isInTransaction) {
      writes.clear();
      recorder.begin(state, !isFallback && !hasTemporaries);
      descriptions.begin(state, hasTemporaries);
      transaction.begin(state, router.routing.leastTripNanos > FAR_NANOS && !hasTemporaries);
    }
    sentNanos = isBusy() ? sentNanos : System.nanoTime();
    transaction.onNews(null);
    state.portals = null;
    descriptions.onSend(requests, !isBusy());
    if (pipe == null) {
      Note.Need need = needOf(requests, isFallback || why.awaitsCopy());
      pipe =
          router.routing.gateway.open(
              router.routing.loop, patienceNanos, router.admission, need, this);
      outbound.note(
          new Note.Open(
              router.admission.login(),
              session,
              state.settings.profile.defaults(),
              state.settingsOutside().changed,
              need,
              state.token));
      outbound.handOver(state.cursors);
    }
    for (WaitingMessage request : requests) {
      if (!isInGroup && !request.isOfCopy() && request.type != 'H') {
        beginGroup(requests, state);
        isInGroup = true;
      }
      if (request.type == 'Q' || request.type == 'B' || request.type == 'F') {
        descriptions.onRun(outbound.textOf(request));
        writes.add(request, router.namespace);
        transaction.onRun(outbound.textOf(request), state.settings);
      }
      if (Awaited.endsGroup(request.type) && transaction.wantsNews()) {
        outbound.note(new Note.AskSoFar());
      }
      recorder.send(request, () -> outbound.send(request, why, state));
      if (Awaited.endsGroup(request.type)) {
        isInGroup = false;
        router.namespace.endGroup();
      }
    }
    pipe.write(outbound.take());
  }

  private void beginGroup(List<WaitingMessage> requests, State state) {
    PinnedRead reads = state.pinnedReads;
    SnapshotCheck needed = reads == null ? null : new SnapshotCheck(router, state.pinnedTs, reads);
    outbound.beginGroup(requests, state);
    if (needed != null) {
      check = needed;
      outbound.check(needed);
    }
  }

  /** Whether the site may answer the end of PostgreSQL's transaction, and then have it ended. */
  boolean mayEndUnseen() {
    return !isPinned && !isEnding && transaction.endsUnnoticed();
  }

  void endUnseen(boolean commits) {
    Objects.requireNonNull(pipe)
        .write(FramedMessage.query(commits ? "COMMIT" : "ROLLBACK").bytes());
    isEnding = true;
    isInTransaction = false;
    outbound.expectsTransaction = false;
    transaction.onNews(null);
    forgetOutcome();
  }

  private void takeOfEnd(FramedMessage reply) {
    if (reply.type() == 'Z') {
      isEnding = false;
      recorder.keep();
      if (!isBusy()) {
        close();
      }
    }
  }

  private void forgetOutcome() {
    hasFailed = false;
    hasWritten = false;
    hasChanged = false;
  }

  /** A transaction that has fallen back has done nothing but read so far. */
  private Note.Need needOf(List<WaitingMessage> requests, boolean isFallback) {
    List<Traits> all =
        requests.stream().map(outbound::textOf).filter(Objects::nonNull).map(Text::traits).toList();
    if (isFallback && all.stream().noneMatch(traits -> traits.writes)) {
      return Note.Need.FALLBACK;
    }
    return router.state.status == 'I' && all.stream().allMatch(traits -> traits.onlyReads)
        ? Note.Need.READ
        : Note.Need.WRITE;
  }

  void cancel() {
    if (pipe != null && !awaited.isEmpty()) {
      wasCancelled = true;
      pipe.interrupt();
    }
  }

  /** Rolls back whatever is open, and frees whatever is held. */
  void close() {
    if (pipe != null) {
      pipe.close();
      router.admission.stopFallingBack();
      pipe = null;
      replies = newSplitter();
      reportedBytes = 0;
      failedOpen = null;
      isInUpdate = false;
      isEnding = false;
      check = null;
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    router.wake.run();
  }

  @Override
  public void onRoom() {
    router.wake.run();
  }

  @Override
  public void onEnd(boolean wasOpen) {
    failedOpen = wasOpen;
    router.wake.run();
  }

  /** Passes on the next reply, if one has come. */
  boolean receive(Output out) {
    Pipe current = pipe;
    if (current == null) {
      return false;
    }
    if (check != null) {
      switch (check.stage()) {
        case COMPARING -> {}
        case PASSED -> check = null;
        case AWAITING_LOG -> {
          return false;
        }
        case FAILED -> {
          router.routing.snapshotLostNanos = System.nanoTime() | 1;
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
    } else if (isEnding) {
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
    if (coveredToken != 0) {
      cover(reply, out);
    }
    Awaited.Request<Outbound.Sent> request = awaited.onReply(reply.type());
    Outbound.Sent sent = request == null ? null : request.remark();
    if (sent != null && isUnseen(sent, reply)) {
      return;
    }
    if (sent != null && sent.described() != null) {
      remember(sent.described(), reply);
    }
    if (sent != null && sent.traits() != null) {
      label(sent.traits(), sent.mayDoHarm(), reply, out);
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
        router.reporter.pass(reply, router.initial.settings, out);
        return;
      }
      case 'A' -> {
        router.reporter.notify(reply, router.state, out);
        return;
      }
      case 'E' -> {
        if (reply.isFatal()) {
          onFatal(reply, request);
          return;
        }
        hasFailed = true;
        groupHasFailed = true;
      }
      default -> {}
    }
    forward(reply, out);
  }

  private void cover(FramedMessage reply, Output out) {
    State state = router.state;
    boolean isNotification = reply.type() == 'A';
    state.raiseToken(coveredToken);
    if (!isNotification && hasChanged) {
      state.snapshot = coveredToken;
    }
    // Nothing says yet what the transaction wrote.
    share(coveredToken, Doings.ANYTHING);
    coveredToken = 0;
    // While it waits for a notification, JDBC fails on a ParameterStatus.
    if (!isNotification) {
      router.reporter.reportLabels(state, out);
    }
  }

  private void share(long token, Doings doings) {
    if (router.state.sharesToken && token != 0 && doings.mayHaveWritten()) {
      Committed write = writes.committed(token, doings, router.routing.targets());
      router.admission.sharedToken().share(write, System.nanoTime());
    }
  }

  /** Whether it answers an update of {@link OwnSettings}, which has not failed. */
  private boolean isUnseen(Outbound.Sent sent, FramedMessage reply) {
    boolean mayUpdate = sent.traits() != null && sent.traits().showsOurs;
    if (mayUpdate && OwnSettings.beginsUpdate(reply)) {
      isInUpdate = true;
      return true;
    }
    boolean isUnseen = (sent.isOurs() || isInUpdate) && "123C".indexOf(reply.type()) >= 0;
    isInUpdate &= "CE".indexOf(reply.type()) < 0;
    return isUnseen;
  }

  static void remember(RoutedStatement statement, FramedMessage reply) {
    if (reply.type() == 't') {
      ByteBuffer body = reply.body();
      Integer[] types = new Integer[Short.toUnsignedInt(body.getShort())];
      Arrays.setAll(types, _ -> body.getInt());
      statement.toldTypes = List.of(types);
      statement.verdict = null;
    } else if (reply.type() == 'T' && statement.resultType == 0 && statement.text.traits().isData) {
      statement.resultType = reply.resultType();
      statement.verdict = null;
    }
  }

  /** A read's labels come before its first row. */
  private void label(Traits traits, boolean mayDoHarm, FramedMessage reply, Output out) {
    State state = router.state;
    String tag = reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
    if (traits.reads && !traits.writes && isOfRows(traits, reply, tag)) {
      state.snapshot = State.NO_SNAPSHOT;
      state.source = State.POSTGRES;
      router.reporter.reportLabels(state, out);
    }
    // A write whose rows are fetched in parts has run before it has a tag.
    boolean hasRun = !tag.isEmpty() || reply.type() == 's';
    hasWritten |= hasRun && mayDoHarm;
    hasChanged |= hasRun && traits.writes;
    if (tag.startsWith("SELECT") && (traits.reads || !traits.showsOurs)) {
      state.source = State.POSTGRES;
    } else if (tag.equals("ROLLBACK") || tag.equals("COMMIT")) {
      hasFailed = tag.equals("ROLLBACK");
    } else if (tag.equals("DISCARD ALL")) {
      state.token = 0;
      state.sharesToken = router.initial.sharesToken;
      state.setStaleness(router.initial.staleness, false);
    }
  }

  private boolean isOfRows(Traits traits, FramedMessage reply, String tag) {
    // Among other statements, a read must not replace the label of an earlier write's commit.
    return (traits.onlyReads || !hasChanged)
        && (reply.type() == 'T' || reply.type() == 'D' || tag.startsWith("SELECT"));
  }

  private void heed(Note note, Output out) {
    switch (note) {
      case Note.Settled settled when isEnding ->
          recorder.onSettled(settled.token(), settled.doings().isRepeatable());
      case Note.SoFar soFar -> {
        router.state.raiseToken(soFar.token());
        news = soFar;
      }
      case Note.Settled settled -> settle(settled, out);
      case Note.Covered covered -> coveredToken = covered.token();
      case Note.SyncIgnored _ -> {
        awaited.forgetFirstSync();
        isInGroup |= !awaited.anyMatch(Awaited.Request::endsGroup);
      }
      case Note.Refused refused -> failUnanswered(refused.reason(), out);
      case Note.Lost _ -> onFailure(true, out);
      default -> throw ByteReader.malformed();
    }
  }

  private void settle(Note.Settled settled, Output out) {
    State state = router.state;
    isPinned = settled.isPinned() || !state.settings.profile.isMirrored();
    hasTemporaries = settled.hasTemporaries();
    state.raiseToken(settled.token());
    owesToken &= settled.token() == 0;
    recorder.onSettled(settled.token(), settled.doings().isRepeatable());
    // The last CommandComplete has yet to come.
    Awaited.Request<Outbound.Sent> last = awaited.first();
    hasChanged |= last != null && writes(last);
    share(settled.token(), settled.doings());
    if (hasChanged && !hasFailed && settled.token() != 0) {
      state.snapshot = settled.token();
    }
    if (settled.settings() != null) {
      adopt(settled.settings(), state);
    }
    router.reporter.reportLabels(state, out);
  }

  private void adopt(Map<String, String> found, State state) {
    Map<String, String> changed = new HashMap<>(router.initial.settings.changed);
    // A reset undoes what a login trigger has set, but not the name that the client has given.
    changed.keySet().retainAll(List.of("application_name"));
    changed.putAll(found);
    String staleness = changed.get(Setting.MAX_STALENESS.sqlName());
    changed.keySet().removeIf(SessionStatements::isOwn);
    if (!changed.equals(state.settings.changed)) {
      state.settings = new PostgresSettings(state.settings.profile, Map.copyOf(changed));
    }
    if (staleness != null) {
      state.setStaleness(stalenessOf(staleness), false);
    }
  }

  /** PostgreSQL takes any value, so one that is no good gets the strictest meaning. */
  private State.Staleness stalenessOf(String value) {
    try {
      return value.isEmpty() ? router.initial.staleness : State.Staleness.of(value);
    } catch (SqlException _) {
      return State.Staleness.of("0");
    }
  }

  private void onReady(char status, Output out) {
    State state = router.state;
    state.status = status;
    state.cursors = Map.of();
    isInTransaction = status != 'I';
    groupHasFailed = false;
    wasCancelled = false;
    if (!isInTransaction) {
      state.endTransaction(!hasFailed);
      forgetOutcome();
    }
    transaction.onNews(status == 'T' && !isBusy() ? news : null);
    news = null;
    router.reporter.ready(state, out);
    if (!isBusy()) {
      outbound.expectsTransaction = isInTransaction;
      outbound.onAnswered();
      Routing routing = router.routing;
      routing.leastTripNanos = Math.min(routing.leastTripNanos, System.nanoTime() - sentNanos);
      router.timeouts.onPostgresReady();
      if (!isInTransaction && !isPinned) {
        close();
      }
    }
  }

  /** PostgreSQL may be stopped between a commit and its answer, which only 08007 allows for. */
  private void onFatal(FramedMessage error, Awaited.@Nullable Request<Outbound.Sent> request) {
    boolean mayHaveCommitted =
        request != null
            && mayCommit(request)
            && (hasChanged || writes(request) || (request.type() == 'S' && hasWritten));
    router.end(mayHaveCommitted ? FramedMessage.error("FATAL", unknown(error.field('M'))) : error);
  }

  /** Whether all that is under way only reads. */
  boolean isHarmless() {
    return !hasWritten && !awaited.anyMatch(request -> request.remark().mayDoHarm());
  }

  private void onFailure(boolean wasOpen, Output out) {
    boolean isHarmless = isHarmless();
    if (!wasOpen) {
      String state = isHarmless ? SqlState.READ_REFUSED : SqlState.OVERLOADED;
      failUnanswered(
          wasCancelled
              ? Router.cancelled("user request")
              : new SqlException(state, "the statement was not run: home does not answer"),
          out);
      return;
    }
    String cause = "the connection to PostgreSQL was lost";
    owesToken = true;
    if (isInMessage) {
      router.end(null);
    } else if (isInTransaction || isPinned) {
      SqlException error =
          !isHarmless && (isInGroup || awaited.anyMatch(Passage::mayCommit))
              ? unknown(cause)
              : new SqlException("08006", cause);
      router.end(FramedMessage.error("FATAL", error));
    } else {
      failUnanswered(
          isHarmless ? new SqlException(SqlState.READ_REFUSED, cause) : unknown(cause), out);
    }
  }

  private static boolean writes(Awaited.Request<Outbound.Sent> request) {
    Traits traits = request.remark().traits();
    return traits != null && traits.writes;
  }

  private static boolean mayCommit(Awaited.Request<Outbound.Sent> request) {
    Traits traits = request.remark().traits();
    return !request.remark().leavesOpen() || (traits != null && traits.commits);
  }

  private static SqlException unknown(String cause) {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN, "the transaction may have committed: " + cause);
  }

  /** Answers as PostgreSQL would if each group failed at its next message. */
  private void failUnanswered(SqlException error, Output out) {
    State state = router.state;
    close();
    forgetConnection();
    router.onGivingUp();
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
        router.reporter.ready(state, out);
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
    forgetOutcome();
    outbound.expectsTransaction = false;
  }

  /** What the client takes for a transaction must not go on without one. */
  private void leaveFailed(boolean isOpen) {
    if (isOpen) {
      router.state.fail(false);
    } else {
      router.state.endTransaction(false);
    }
  }
}
