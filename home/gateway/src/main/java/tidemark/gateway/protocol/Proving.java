package tidemark.gateway.protocol;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.connection.ServerConnection;
import tidemark.gateway.effects.CatalogGraph;
import tidemark.gateway.effects.Code;
import tidemark.gateway.effects.Effect;
import tidemark.gateway.effects.Lookout;
import tidemark.gateway.effects.Statement;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.session.SessionSql;
import tidemark.gateway.verdict.PresumedReads;
import tidemark.gateway.verdict.SiteCatalog;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Doings;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;

/**
 * Proves what a site has presumed of a transaction before it commits: that its reads only read,
 * that its token was issued, and that the site's catalog had all that its writes set off. Each
 * proof takes a look after the statements have run, so this holds the commit apart from them. If
 * there is none, the commit waits until the site has heard so.
 */
final class Proving {

  private static final String RUN_DEFERRED = "SET CONSTRAINTS ALL IMMEDIATE";
  private static final String NO_TRANSACTION_BLOCK = "25P01";

  private final Pool pool;
  private final ServerConnection connection;
  private final Exchange.Owner owner;
  private final Exchange exchange;
  private final Clearances clearances;
  private final Errands errands;
  private final Awaited<?> awaited;
  final PresumedReads presumed = new PresumedReads();

  /** Whether a look at the catalog has begun since the last statement ran. */
  boolean hasLookedSinceRun;

  /** The proof that is due again between the group's Query and its COMMIT; null if none is. */
  private Note.@Nullable Prove beforeCommit;

  /** The same, if a block of ours comes to hold a write that would have committed by itself. */
  private Note.@Nullable Prove afterHeldWrite;

  /** The group's Query, if its own COMMIT is kept back until the rest has been answered. */
  private @Nullable Cut cut;

  private record Cut(String query, int commitOffset) {}

  Proving(
      Pool pool,
      ServerConnection connection,
      Exchange.Owner owner,
      Exchange exchange,
      Clearances clearances,
      Errands errands,
      Awaited<?> awaited) {
    this.pool = pool;
    this.connection = connection;
    this.owner = owner;
    this.exchange = exchange;
    this.clearances = clearances;
    this.errands = errands;
    this.awaited = awaited;
  }

  private Group group() {
    return exchange.group;
  }

  private Transcript transcript() {
    return exchange.transaction.transcript();
  }

  void onHeard(Note.Heard heard) {
    heard.veto().forEach(clearances::runUnseen);
    presumed.forgetRuns();
    presumed.dropNext();
    errands.end(Errands.Kind.OBJECTION);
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
    boolean isInBlock = exchange.status != 'I' && group().portals() != Group.Portals.CLIENTS;
    if (ask.commitOffset() == Note.Prove.BEFORE_ONLY) {
      beforeCommit = null;
      if (ask.catalogTs() != Note.Prove.NO_CATALOG) {
        afterHeldWrite = new Note.Prove(ask.catalogTs(), "", 0, false);
      }
    } else if (isInBlock && ask.commitOffset() == ask.query().length()) {
      beforeCommit = null;
    } else if (!isInBlock || !canCut(query, ask)) {
      beforeCommit = null;
      object(new Note.Doubt(Doings.ANYTHING, false));
      return true;
    }
    return false;
  }

  /** Whether a Query has to wait, and be offered again. */
  boolean holdsBack(FramedMessage message) {
    return doubtsUncut(message) || preparesForPresumed() || opensBlockForWrite(message);
  }

  void onGroupEnd() {
    afterHeldWrite = null;
    cut = null;
    beforeCommit = null;
  }

  private static boolean canCut(FramedMessage query, Note.Prove ask) {
    return ask.commitOffset() != 0
        && query.isLast()
        && FramedMessage.string(query.body()).equals(ask.query())
        && Statement.readsAlikeAlways(ask.query().substring(ask.commitOffset()));
  }

  boolean holdsCommitForProof() {
    return beforeCommit != null;
  }

  FramedMessage withoutCommit(FramedMessage query) {
    if (beforeCommit != null) {
      return FramedMessage.query(beforeCommit.query().substring(0, beforeCommit.commitOffset()));
    }
    return cut == null ? query : FramedMessage.query(cut.query.substring(0, cut.commitOffset));
  }

  /** See {@link CommitHold}. Call it once nothing else holds the Query back. */
  void maybeHoldOwnCommit(FramedMessage request) {
    if (request.type() != 'Q'
        || !request.isLast()
        || beforeCommit != null
        || exchange.status == 'E'
        || group().portals() != Group.Portals.NONE
        || group().isInOurBlock()
        || group().holdsWrite) {
      return;
    }
    String sql = FramedMessage.string(request.body());
    int offset = CommitHold.offsetOfOwnCommit(sql, exchange.status == 'T');
    if (offset != 0 && mayHold(sql, codeOf(request))) {
      cut = new Cut(sql, offset);
      group().holdsWrite = true;
      exchange.commitHold.onBlock(connection.reported);
    }
  }

  /** After an error, a Sync starts the {@link IdleClock} again. */
  private void sendOwnCommit(Cut held, boolean hasSucceeded) {
    cut = null;
    FramedMessage rest =
        hasSucceeded ? clearances.inRest(held.query, held.commitOffset) : FramedMessage.SYNC;
    errands.afterAll(() -> exchange.send(rest, () -> {}));
  }

  private void commitOnceProved(Note.Prove ask) {
    if (runsTriggersEarly()) {
      group().moveCommit(Group.Commit.TRIGGERED);
      exchange.sendUnseen(FramedMessage.query(RUN_DEFERRED), _ -> {});
      return;
    }
    beforeCommit = null;
    FramedMessage rest = clearances.inRest(ask.query(), ask.commitOffset());
    prove(new Note.Prove(ask.catalogTs(), "", 0, true));
    // All that can be awaited by then is the site's veto.
    errands.afterAll(() -> exchange.send(awaited.isEmpty() ? rest : FramedMessage.SYNC, () -> {}));
  }

  /** Whether a commit would run code after the look that is to prove what has run. */
  private boolean owesTriggers() {
    return group().commit() == Group.Commit.NOT_BEGUN && mayHave(Effect.DEFERS_TRIGGER);
  }

  /** Running them early ends all deferring, so a commit whose triggers need that is doubted. */
  private boolean runsTriggersEarly() {
    return owesTriggers() && !mayHave(Effect.DEFERS_AGAIN);
  }

  private boolean mayHave(Effect effect) {
    return pool.watchOf(connection).graph().consequencesOf(transcript().code).has(effect);
  }

  /** Whether a presumed Query has to wait, for a block of ours or for an objection to be heard. */
  private boolean preparesForPresumed() {
    String sql = presumed.nextThatEnds();
    if (sql == null
        || group().isInOurBlock()
        || (exchange.status != 'I' && group().portals() != Group.Portals.CLIENTS)) {
      return false;
    }
    if (group().portals() != Group.Portals.NONE) {
      // After an Execute, there is no telling whether a transaction is open.
      object(new Note.Objection(sql, false));
      return true;
    }
    if (IdleClock.mayBeShort(connection, sql)) {
      object(new Note.Objection(sql, false));
      return true;
    }
    if (transcript().consequencesOf(sql).has(Effect.TIMES_STATEMENT)) {
      // In a block of ours, now() would be earlier than its statement_timestamp().
      object(new Note.Objection(sql, true));
      return true;
    }
    exchange.query(
        "BEGIN",
        outcome -> {
          group().onGuarded();
          if (outcome.status() != 'T') {
            owner.lose();
          }
        });
    IdleClock.stopIfSet(connection);
    return true;
  }

  /** See {@link CommitHold}. */
  private boolean opensBlockForWrite(FramedMessage request) {
    if (!request.isLast()
        || exchange.status != 'I'
        || group().portals() != Group.Portals.NONE
        || group().isInOurBlock()
        || group().isHoldDecided) {
      return false;
    }
    group().isHoldDecided = true;
    String sql = request.type() == 'Q' ? FramedMessage.string(request.body()) : "";
    Code code = codeOf(request);
    if (!mayHold(sql, code)) {
      return false;
    }
    CommitHold.Kind kind = CommitHold.kindOf(sql);
    switch (kind) {
      case ROWS -> openBlockForWrite();
      // The procedure may have been given a COMMIT since the last look.
      case PROCEDURE ->
          look(
              look -> {
                if (look != null && !CommitHold.mayCommitByItself(code, look.graph())) {
                  openBlockForWrite();
                }
              });
      case OTHER -> {}
    }
    return kind != CommitHold.Kind.OTHER;
  }

  private Code codeOf(FramedMessage request) {
    return exchange.transaction.withPrepared(transcript().codeOf(request));
  }

  private boolean mayHold(String sql, Code code) {
    boolean isReadAlike =
        sql.indexOf('\\') < 0
            || ("on".equals(connection.reported.get("standard_conforming_strings"))
                && "UTF8".equals(connection.reported.get("client_encoding")));
    return isReadAlike
        && !(code.has(Effect.RUNS_PREPARED) && transcript().hasParsed())
        && CommitHold.needsBlock(code, transcript().graphBefore)
        && !IdleClock.mayBeShort(connection, sql);
  }

  /** If its {@code BEGIN} times out, the write goes as it is. */
  private void openBlockForWrite() {
    group().holdsWrite = true;
    exchange.commitHold.onBlock(connection.reported);
    exchange.query(
        "BEGIN",
        outcome -> {
          if (outcome.status() != 'I') {
            group().onGuarded();
          }
        });
    IdleClock.stopIfSet(connection);
  }

  /** Whether a reply is kept from the client, as it only ends a step towards the commit. */
  boolean intercepts(FramedMessage message) {
    char type = message.type();
    if (type == 'Z' && group().isInOurBlock()) {
      endOurBlock(message.status() == 'T');
      return true;
    }
    if (type == 'Z' && cut != null && message.status() != 'I') {
      sendOwnCommit(cut, message.status() == 'T');
      return true;
    }
    if (type == 'Z' && group().holdsWrite && group().isClosing() && message.status() == 'E') {
      // It has been vetoed, or a cancel or a timeout has met our COMMIT before it began.
      exchange.sendUnseen(FramedMessage.query("ROLLBACK"), _ -> {});
      return true;
    }
    if (type == 'Z' && beforeCommit != null && message.status() == 'T') {
      commitOnceProved(beforeCommit);
      return true;
    }
    if (type == 'Z' && group().commit() == Group.Commit.FAILED && message.status() == 'E') {
      group().close();
      exchange.sendUnseen(FramedMessage.query("ROLLBACK"), _ -> {});
      return true;
    }
    if (type == 'Z' && beforeCommit != null && message.status() == 'E') {
      // The epilogue has stopped the idle clock, and a Sync starts it again.
      beforeCommit = null;
      errands.afterAll(() -> exchange.send(FramedMessage.SYNC, () -> {}));
      return true;
    }
    boolean runsTriggers = group().commit() == Group.Commit.TRIGGERED;
    if (runsTriggers && type == 'E') {
      group().moveCommit(Group.Commit.FAILED);
    }
    return runsTriggers && type == 'N' && message.field('C').equals(NO_TRANSACTION_BLOCK);
  }

  private void endOurBlock(boolean hasSucceeded) {
    group().leaveBlock();
    if (hasSucceeded && group().holdsWrite && afterHeldWrite != null) {
      prove(afterHeldWrite);
    } else if (hasSucceeded && !(group().holdsWrite && presumed.isEmpty())) {
      prove(Note.Prove.ONLY_READS);
    }
    errands.afterAll(
        () -> {
          group().close();
          if (awaited.isEmpty()) {
            exchange.sendUnseen(FramedMessage.query(hasSucceeded ? "COMMIT" : "ROLLBACK"), _ -> {});
          } else {
            // The site's veto is under way, and the block is rolled back once that has failed.
            exchange.send(FramedMessage.SYNC, () -> {});
          }
        });
  }

  /** False if the transaction that has read in the site is over, or can only be rolled back. */
  private boolean mayCommitLoads(Note.Prove ask) {
    return group().commit() != Group.Commit.PROVED
        && !(exchange.status == 'E'
            && group().portals() != Group.Portals.CLIENTS
            && ask.query().isEmpty());
  }

  boolean offerProof(Note.Prove asked) {
    Note.Prove ask = mayCommitLoads(asked) ? asked : Note.Prove.ONLY_READS;
    if (awaited.skips()) {
      return true;
    }
    boolean owesTriggers = ask.commitsAtOnce() && owesTriggers();
    if (!owesTriggers && presumed.isEmpty() && isCatalogProved(ask)) {
      onProved(ask);
      return true;
    } else if (awaited.isEmpty() && !(owesTriggers && runsTriggersEarly())) {
      beforeCommit = ask.query().isEmpty() ? null : ask;
      prove(ask);
      return true;
    } else if (awaited.isEmpty()) {
      group().moveCommit(Group.Commit.TRIGGERED);
      clearances.runUnseen(RUN_DEFERRED);
    }
    group().awaitProof();
    exchange.drain();
    return false;
  }

  /** What it does outside the transaction could not be held back, so one that may write waits. */
  void weigh(Note.Presume presume) {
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

  void guard(Note.Guard guard) {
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
    IdleClock.stopIfSet(connection);
    look(
        look -> {
          boolean isEarly = ask.commitsAtOnce() && owesTriggers();
          Note.Doubt doubt = doubt(ask, look == null || isEarly ? null : look.graph());
          onProved(ask);
          if (doubt != null) {
            // The site must not refuse a transaction that has just committed. A held write has not.
            if (!group().holdsWrite) {
              exchange.releaseCompletion();
            }
            object(doubt);
          } else if (!presumed.isEmpty()) {
            presumed
                .review(look, transcript(), exchange.transaction.blindSpotsAtStart)
                .ifPresent(this::object);
          }
        });
  }

  private void onProved(Note.Prove ask) {
    if (ask.commitsAtOnce()) {
      group().moveCommit(Group.Commit.PROVED);
    }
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

  private void object(Note objection) {
    errands.begin(Errands.Kind.OBJECTION);
    owner.tell(objection.message());
  }
}
