package tidemark.gateway.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.gateway.connection.ServerConnection;
import tidemark.gateway.effects.CatalogGraph;
import tidemark.gateway.effects.Code;
import tidemark.gateway.effects.Effect;
import tidemark.gateway.effects.Lookout;
import tidemark.gateway.effects.Statement;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.session.Restoration;
import tidemark.gateway.session.SessionSql;
import tidemark.gateway.session.SessionState;
import tidemark.gateway.verdict.CollisionFinder;
import tidemark.gateway.verdict.InterimProof;
import tidemark.gateway.verdict.PresumedReads;
import tidemark.gateway.verdict.Review;
import tidemark.gateway.verdict.SiteCatalog;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Doings;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * A session's messages on one connection. PostgreSQL is given one group at a time, up to a Sync or
 * a Query. Only its answer shows whether a transaction has ended, and so whether a query of ours
 * may follow without the session noticing. That wait is a round trip inside the home site.
 *
 * <p>Its state is that of the {@link Group} at hand, of its {@link Errands}, of a {@link Hurry}, of
 * the transaction's {@link Progress} and of a {@link Copy}. Each of those gives its moves.
 */
final class Exchange implements ServerConnection.Listener, Preparations.Line {
  /** That there is no row is as much of a finding as a row. */
  private static final Set<String> FINDS_NONE = Set.of("SELECT 0", "FETCH 0", "COPY 0");

  private static final Pattern COUNTS_ROWS =
      Pattern.compile("INSERT|UPDATE|DELETE|MERGE|COPY|MOVE");

  private static final String RUN_DEFERRED = "SET CONSTRAINTS ALL IMMEDIATE";
  private static final String NO_TRANSACTION_BLOCK = "25P01";

  private static final Note LOST_STATE =
      new Note.Ended(
          "the statement may read state that was lost with this session's connection to"
              + " PostgreSQL, where a migration had changed code as it ran: connect again");

  /** It moves down this list, and starts again once the transaction has been settled. */
  private enum Progress {
    NOTHING_RUN,
    /** A transaction of our own has cleared the way for it. */
    CLEARED,
    RUNNING
  }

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
  }

  /**
   * @param onAnswer null if the client sent it; otherwise it takes the answer in the client's place
   * @param onDone run if a Parse or a Close succeeds
   */
  private record Sent(@Nullable Consumer<FramedMessage> onAnswer, Runnable onDone) {
    static final Sent CLIENTS = new Sent(null, () -> {});
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final SessionState state;
  private final String site;
  private final Owner owner;
  private final Preparations preparations;
  private final Clearances clearances;
  private final Cancel cancel;
  private final Awaited<Sent> awaited = new Awaited<>(_ -> {});

  /** Whether nothing more is sent until all has been answered. */
  private boolean drains;

  private final Errands errands = new Errands();
  private final Hurry hurry;
  private final PresumedReads presumed = new PresumedReads();
  private Group group = new Group();
  private Progress progress = Progress.NOTHING_RUN;
  private Copy copy = Copy.NONE;

  /** As of the last ReadyForQuery. */
  private char status = 'I';

  /** Whether the rest of a long message is skipped, as its start was. */
  private boolean dropsPieces;

  /** Whether the last error answered a message that the client does not know of. */
  private boolean failedUnasked;

  /** The last CommandComplete of a group and what follows, which its token is to precede. */
  private final List<FramedMessage> held = new ArrayList<>();

  /** Whether a look at the catalog has begun since the last statement ran. */
  private boolean hasLookedSinceRun;

  /** The proof that is due again between the group's Query and its COMMIT; null if none is. */
  private Note.@Nullable Prove beforeCommit;

  private long floorTs;
  private long closedTsAtStart;
  private long blindSpotsAtStart;

  /** Null while nothing has been sent since the last transaction. */
  private @Nullable Transcript transcript;

  /**
   * @param isHurried whether its first group is to fail rather than wait for a lock
   */
  Exchange(
      Pool pool,
      ServerConnection connection,
      SessionState state,
      String site,
      Owner owner,
      boolean isHurried) {
    hurry = new Hurry(isHurried);
    this.pool = pool;
    this.connection = connection;
    this.state = state;
    this.site = site;
    this.owner = owner;
    preparations = new Preparations(pool, connection, state, this);
    clearances = new Clearances(connection, this);

    cancel = new Cancel(pool.scheduler, this::requestCancel);
    connection.handOver(this);
  }

  static boolean isCopyData(FramedMessage message) {
    return message.type() == 'd' || message.type() == 'c' || message.type() == 'f';
  }

  boolean isBusy() {
    return !awaited.isEmpty() || !errands.isEmpty();
  }

  /** Whether it has been given nothing since its last transaction. */
  boolean isIdle() {
    return transcript == null && status == 'I' && !isBusy();
  }

  /** Whether PostgreSQL has answered a whole group, and home is finding out what came of it. */
  boolean isConcluding() {
    // A doubt waits behind the rows, and the end of the transaction waits for that.
    return group.hasEnded() && awaited.isEmpty() && !hasObjected();
  }

  /**
   * What was closed before PostgreSQL was given anything of the transaction, and so is in its
   * snapshot.
   */
  long floorTs() {
    return floorTs;
  }

  /** Whether the catalog fails to prove that it has changed no rows. */
  boolean mayHaveWritten() {
    return transcript != null
        && !Set.of().equals(transcript.graphBefore.consequencesOf(transcript.code).written());
  }

  /** For the group at hand. Null unless the transaction has run something. */
  @Nullable CollisionFinder collisionFinder() {
    return progress == Progress.RUNNING
        ? new CollisionFinder(pool, connection, state, transcript(), blindSpotsAtStart)
        : null;
  }

  /** Whether it waits for a {@link Note.Heard}, which {@link #onHeard} takes out of turn. */
  boolean hasObjected() {
    return errands.has(Errands.Kind.OBJECTION);
  }

  boolean awaitsOnlySite() {
    return hasObjected() && awaited.isEmpty();
  }

  void onHeard(Note.Heard heard) {
    heard.veto().forEach(clearances::runUnseen);
    presumed.forgetRuns();
    presumed.dropNext();
    errands.end(Errands.Kind.OBJECTION);
  }

  /** Gives false if the message has to wait. */
  boolean offer(FramedMessage message) {
    if (!connection.channel.isWritable()) {
      return false;
    }
    if (!message.isFirst()) {
      if (!dropsPieces) {
        cancel.onSending();
        transcript().add(message);
        connection.send(message);
        keepFromIdling(message);
      }
      return true;
    }
    dropsPieces = false;
    if (copy == Copy.TAKING_DATA) {
      takeCopyData(message);
      return true;
    }
    if (drains || group.hasEnded() || !errands.isEmpty() || clearsFirst(message)) {
      return false;
    }
    cancel.onSending();
    if (cancel.stops(message)) {
      stumbleBefore(message);
    }
    if (message.type() != Note.TYPE || Note.read(message) instanceof Note.Prepare) {
      String change = hurry.takeChange();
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
      case 'H' -> connection.send(message);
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
        progress != Progress.NOTHING_RUN || !awaited.isEmpty() || awaited.skips()
            ? null
            : clearances.apartFrom(message);
    if (sql != null) {
      progress = Progress.CLEARED;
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
      if (!group.hasEnded()) {
        connection.send(FramedMessage.FLUSH);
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
    if (!awaited.skips()) {
      if (doubtsUncut(message) || preparesForPresumed()) {
        return false;
      }
      presumed.onRun();
      connection.statements.remove("");
      noteRun();
      transcript().add(message);
      if (endsForLostState()) {
        return false;
      }
      preparations.hideShared(transcript(), true);
      endGroup(
          clearances.inQuery(
              pool.lastValues.answerInPlace(
                  withoutCommit(message),
                  connection,
                  state.session,
                  transcript()::namedConsequences)));
      keepFromIdling(message);
    } else {
      presumed.dropNext();
      dropsPieces = true;
      if (failedUnasked) {
        endGroup(FramedMessage.SYNC);
      }
    }
    return true;
  }

  /**
   * A migration may commit while a Query's writes run, as when they wait for its lock. If it cannot
   * be cut for a look before its commit, the site has to take them to write anything.
   */
  private boolean doubtsUncut(FramedMessage query) {
    Note.Prove ask = beforeCommit;
    if (ask == null) {
      return false;
    }
    boolean isInBlock = status != 'I' && group.portals() != Group.Portals.CLIENTS;
    if (isInBlock && ask.commitOffset() == ask.query().length()) {
      beforeCommit = null;
    } else if (!isInBlock || !canCut(query, ask)) {
      beforeCommit = null;
      object(new Note.Doubt(Doings.ANYTHING));
      return true;
    }
    return false;
  }

  private static boolean canCut(FramedMessage query, Note.Prove ask) {
    return ask.commitOffset() != 0
        && query.isLast()
        && FramedMessage.string(query.body()).equals(ask.query())
        && Statement.readsAlikeAlways(ask.query().substring(ask.commitOffset()));
  }

  private FramedMessage withoutCommit(FramedMessage query) {
    return beforeCommit == null
        ? query
        : FramedMessage.query(beforeCommit.query().substring(0, beforeCommit.commitOffset()));
  }

  private void commitOnceProved(Note.Prove ask) {
    if (owesTriggers()) {
      group.commit = Group.Commit.TRIGGERED;
      sendUnseen(FramedMessage.query(RUN_DEFERRED), _ -> {});
      return;
    }
    beforeCommit = null;
    FramedMessage rest = clearances.inRest(ask.query(), ask.commitOffset());
    prove(new Note.Prove(ask.catalogTs(), "", 0, true));
    // All that can be awaited by then is the site's veto.
    errands.afterAll(() -> send(awaited.isEmpty() ? rest : FramedMessage.SYNC, Sent.CLIENTS));
  }

  /** Whether a commit would run code after the look that is to prove what has run. */
  private boolean owesTriggers() {
    return group.commit == Group.Commit.NOT_BEGUN
        && pool.watchOf(connection)
            .graph()
            .consequencesOf(transcript().code)
            .has(Effect.DEFERS_TRIGGER);
  }

  /** Whether the message that was last added has to wait, or the session has ended for it. */
  private boolean endsForLostState() {
    if (awaited.skips() || !transcript().mayMissState(state)) {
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
    if (message.type() == 'S') {
      endGroup(message);
      return true;
    }
    transcript().add(message);
    if (message.type() == 'B') {
      if (endsForLostState()) {
        return false;
      }
      preparations.hideShared(transcript(), false);
    }
    group.onExtended();
    if (message.type() == 'B') {
      presumed.onRun();
    }
    clearances.before(message);
    preparations.send(message);
    clearances.after(message);
    // Planning can call routines too.
    if (message.type() == 'B' || message.type() == 'E') {
      noteRun();
    }
    if (message.type() == 'E' && copy == Copy.FORESEEN) {
      copy = Copy.NONE;
      // Whether PostgreSQL answers the Sync that follows depends on how far the COPY gets.
      drain();
    }
    return true;
  }

  /** Whether a presumed Query has to wait, for a block of ours or for an objection to be heard. */
  private boolean preparesForPresumed() {
    String sql = presumed.nextThatEnds();
    if (sql == null
        || group.isInOurBlock()
        || (status != 'I' && group.portals() != Group.Portals.CLIENTS)) {
      return false;
    }
    if (group.portals() != Group.Portals.NONE) {
      // After an Execute, there is no telling whether a transaction is open.
      object(new Note.Objection(sql, false));
      return true;
    }
    if (transcript().wouldTimeItself(sql)) {
      // In a block of ours, now() would be earlier than its statement_timestamp().
      object(new Note.Objection(sql, true));
      return true;
    }
    query(
        "BEGIN",
        outcome -> {
          group.onGuarded();
          if (outcome.status() != 'T') {
            owner.lose();
          }
        });
    return true;
  }

  /**
   * A message that has no answer stops PostgreSQL's clock for a client that is idle in a
   * transaction.
   */
  private void keepFromIdling(FramedMessage query) {
    if (group.isInOurBlock() && query.isLast()) {
      connection.send(FramedMessage.FLUSH);
    }
  }

  private void endOurBlock(boolean hasSucceeded) {
    group.leaveBlock();
    if (hasSucceeded) {
      prove(Note.Prove.ONLY_READS);
    }
    errands.afterAll(
        () -> {
          group.close();
          sendUnseen(FramedMessage.query(hasSucceeded ? "COMMIT" : "ROLLBACK"), _ -> {});
        });
  }

  private Transcript transcript() {
    if (transcript == null) {
      transcript = new Transcript(pool, connection);
      floorTs = pool.timeline.closedTs();
    }
    return transcript;
  }

  private void noteRun() {
    if (progress != Progress.RUNNING) {
      progress = Progress.RUNNING;
      closedTsAtStart = pool.timeline.closedTs();
      blindSpotsAtStart = pool.watchOf(connection).blindSpots();
    }
  }

  private void endGroup(FramedMessage message) {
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
    hasLookedSinceRun &= "EQF".indexOf(message.type()) < 0;
    if (message.type() == 'E') {
      group.onExecute(FramedMessage.string(message.body()));
    }
    awaited.add(message.type(), sent);
    connection.send(message);
  }

  private boolean heed(Note note) {
    switch (note) {
      case Note.Prepare prepare -> preparations.prepare(clearances.in(prepare), transcript());
      case Note.Forget forget -> preparations.forget(forget.name());
      case Note.Foresee hint -> {
        copy = hint.copies() ? Copy.FORESEEN : Copy.NONE;
        transcript().setsStaleness |= hint.setsStaleness();
      }
      case Note.AskSoFar _ -> group.isAskedSoFar = true;
      case Note.Replay replay -> replay(replay);
      case Note.Guard guard -> guard(guard);
      case Note.Presume presume -> weigh(presume);
      case Note.Prove ask -> {
        return offerProof(mayCommitLoads(ask) ? ask : Note.Prove.ONLY_READS);
      }
      default -> throw ByteReader.malformed();
    }
    return true;
  }

  /** False if the transaction that has read in the site is over, or can only be rolled back. */
  private boolean mayCommitLoads(Note.Prove ask) {
    return group.commit != Group.Commit.PROVED
        && !(status == 'E' && group.portals() != Group.Portals.CLIENTS && ask.query().isEmpty());
  }

  private boolean offerProof(Note.Prove ask) {
    if (awaited.skips()) {
      return true;
    }
    boolean owesTriggers = ask.commitsAtOnce() && owesTriggers();
    if (!owesTriggers && presumed.isEmpty() && isCatalogProved(ask)) {
      group.commit = ask.commitsAtOnce() ? Group.Commit.PROVED : group.commit;
      return true;
    } else if (awaited.isEmpty() && !owesTriggers) {
      beforeCommit = ask.query().isEmpty() ? null : ask;
      prove(ask);
      return true;
    } else if (awaited.isEmpty()) {
      group.commit = Group.Commit.TRIGGERED;
      clearances.runUnseen(RUN_DEFERRED);
    }
    group.awaitProof();
    drain();
    return false;
  }

  /** What it does outside the transaction could not be held back, so one that may write waits. */
  private void weigh(Note.Presume presume) {
    presumed.expect(presume);
    String sql = presume.sql();
    if (!transcript().wouldOnlyRead(sql, pool.watchOf(connection).graph())) {
      look(
          look -> {
            if (look == null || !transcript().wouldOnlyRead(sql, look.graph())) {
              object(new Note.Objection(sql, look != null));
            }
          });
    }
  }

  private void guard(Note.Guard guard) {
    if (guard.token() == 0) {
      clearances.runUnseen(guard.sql());
    } else if (pool.tokens.doubts(guard.token())) {
      look(
          look -> {
            if (look == null) {
              return;
            }
            long position = SessionSql.position(look.position());
            if (pool.tokens.isAhead(guard.token(), look.server(), position)) {
              clearances.runUnseen(guard.sql());
            } else if (pool.tokens.isUnforeseen(guard.token(), look.server(), position)) {
              owner.lose();
            }
          });
    }
  }

  private void prove(Note.Prove ask) {
    look(
        look -> {
          boolean isEarly = ask.commitsAtOnce() && owesTriggers();
          Note.Doubt doubt = doubt(ask, look == null || isEarly ? null : look.graph());
          group.commit = ask.commitsAtOnce() ? Group.Commit.PROVED : group.commit;
          if (doubt != null) {
            // The site must not refuse a transaction that has just committed.
            releaseCompletion();
            object(doubt);
          } else if (!presumed.isEmpty()) {
            presumed.review(look, transcript(), blindSpotsAtStart).ifPresent(this::object);
          }
        });
  }

  /** Whether that takes no further look. */
  private boolean isCatalogProved(Note.Prove ask) {
    return ask.catalogTs() == 0
        || (hasLookedSinceRun
            && ask.query().isEmpty()
            && doubt(ask, pool.watchOf(connection).graph()) == null);
  }

  private Note.@Nullable Doubt doubt(Note.Prove ask, @Nullable CatalogGraph graph) {
    return SiteCatalog.doubt(ask, transcript(), graph, at -> pool.timestampOf(connection, at));
  }

  /** Nothing is sent meanwhile. It gives null unless the look was of the connection's server. */
  private void look(Consumer<Lookout.@Nullable Look> then) {
    errands.begin(Errands.Kind.LOOK);
    pool.watchOf(connection)
        .look(
            look -> {
              if (connection.isOpen()) {
                then.accept(
                    look != null && look.server().equals(connection.residue().server)
                        ? look
                        : null);
                errands.end(Errands.Kind.LOOK);
                owner.proceed();
              }
            });
  }

  /** Nothing else is sent meanwhile. */
  private void query(String sql, Consumer<ServerConnection.Outcome> then) {
    errands.begin(Errands.Kind.QUERY);
    connection.query(
        sql,
        outcome -> {
          errands.end(Errands.Kind.QUERY);
          then.accept(outcome);
        });
  }

  private void object(Note objection) {
    errands.begin(Errands.Kind.OBJECTION);
    owner.tell(objection.message());
  }

  private void replay(Note.Replay replay) {
    if (awaited.skips()) {
      // The site took a Query that is being skipped for the end of a group.
      return;
    }
    noteRun();
    transcript().addReplay(replay.sql());
    // It may set that timeout itself, or make a savepoint that would bring ours back.
    String restore = hurry.takeRestoration();
    query(
        restore == null ? replay.sql() : restore + ";" + replay.sql(),
        outcome -> {
          status = outcome.status();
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
    if (!awaited.isEmpty() || (hasMore && !group.hasEnded() && !awaited.skips())) {
      cancel.begin();
    }
  }

  /** It has taken all that has come. A cancel must not outlast that, to hit what comes later. */
  void onCaughtUp() {
    if (awaited.isEmpty()) {
      cancel.end();
    }
  }

  private void requestCancel() {
    if (awaited.isEmpty()
        || group.isClosing()
        || errands.has(Errands.Kind.CANCEL_REQUEST)
        || !connection.isOpen()) {
      return;
    }
    // Nothing else is sent meanwhile, so that a slow request cannot hit the next statement.
    errands.begin(Errands.Kind.CANCEL_REQUEST);
    pool.dialler.cancel(
        connection,
        () -> {
          errands.end(Errands.Kind.CANCEL_REQUEST);
          owner.proceed();
        });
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
    if (!message.isFirst()) {
      owner.tell(message);
      return;
    }
    char type = message.type();
    Awaited.Request<Sent> request = awaited.onReply(type);
    Sent sent = request == null ? Sent.CLIENTS : request.remark();
    if (type == '1' || type == '3') {
      sent.onDone.run();
    }
    if (type == 'Z' && group.isInOurBlock()) {
      endOurBlock(message.status() == 'T');
      return;
    }
    if (type == 'Z' && beforeCommit != null && message.status() == 'T') {
      commitOnceProved(beforeCommit);
      return;
    }
    if (type == 'Z' && group.commit == Group.Commit.FAILED && message.status() == 'E') {
      group.close();
      sendUnseen(FramedMessage.query("ROLLBACK"), _ -> {});
      return;
    }
    if (group.commit == Group.Commit.TRIGGERED) {
      group.commit = type == 'E' ? Group.Commit.FAILED : group.commit;
      if (type == 'N' && message.field('C').equals(NO_TRANSACTION_BLOCK)) {
        return;
      }
    }
    if (type == 'Z' && request != null && request.type() != 'S' && mayBeLeftOpen(message)) {
      endQuery();
      return;
    }
    if (type == 'E' && group.isClosing()) {
      held.removeIf(reply -> reply.type() == 'C');
    }
    if (type == 'Z') {
      onReady(message);
      return;
    }
    if (sent.onAnswer != null && "123tTnC".indexOf(type) >= 0) {
      sent.onAnswer.accept(message);
    } else if (!clearances.isOurs(message)) {
      pass(clearances.restore(message), sent);
    }
    drains &= !awaited.isEmpty();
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
    if (message.type() == 'N' && Restoration.mayTellOfDroppedSetting(message)) {
      transcript().code.add(Code.of(Effect.CHANGES_SETTINGS));
    }
    if (message.type() == 'S') {
      transcript().code.add(Code.of(Effect.CHANGES_SETTINGS));
      if (!held.isEmpty()) {
        held.add(message);
        return;
      }
    }
    releaseCompletion();
    switch (message.type()) {
      case 'C' -> {
        String tag = FramedMessage.string(message.body());
        preparations.onCompleted(tag);
        if (tag.equals("ROLLBACK")) {
          transcript().wasUndone = true;
        }
        transcript().onCompleted(tag);
        if (FINDS_NONE.contains(tag) || (COUNTS_ROWS.matcher(tag).lookingAt() && mayCollide())) {
          owner.expectRows();
        }
        if (group.holdsCompletion()) {
          held.add(message);
          return;
        }
      }
      case 'V' -> {
        if (mayCollide()) {
          owner.expectRows();
        }
      }
      case 'G' -> copy = Copy.TAKING_DATA;
      case 'E' -> {
        copy = copy == Copy.TAKING_DATA ? Copy.NONE : copy;
        transcript().wasUndone = true;
        failedUnasked = sent.onAnswer != null;
        cancel.end();
        if (Cancel.isStumble(message)) {
          owner.tell(FramedMessage.error("ERROR", Pool.cancelled("user request")));
          return;
        }
        owner.tell(
            hurry.hasCaused(message)
                ? FramedMessage.error("ERROR", Pool.notSent(Pool.LOCKED_OUT))
                : preparations.translate(message));
        return;
      }
      default -> {}
    }
    owner.tell(message);
  }

  private boolean mayCollide() {
    CollisionFinder collisionFinder = collisionFinder();
    return collisionFinder != null && collisionFinder.expectsCollisions();
  }

  private void releaseCompletion() {
    held.forEach(owner::tell);
    held.clear();
  }

  private void onReady(FramedMessage ready) {
    status = ready.status();
    pool.onProgress(connection);
    hurry.onReady(status, connection.residue().valueOf("lock_timeout"));
    if (ready.status() != 'I') {
      pool.keep(connection);
      if (group.isAskedSoFar && ready.status() == 'T' && errands.isEmpty()) {
        errands.begin(Errands.Kind.VERDICT);
        InterimProof.judge(pool, connection, transcript(), soFar -> onSoFar(soFar, ready));
      } else {
        finishGroup(ready);
      }
    } else {
      errands.afterAll(this::settle);
    }
  }

  private void onSoFar(Note.@Nullable SoFar soFar, FramedMessage ready) {
    if (connection.isOpen()) {
      errands.end(Errands.Kind.VERDICT);

      releaseCompletion();
      if (soFar != null && pool.watchOf(connection).blindSpots() == blindSpotsAtStart) {
        hasLookedSinceRun = true;
        owner.tell(soFar.message());
        pool.seals.askFor(site);
      }
      finishGroup(ready);
      owner.proceed();
    }
  }

  private void settle() {
    if (progress != Progress.RUNNING) {
      onSettled(state.settled(0, Doings.NOTHING, null), false);
      return;
    }
    errands.begin(Errands.Kind.VERDICT);
    Reply<Review.Finding> reply =
        Reply.of(
            finding -> {
              errands.end(Errands.Kind.VERDICT);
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
    new Review(pool, connection, state, transcript(), closedTsAtStart + 1, blindSpotsAtStart, reply)
        .start();
  }

  private void onSettled(Note.Settled settled, boolean usedSequences) {
    owner.tell(settled.message());
    finishGroup(FramedMessage.of('Z', out -> out.int8('I')));
    progress = Progress.NOTHING_RUN;
    presumed.forgetRuns();
    transcript = null;
    owner.onSettled(usedSequences);
    owner.proceed();
  }

  private void finishGroup(FramedMessage ready) {
    releaseCompletion();
    owner.tell(ready);
    preparations.endGroup();
    clearances.endGroup();
    if (transcript != null) {
      transcript.endGroup();
    }
    cancel.end();
    beforeCommit = null;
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
