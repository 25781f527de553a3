package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.InterimReview;
import tidemark.gateway.verdict.Review;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.SavedRows;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.session.Restoration;
import tidemark.pgclient.session.SessionState;

/**
 * A session's messages on one connection. PostgreSQL is given one group at a time, up to a Sync or
 * a Query. Only its answer shows whether a transaction has ended, and so whether a query of ours
 * may follow without the session noticing. That wait is a round trip inside the home site.
 *
 * <p>A write goes through four states: it runs, the {@link Probe} asks what it has changed, its
 * commit is held until all has been answered and {@link CommitChecks} is content, and then it
 * commits. An extended query has its commit as a message of its own already, and a {@link
 * HeldQuery} gives a simple one the same.
 *
 * <p>Its other state is that of the {@link Group} at hand, of its {@link InternalTasks}, of a
 * {@link TimeoutOverride}, of the {@link Transaction} and of a {@link Copy}. Each of those gives
 * its moves.
 */
final class Exchange implements ServerConnection.Listener, Preparations.Line {
  /** That there is no row is as much of a finding as a row. */
  private static final Set<String> FINDS_NONE = Set.of("SELECT 0", "FETCH 0", "COPY 0");

  /** A count tells of rows, and a lock that its last holder has finished. */
  private static final Pattern TELLS_OF_OTHERS =
      Pattern.compile("INSERT|UPDATE|DELETE|MERGE|COPY|MOVE|LOCK|TRUNCATE");

  /** Only a few notices of these levels follow a Query's last completion, such as its duration. */
  private static final Set<String> OF_LOG = Set.of("LOG", "DEBUG");

  /**
   * The client has heard from its own statement that names are shortened, or that no block is open.
   */
  private static final Set<String> TOLD_ALREADY = Set.of("42622", "25P01");

  private static final int MAX_HELD = 16;

  private static final Note LOST_STATE =
      new Note.Ended(
          "the statement may read state that was lost with this session's connection to"
              + " PostgreSQL, where a migration had changed code as it ran: connect again");

  /** It moves down this list. The end of a group or of the data, or an error, starts it again. */
  private enum Copy {
    NONE,
    /** The next Execute is of one. */
    FORESEEN,
    TAKING_DATA
  }

  /** The session's side. */
  interface Owner {
    void tell(FramedMessage message);

    /** The next messages tell of rows, though they may show none. */
    void expectRows();

    /** Offers whatever is waiting, and sends what has been told. */
    void proceed();

    /** The session is outside a transaction, with nothing under way. */
    void onSettled(boolean usedSequences);

    void lose();

    /** The first few messages that have come and have yet to be taken. */
    List<FramedMessage> ahead();
  }

  /**
   * @param onAnswer null if the client sent it; otherwise it takes the answer in the client's place
   * @param onDone run if a Parse or a Close succeeds
   * @param takes sees each reply first, and gives whether the client is not to get it
   * @param holdsTag whether its completion waits for whatever the client sends next
   */
  private record Sent(
      @Nullable Consumer<FramedMessage> onAnswer,
      Runnable onDone,
      Predicate<FramedMessage> takes,
      boolean holdsTag) {
    static final Sent CLIENTS = new Sent(null, () -> {});
    static final Sent HELD = new Sent(null, () -> {}, _ -> false, true);

    Sent(@Nullable Consumer<FramedMessage> onAnswer, Runnable onDone) {
      this(onAnswer, onDone, _ -> false, false);
    }
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final SessionState state;
  private final String site;
  final Owner owner;
  private final Preparations preparations;
  private final Clearances clearances;
  final PredictedStatus predicted = new PredictedStatus();
  private final Cancel cancel;
  private final ReplyWatchdog watchdog;
  private final Awaited<Sent> awaited = new Awaited<>(_ -> {});

  /** Whether nothing more is sent until all has been answered. */
  private boolean drains;

  /** Whether a Flush of the client's has followed all the requests. */
  private boolean isFlushed;

  final InternalTasks tasks = new InternalTasks();
  private final TimeoutOverride timeoutOverride;
  final CommitChecks checks;
  final Probe probe;
  final CommitId commitId;
  private final CommitPath commitPath;
  Transaction transaction;
  Group group = new Group();
  private Copy copy = Copy.NONE;

  /** The group's Query or FunctionCall, unless that has gone to PostgreSQL as it is. */
  private @Nullable HeldQuery heldQuery;

  /** As of the last ReadyForQuery. */
  private char status = 'I';

  /** Whether the rest of a long message is skipped, as its start was. */
  private boolean dropsPieces;

  /** Whether the last error answered a message that the client does not know of. */
  private boolean failedUnasked;

  /** The last CommandComplete of a group and what follows, which its token is to precede. */
  private final List<FramedMessage> held = new ArrayList<>();

  Exchange(
      Pool pool,
      ServerConnection connection,
      SessionState state,
      String site,
      Owner owner,
      TimeoutOverride timeoutOverride) {
    this.timeoutOverride = timeoutOverride;
    this.pool = pool;
    this.connection = connection;
    this.state = state;
    this.site = site;
    this.owner = owner;
    preparations = new Preparations(pool, connection, state, this);
    clearances = new Clearances(connection, this, state.applicationName);
    cancel = new Cancel(pool.scheduler, this::requestCancel);
    watchdog = new ReplyWatchdog(pool.scheduler, pool.stopped.watch(connection));
    transaction = new Transaction(pool, connection, state);
    checks = new CommitChecks(pool, connection, this, clearances);
    probe = new Probe(pool, connection, site, this);
    commitId = new CommitId(pool, connection, this);
    commitPath = new CommitPath(connection, this);
    connection.handOver(this);
  }

  static boolean isCopyData(FramedMessage message) {
    return message.type() == 'd' || message.type() == 'c' || message.type() == 'f';
  }

  boolean isBusy() {
    return !awaited.isEmpty() || !tasks.isEmpty() || probe.isUnderWay() || heldQuery != null;
  }

  boolean isRunning() {
    return !awaited.isEmpty();
  }

  /** Call it only between the session's messages, since PostgreSQL waits for the rest of one. */
  void watchProcess() {
    boolean isOverdue = (isOwedAnswer() || tasks.has(InternalTasks.Kind.LOOK)) && watchdog.tick();
    if (isOverdue
        && ((isOwedAnswer() && watchdog.findsItStopped(status != 'I'))
            || (holdsCommit() && watchdog.findsServerMute()))) {
      owner.lose();
    }
  }

  /** Whether rows may stay locked for want of a commit that the client has no part in. */
  private boolean holdsCommit() {
    return (heldQuery != null || (status == 'I' && group.portals() == Group.Portals.CLIENTS))
        && transaction.mayHaveWritten();
  }

  /** Whether PostgreSQL has all that it needs to answer. */
  private boolean isOwedAnswer() {
    return (((drains || isFlushed) && isRunning()) || connection.isAsking())
        && copy != Copy.TAKING_DATA
        && !connection.holdsBytesBack();
  }

  /** Whether it has been given nothing since its last transaction. */
  boolean isIdle() {
    return transaction.isEmpty() && status == 'I' && !isBusy();
  }

  /** Whether PostgreSQL has answered a whole group, and home is finding out what came of it. */
  boolean isConcluding() {
    // The site's answer may wait behind the rows, and the end of the transaction waits for that.
    return group.hasEnded() && awaited.isEmpty() && !awaitsSite();
  }

  /** Whether it waits for a {@link Note.Heard} or a {@link Note.Recheck}, which overtake. */
  boolean awaitsSite() {
    return tasks.has(InternalTasks.Kind.OBJECTION) || tasks.has(InternalTasks.Kind.RECHECK);
  }

  /** Gives whether the note is the one that it waits for. */
  boolean takeOutOfTurn(Note note) {
    if (note instanceof Note.Heard && tasks.has(InternalTasks.Kind.OBJECTION)) {
      checks.onHeard();
    } else if (note instanceof Note.Recheck recheck && tasks.has(InternalTasks.Kind.RECHECK)) {
      probe.onRecheck(recheck);
    } else {
      return false;
    }
    return true;
  }

  /** Takes the next step of its own, and gives whether there was one. */
  boolean advance() {
    return awaited.isEmpty()
        && tasks.isEmpty()
        && (probe.advance() || (heldQuery != null && heldQuery.advance()));
  }

  /** Gives false if the message has to wait. */
  boolean offer(FramedMessage message) {
    if (!connection.channel.isWritable()) {
      return false;
    }
    if (!message.isFirst()) {
      if (!dropsPieces) {
        cancel.onSending();
        transaction.transcript().add(message);
        connection.send(message);
      }
      return true;
    }
    dropsPieces = false;
    if (copy == Copy.TAKING_DATA) {
      takeCopyData(message);
      return true;
    }
    if (drains
        || group.hasEnded()
        || !tasks.isEmpty()
        || probe.isUnderWay()
        || clearsFirst(message)) {
      return false;
    }
    cancel.onSending();
    if (cancel.stops(message)) {
      stumbleBefore(message);
    }
    if (message.type() != Note.TYPE || Note.read(message) instanceof Note.Prepare) {
      String change = timeoutOverride.takeChange();
      if (change != null) {
        clearances.runUnseen(change);
      }
    }
    switch (message.type()) {
      case Note.TYPE -> {
        return heed(Note.read(message));
      }
      case 'Q', 'F' -> {
        return offerQuery(message);
      }
      case 'H' -> {
        releaseCompletion();
        connection.send(message);
        isFlushed = true;
      }
      case 'd', 'c', 'f' -> {}
      default -> {
        return offerExtended(message);
      }
    }
    return true;
  }

  /** Whether a transaction of our own now goes before a message, which is then offered again. */
  private boolean clearsFirst(FramedMessage message) {
    String sql =
        transaction.progress != Transaction.Progress.NOTHING_RUN
                || !awaited.isEmpty()
                || awaited.skips()
            ? null
            : clearances.apartFrom(message);
    if (sql != null) {
      transaction.progress = Transaction.Progress.CLEARED;
      query(sql, _ -> {});
    }
    return sql != null;
  }

  private void takeCopyData(FramedMessage message) {
    if (message.type() == 'S') {
      owner.tell(new Note.SyncIgnored().message());
    } else if (message.type() == 'd') {
      connection.send(message);
    } else if (isCopyData(message)) {
      copy = Copy.NONE;
      connection.send(message);
      if (!group.hasEnded() || (heldQuery != null && heldQuery.isExtended())) {
        drain();
      }
    } else if (message.type() != 'H' && !isProve(message)) {
      throw ByteReader.malformed();
    }
  }

  /** One comes before a Sync, even in the middle of a COPY. */
  private static boolean isProve(FramedMessage message) {
    return message.type() == Note.TYPE && Note.read(message) instanceof Note.Prove;
  }

  private boolean offerQuery(FramedMessage message) {
    if (!awaited.isEmpty()) {
      // After an error PostgreSQL would ignore it.
      drain();
      return false;
    }
    if (awaited.skips()) {
      checks.presumed.dropNext();
      probe.drop();
      dropsPieces = true;
      if (failedUnasked) {
        endGroup(FramedMessage.SYNC);
      }
      return true;
    }
    boolean wantsHold = commitPath.wantsHold(message);
    Script script = wantsHold ? commitPath.scriptOf(message) : null;
    boolean mayTell =
        script != null
            && (message.type() == 'F' || transaction.transcript().mayTellProtocols(message));
    if (checks.objectsToLoneQuery(script, mayTell)) {
      return false;
    }
    if (!wantsHold) {
      probe.drop();
    } else if (script == null
        && (!probe.isReady(Probe.Approach.APART) || probe.holdsBackUnheld())) {
      return false;
    }
    checks.presumed.onRun();
    connection.statements.remove("");
    transaction.noteRun();
    transaction.transcript().add(message);
    if (endsForLostState()) {
      return false;
    }
    preparations.hideShared(transaction.transcript(), true);
    FramedMessage request =
        clearances.inQuery(
            pool.lastValues.answerInPlace(
                message, connection, state.session, transaction.transcript()::namedConsequences),
            predicted.isInBlock());
    if (script != null && !request.equals(message)) {
      script = Script.of(FramedMessage.string(request.body()));
    }
    if (script == null || !commitPath.mustHold(script)) {
      probe.drop();
      if (Script.onlyCommits(request)) {
        commitId.askBeforeLastQuery();
      }
      endGroup(request);
    } else {
      group.end();
      copy = Copy.NONE;
      heldQuery =
          new HeldQuery(
              connection, this, clearances, request, script, script.suitsExtendedQuery(mayTell));
    }
    return true;
  }

  /**
   * Whether only the end of the group follows the statement at hand, in a block of the client's.
   */
  boolean endsGroupInBlock() {
    if (heldQuery != null) {
      return heldQuery.endsInBlock();
    }
    FramedMessage next =
        owner.ahead().stream()
            .filter(it -> !(isProve(it) || noteIn(it) instanceof Note.AskSoFar))
            .findFirst()
            .orElse(null);
    return predicted.isInBlock() && next != null && next.type() == 'S';
  }

  static @Nullable Note noteIn(FramedMessage message) {
    return message.type() == Note.TYPE ? Note.read(message) : null;
  }

  /** Whether the message that was last added has to wait, or the session has ended for it. */
  private boolean endsForLostState() {
    if (awaited.skips() || !transaction.transcript().mayMissState(state)) {
      return false;
    }
    if (awaited.isEmpty()) {
      owner.tell(LOST_STATE.message());
      owner.lose();
    } else {
      drain();
    }
    return true;
  }

  private boolean offerExtended(FramedMessage message) {
    if (commitPath.holdsBack(message)) {
      return false;
    }
    if (message.type() == 'S') {
      if (!predicted.isInBlock()) {
        commitId.askBeforeCommit();
      }
      endGroup(message);
      return true;
    }
    transaction.transcript().add(message);
    if (message.type() == 'B') {
      if (endsForLostState()) {
        return false;
      }
      preparations.hideShared(transaction.transcript(), false);
    }
    group.onExtended();
    if (message.type() == 'B') {
      checks.presumed.onRun();
    }
    clearances.before(message);
    if (message.type() == 'E') {
      execute(message);
    } else {
      preparations.send(message);
    }
    if (message.type() == 'B') {
      predicted.onBind(message);
    }
    clearances.after(message);
    // Planning can call routines too.
    if (message.type() == 'B' || message.type() == 'E') {
      transaction.noteRun();
    }
    if (message.type() == 'E') {
      timeoutOverride.onExecute(connection.residue());
    }
    if (message.type() == 'E' && copy == Copy.FORESEEN) {
      copy = Copy.NONE;
      // Whether PostgreSQL answers the Sync that follows depends on how far the COPY gets.
      drain();
    }
    return true;
  }

  private void execute(FramedMessage execute) {
    Verb verb = predicted.verbOf(execute);
    if (Group.isOurs(FramedMessage.string(execute.body()))) {
      send(execute, Sent.CLIENTS);
      return;
    }
    if (verb == Verb.COMMIT) {
      commitId.askBeforeCommit();
    }
    // The end of a COPY's data is flushed, though the client has not asked for that.
    boolean holdsTag = verb == Verb.COPY || probe.willProbe(verb.mayChangeRows());
    send(execute, holdsTag ? Sent.HELD : Sent.CLIENTS);
    onRun(verb);
    probe.onSent(
        predicted.textOf(execute), verb.mayChangeRows(), /* isAlone= */ true, verb != Verb.COPY);
    if (verb == Verb.COPY) {
      copy = Copy.FORESEEN;
    }
  }

  /** A statement of the client's has been sent. */
  void onRun(Verb verb) {
    group.mayCommit |= verb.commits() || (verb.mayCommitByItself() && !predicted.isInBlock());
    predicted.onRun(verb);
    if (verb.endsTransaction()) {
      probe.onTransactionEnd();
    }
  }

  private void endGroup(FramedMessage message) {
    group.mayCommit = true;
    send(message, Sent.CLIENTS);
    group.end();
    copy = Copy.NONE;
    drains = true;
  }

  @Override
  public void drain() {
    if (!awaited.isEmpty()) {
      connection.send(FramedMessage.FLUSH);
      drains = true;
    }
  }

  boolean awaitsExecute() {
    return awaited.anyMatch(request -> request.type() == 'E');
  }

  /** Gives whether all has been answered, and has it answered otherwise. */
  boolean isDrained() {
    drain();
    return awaited.isEmpty();
  }

  /** Whether the statement at hand has failed, or something of ours beside it. */
  boolean hasFailed() {
    return awaited.skips() || (heldQuery != null && heldQuery.hasFailed());
  }

  /** Sends a message that the site does not know of. The client gets the replies that are left. */
  void sendOwn(FramedMessage message, Predicate<FramedMessage> takes) {
    cancel.onSending();
    awaited.add(message.type(), new Sent(null, () -> {}, takes, false));
    isFlushed = false;
    drains |= Awaited.endsGroup(message.type());
    connection.send(message);
  }

  /** Nothing is sent meanwhile. It gives null unless the look was of the connection's server. */
  void look(Consumer<GraphKeeper.@Nullable Look> then) {
    tasks.begin(InternalTasks.Kind.LOOK);
    pool.watchOf(connection)
        .look(
            look -> {
              if (connection.isOpen()) {
                boolean isOfServer =
                    look != null && look.server().equals(connection.residue().server);
                then.accept(isOfServer ? look : null);
                tasks.end(InternalTasks.Kind.LOOK);
                owner.proceed();
              }
            });
  }

  /** Asks the mirror whether some rows have stayed the same up to a token. */
  void proveUnchanged(SavedRows rows, long token, Consumer<Boolean> then) {
    tasks.begin(InternalTasks.Kind.PROOF);
    Consumer<Boolean> resume =
        isUnchanged -> {
          if (connection.isOpen()) {
            then.accept(isUnchanged);
            tasks.end(InternalTasks.Kind.PROOF);
            owner.proceed();
          }
        };
    pool.timeline.proveUnchanged(
        rows, token, isUnchanged -> pool.scheduler.execute(() -> resume.accept(isUnchanged)));
  }

  @Override
  public boolean skips() {
    return awaited.skips();
  }

  @Override
  public void send(FramedMessage message, Runnable onDone) {
    send(message, new Sent(null, onDone));
  }

  @Override
  public void sendUnseen(FramedMessage message, Consumer<FramedMessage> onAnswer) {
    send(message, new Sent(onAnswer, () -> {}));
  }

  private void send(FramedMessage message, Sent sent) {
    if (message.type() == 'E') {
      String portal = FramedMessage.string(message.body());
      group.onExecute(portal);
      if (Group.isOurs(portal) && predicted.isAtStart()) {
        predicted.onRun(Verb.INERT);
      }
    }
    awaited.add(message.type(), sent);
    isFlushed = false;
    connection.send(message);
  }

  private boolean heed(Note note) {
    switch (note) {
      case Note.Prepare prepare -> {
        predicted.onPrepare(prepare);
        preparations.prepare(clearances.in(prepare), transaction.transcript());
      }
      case Note.Forget forget -> {
        preparations.forget(forget.name());
        if (!transaction.isEmpty()) {
          transaction.transcript().forget(forget.name());
        }
      }
      case Note.Foresee hint -> {
        copy = hint.copies() ? Copy.FORESEEN : Copy.NONE;
        transaction.transcript().setsStaleness |= hint.setsStaleness();
      }
      case Note.AskSoFar _ -> group.isAskedSoFar = true;
      case Note.Replay replay -> replay(replay);
      case Note.Guard guard -> checks.guard(guard);
      case Note.Presume presume -> checks.weigh(presume);
      case Note.Suspects suspects -> probe.expect(suspects);
      case Note.Prove _ -> {
        return checks.offerProof();
      }
      default -> throw ByteReader.malformed();
    }
    return true;
  }

  /** Nothing else is sent meanwhile. */
  private void query(String sql, Consumer<ServerConnection.Outcome> then) {
    tasks.begin(InternalTasks.Kind.QUERY);
    connection.query(
        sql,
        outcome -> {
          tasks.end(InternalTasks.Kind.QUERY);
          then.accept(outcome);
        });
  }

  private void replay(Note.Replay replay) {
    if (awaited.skips()) {
      // The site took a Query that is being skipped for the end of a group.
      return;
    }
    transaction.noteRun();
    transaction.transcript().addReplay(replay.sql());
    // It may set that timeout itself, or make a savepoint that would bring ours back.
    String restore = timeoutOverride.takeRestoration();
    String sql = clearances.inReplay(replay.sql());
    query(
        restore == null ? sql : restore + ";" + sql,
        outcome -> {
          onStatus(outcome.status());
          if (replay.status() != Note.Replay.ANY && outcome.status() != replay.status()) {
            owner.lose();
          }
        });
  }

  /**
   * Cancels the group that is running, or the one that is about to.
   *
   * @param hasMore whether something of the session's has come and has yet to be taken
   */
  void cancel(boolean hasMore) {
    boolean hasMoreToRun =
        heldQuery == null ? hasMore && !group.hasEnded() : heldQuery.hasMoreToRun();
    if (!awaited.isEmpty() || (hasMoreToRun && !awaited.skips())) {
      cancel.begin();
    }
  }

  /** Fails the first statement of the transaction that is to start, and spares the session. */
  void refuseNextStatement(SqlException reason) {
    cancel.setRefusal(reason);
  }

  /** It has taken all that has come. A cancel must not outlast that, to hit what comes later. */
  void onCaughtUp() {
    if (awaited.isEmpty() && heldQuery == null) {
      cancel.end();
    }
  }

  private void requestCancel() {
    if (awaited.isEmpty()
        || (group.isClosing() && heldQuery == null)
        || tasks.has(InternalTasks.Kind.CANCEL_REQUEST)
        || !connection.isOpen()) {
      return;
    }
    // Nothing else is sent meanwhile, so that a slow request cannot hit the next statement.
    tasks.begin(InternalTasks.Kind.CANCEL_REQUEST);
    pool.dialler.cancel(
        connection,
        () -> {
          tasks.end(InternalTasks.Kind.CANCEL_REQUEST);
          owner.proceed();
        });
  }

  /** Gives whether the next piece of a held Query must not run. */
  boolean stumblesIfCancelled() {
    boolean isCancelled = cancel.stops(FramedMessage.EXECUTE);
    if (isCancelled) {
      stumbleBefore(FramedMessage.EXECUTE);
      drain();
    }
    return isCancelled;
  }

  private void stumbleBefore(FramedMessage message) {
    cancel.end();
    if (message.type() == 'E') {
      send(Cancel.STUMBLE, Sent.CLIENTS);
    } else {
      sendUnseen(Cancel.STUMBLE, _ -> {});
    }
  }

  @Override
  public void onMessage(FramedMessage message) {
    if (message.isFirst()) {
      onReply(message);
    } else {
      owner.tell(message);
    }
  }

  void dropCompletion() {
    held.removeIf(reply -> "CsV".indexOf(reply.type()) >= 0);
  }

  private void onReply(FramedMessage message) {
    char type = message.type();
    if (type == 'E' && awaited.isEmpty()) {
      // A timeout that ran out as a statement ended is raised at the Flush behind it.
      awaited.add('H', Sent.CLIENTS);
      if (heldQuery != null) {
        dropCompletion();
      }
    }
    Awaited.Request<Sent> request = awaited.onReply(type);
    drains &= !awaited.isEmpty();
    Sent sent = request == null ? Sent.CLIENTS : request.remark();
    if (type == '1' || type == '3') {
      sent.onDone.run();
    }
    if (type == 'Z') {
      onStatus(message.status());
    }
    if (sent.takes.test(message)) {
      return;
    }
    if (type == 'Z' && status == 'E' && group.rollsBackFailure) {
      group.close();
      sendUnseen(FramedMessage.query("ROLLBACK"), _ -> {});
      return;
    }
    if (type == 'Z' && request != null && request.type() != 'S' && mayBeLeftOpen(message)) {
      endQuery();
      return;
    }
    if (type == 'E' && group.isClosing()) {
      dropCompletion();
    }
    if (type == 'Z') {
      onReady(message);
      return;
    }
    if (type == 'N' && sent.onAnswer != null && TOLD_ALREADY.contains(message.field('C'))) {
      return;
    }
    if (sent.onAnswer != null && "123tTnC".indexOf(type) >= 0) {
      sent.onAnswer.accept(message);
    } else if (!clearances.isOurs(message)) {
      pass(clearances.restore(message), sent);
    }
  }

  private void onStatus(char reported) {
    status = reported;
    predicted.onStatus(reported);
  }

  /**
   * After an Execute, PostgreSQL 18 takes a Query for part of a pipeline, and does not commit it.
   */
  private boolean mayBeLeftOpen(FramedMessage ready) {
    return group.portals() == Group.Portals.ONLY_OURS && ready.status() == 'T';
  }

  /** A Sync alone would leave the backend confused. After a {@code BEGIN}, none of this acts. */
  private void endQuery() {
    group.close();
    String name = "tidemark end";
    sendUnseen(FramedMessage.parse(name, "", List.of()), _ -> {});
    sendUnseen(FramedMessage.about('C', 'S', name), _ -> {});
    send(FramedMessage.SYNC, Sent.CLIENTS);
  }

  private void pass(FramedMessage message, Sent sent) {
    commitId.onReply(message);
    if (message.type() == 'N' && Restoration.mayTellOfDroppedSetting(message)) {
      transaction.transcript().code.add(Code.of(Effect.CHANGES_SETTINGS));
    }
    if (message.type() == 'S') {
      transaction.transcript().code.add(Code.of(Effect.CHANGES_SETTINGS));
      if (heldQuery != null && heldQuery.keeps(message)) {
        return;
      }
      if (!held.isEmpty()) {
        held.add(message);
        return;
      }
    }
    if (message.type() == 'N' && heldQuery != null && passesBesideCompletion(message)) {
      return;
    }
    releaseCompletion();
    boolean isHeld = group.holdsCompletion() || sent.holdsTag;
    switch (message.type()) {
      case 'C' -> {
        String tag = FramedMessage.string(message.body());
        preparations.onCompleted(tag);
        if (tag.equals("ROLLBACK")) {
          transaction.transcript().wasUndone = true;
        }
        transaction.transcript().onCompleted(tag);
        probe.onCompleted(tag);
        boolean isTelling = TELLS_OF_OTHERS.matcher(tag).lookingAt();
        if (FINDS_NONE.contains(tag) || (isTelling && (!isHeld || transaction.mayCollide()))) {
          owner.expectRows();
        } else {
          group.owesToken |= isTelling;
        }
        if (isHeld) {
          held.add(message);
          return;
        }
      }
      case 's' -> {
        if (sent.holdsTag) {
          held.add(message);
          return;
        }
      }
      case 'V' -> {
        if (transaction.mayCollide()) {
          owner.expectRows();
        }
        if (heldQuery != null && message.isLast()) {
          held.add(message);
          return;
        }
      }
      case 'G' -> copy = Copy.TAKING_DATA;
      case 'E' -> {
        copy = copy == Copy.TAKING_DATA ? Copy.NONE : copy;
        transaction.transcript().wasUndone = true;
        failedUnasked = sent.onAnswer != null || probe.isRefusingUnheld();
        cancel.end();
        if (message.isFatal() && !group.mayCommit) {
          owner.tell(new Note.Uncommitted().message());
        }
        if (Cancel.isStumble(message)) {
          owner.tell(FramedMessage.error("ERROR", cancel.takeReason()));
          return;
        }
        owner.tell(
            timeoutOverride.hasCaused(message)
                ? FramedMessage.error("ERROR", Pool.notSent(Pool.LOCKED_OUT))
                : preparations.translate(probe.translate(message)));
        return;
      }
      default -> {}
    }
    owner.tell(message);
  }

  /** Gives false if the notice is of a later statement, so that no completion need wait. */
  private boolean passesBesideCompletion(FramedMessage notice) {
    if (group.isClosing() || awaited.isEmpty()) {
      // PostgreSQL too gives the notices of a Query's commit before its completion.
      owner.tell(notice);
      return true;
    }
    boolean mayFollowLast =
        !held.isEmpty() && held.size() < MAX_HELD && OF_LOG.contains(notice.field('V'));
    if (mayFollowLast) {
      held.add(notice);
    }
    return mayFollowLast;
  }

  void releaseCompletion() {
    if (group.owesToken && !group.holdsCompletion()) {
      group.owesToken = false;
      owner.expectRows();
    }
    held.forEach(owner::tell);
    held.clear();
  }

  private void onReady(FramedMessage ready) {
    if (heldQuery != null) {
      held.addAll(heldQuery.reports());
    }
    pool.shedding.onProgress(connection);
    timeoutOverride.onReady(status, connection.residue());
    if (ready.status() != 'I') {
      pool.keep(connection);
      if (group.isAskedSoFar && ready.status() == 'T' && tasks.isEmpty()) {
        tasks.begin(InternalTasks.Kind.VERDICT);
        InterimReview.judge(
            pool, connection, transaction.transcript(), soFar -> onSoFar(soFar, ready));
      } else {
        finishGroup(ready);
      }
    } else {
      tasks.afterAll(this::settle);
    }
  }

  private void onSoFar(Note.@Nullable SoFar soFar, FramedMessage ready) {
    if (connection.isOpen()) {
      tasks.end(InternalTasks.Kind.VERDICT);

      releaseCompletion();
      if (soFar != null && pool.watchOf(connection).blindSpots() == transaction.blindSpotsAtStart) {
        owner.tell(soFar.message());
        group.owesToken = false;
        pool.seals.askFor(site);
      }
      finishGroup(ready);
      owner.proceed();
    }
  }

  private void settle() {
    int xid = commitId.take();
    if (transaction.progress != Transaction.Progress.RUNNING) {
      onSettled(state.settled(0), false);
      return;
    }
    transaction.transcript().xid = xid;
    tasks.begin(InternalTasks.Kind.VERDICT);
    Reply<Review.Finding> reply =
        Reply.of(
            finding -> {
              tasks.end(InternalTasks.Kind.VERDICT);
              if (state.isReadBack && finding.note().doings().mayHaveWritten()) {
                pool.timeline.hurryTo(site, finding.note().token());
              } else {
                pool.seals.askFor(site);
              }
              pool.lastValues.onSettled(state.session, finding.consequences());
              boolean usedSequences = finding.consequences().has(Effect.ADVANCES_SEQUENCES);
              if (finding.consequences().has(Effect.RECALLS_SEQUENCES) && !usedSequences) {
                pool.reservations.onSequencesRead(connection);
              }
              onSettled(finding.note(), usedSequences);
            },
            error -> {
              pool.complain("Cannot read a session's state: " + error.getMessage());
              owner.lose();
            });
    new Review(
            pool,
            connection,
            state,
            transaction.transcript(),
            transaction.closedTsAtStart + 1,
            transaction.blindSpotsAtStart,
            reply)
        .start();
  }

  private void onSettled(Note.Settled settled, boolean usedSequences) {
    owner.tell(settled.message());
    finishGroup(FramedMessage.of('Z', out -> out.int8('I')));
    transaction = new Transaction(pool, connection, state);
    checks.presumed.forgetRuns();
    probe.onTransactionEnd();
    cancel.setRefusal(null);
    owner.onSettled(usedSequences);
    owner.proceed();
  }

  private void finishGroup(FramedMessage ready) {
    if (group.owesToken && ready.status() != 'I') {
      owner.expectRows();
    }
    releaseCompletion();
    owner.tell(ready);
    preparations.endGroup();
    clearances.endGroup();
    if (!transaction.isEmpty()) {
      transaction.transcript().endGroup();
    }
    cancel.end();
    probe.onGroupEnd();
    predicted.onGroupEnd();
    heldQuery = null;
    group = new Group();
    drains = false;
  }

  @Override
  public void onLull() {
    owner.proceed();
  }

  @Override
  public void onWritable() {
    owner.proceed();
  }

  @Override
  public void onClosed() {
    owner.lose();
  }
}
