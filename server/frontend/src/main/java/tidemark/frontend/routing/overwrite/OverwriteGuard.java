package tidemark.frontend.routing.overwrite;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.frontend.routing.proofs.PlainQuery;
import tidemark.frontend.routing.requests.RoutedStatement;
import tidemark.frontend.routing.requests.WaitingMessage;
import tidemark.frontend.routing.session.RoutedSession;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.uplink.Committed;
import tidemark.frontend.wire.RowFormat;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.imprint.Targets;

/**
 * Keeps one session from committing a write that may rest on a read in the site, where a read sent
 * to home would have seen something newer. The read may be of the same transaction, or of none.
 *
 * <p>Each such read is a {@link Load}. A write leaves at once, and beside it goes a second look at
 * the loads that it is not proved independent of, so both answers are back when the client commits.
 * Only the message that commits waits, if it comes sooner. If such a load was stale, PostgreSQL is
 * given an error in that message's place. So it is if no second look can be had in time. See
 * journal/lost-updates.md and journal/proving-writes-independent.md.
 */
public final class OverwriteGuard {
  private static final long MAX_WAIT_NANOS = 2 * Scheduler.SECONDS;
  private static final long LEAST_DOUBT_NANOS = 500 * Scheduler.MILLIS;

  /** What it has to know of the session's way to PostgreSQL. */
  public interface Way {
    /** Whether replies are due, which will come though nothing more is sent. */
    boolean owesReady();

    boolean isBusy();

    /** Whether a transaction is open once all that was sent has run. */
    boolean expectsTransaction();

    /** The statement of a portal that an earlier group has bound, if that is known. */
    @Nullable RoutedStatement statementOf(String portal);
  }

  /**
   * A commit that must not happen.
   *
   * @param request the message that has to fail
   * @param endsTransaction whether that is the {@code COMMIT} itself, which ends even if it fails
   */
  public record Refusal(WaitingMessage request, boolean endsTransaction) {}

  /** What becomes of a commit that home holds back for a {@link Note.Doubt}. */
  public enum Ruling {
    /** There is none, or it has to wait on. */
    NONE,
    COMMIT,
    REFUSE
  }

  /** A Query, an Execute or a FunctionCall that has been sent. */
  private final class Sent implements Consumer<FramedMessage> {
    final ArrayDeque<Act> acts;
    final long loadsBefore = loads.count();

    Sent(List<Act> acts) {
      this.acts = new ArrayDeque<>(acts);
    }

    @Override
    public void accept(FramedMessage reply) {
      // A write whose rows are fetched in parts has run before it has a tag.
      if ("CsV".indexOf(reply.type()) >= 0 && !acts.isEmpty()) {
        onRun(acts.remove(), reply.type() == 'C' ? FramedMessage.string(reply.body()) : "");
      }
    }

    private void onRun(Act act, String tag) {
      if (act == Act.Plain.COMMIT || act == Act.Plain.ROLLBACK) {
        forgetTransaction();
      } else if (act instanceof Act.Harmless(Asked query) && query != null) {
        loads.onPassedThrough(query, tag.equals("SELECT 0"));
      } else {
        ledger.take(act instanceof Act.Write write ? write.after(tag) : act, loadsBefore);
      }
    }
  }

  private final RoutedSession client;
  private final Way way;
  private final Loads loads;
  private final PoolMates mates;
  private final Acts reader = new Acts();
  private final Ledger ledger = new Ledger();
  private final List<Sent> underWay = new ArrayList<>(0);

  // Of the group that is about to be sent.
  private final Map<WaitingMessage, List<Act>> foreseen = new LinkedHashMap<>(0);
  private @Nullable Refusal refusal;

  /** Its last run, if that is a COPY, after which PostgreSQL would take no other statement. */
  private @Nullable WaitingMessage copy;

  private long waitingSinceNanos;

  /** The tables that home has proved to be all that the transaction has written; null if any. */
  private @Nullable Set<String> written;

  /** That of the oldest catalog by which it has read the transaction's statements; or 0. */
  private long catalogTs;

  /**
   * Whether all that rests on that catalog is calls which only read by it. Those are refused only
   * if home finds a writer among them, since it also doubts what it merely cannot read.
   */
  private boolean onlySeemsToRead;

  /** How many loads had been made before the last of those that may have written. */
  private long loadsBeforeWrite;

  /** What the writes count as, in the tables that home names with a doubt. */
  private Overwrite unplaced = Overwrite.ANYTHING;

  /**
   * Whether the last refusal was only for want of a catalog, or of a second look at an earlier
   * transaction's read.
   */
  private boolean isUndecided;

  /** Of the last refusal. The client may get another error in its place, which excuses nothing. */
  private @Nullable Runnable onceHeard;

  /** Whether it has had to read a statement of the transaction without a fresh catalog. */
  private boolean lackedCatalog;

  /** When home doubted that catalog; 0 unless it awaits a {@link Ruling}. */
  private long doubtedNanos;

  /** Whether that doubt shows no write where the site has seen none. */
  private boolean isDoubtIdle;

  /** The {@link State#transactionsEnded} before the transaction that it follows. */
  private long transaction;

  public OverwriteGuard(RoutedSession client, Way way) {
    this.client = client;
    this.way = way;
    mates = new PoolMates(client);
    loads = new Loads(client, mates);
  }

  public long heldBytes() {
    return loads.heldBytes();
  }

  /** The site has answered a group, and left the session in this state. */
  public void onAnswered(List<Given> reads, State state) {
    follow(state);
    boolean isInTransaction = !state.isBetweenTransactions();
    for (Given read : reads) {
      boolean isOwn = isInTransaction && read.transaction() == transaction;
      loads.add(read, isOwn);
      if (!isOwn) {
        loads.onTransactionEnd();
      }
    }
  }

  /** As a {@code Repeats.Witness}. */
  public void onRepeated(
      FramedMessage bind,
      PlainQuery query,
      Call call,
      ReadResult result,
      RowFormat format,
      Catalog catalog) {
    WaitingMessage request = new WaitingMessage(bind, null);
    RoutedStatement statement = Objects.requireNonNull(client.namespace.get(request.statement));
    Given given =
        new Given(
            new Asked(client.state.settings, statement.text, 0, statement, request),
            query.shape().sql(),
            Objects.requireNonNull(query.served()).tables(),
            client.routing.targetsOf(catalog),
            result.history(),
            result.label(),
            false,
            -1,
            new Given.Run(query.catalogVersion(), call, result.rows(), format));
    onAnswered(List.of(given), client.state);
  }

  /** The site has answered a savepoint's statement in a transaction that PostgreSQL holds. */
  public void onSavepoint(String name) {
    takeAnswered(new Act.Savepoint(name));
  }

  public void onRelease(String name) {
    takeAnswered(new Act.Release(name));
  }

  private void takeAnswered(Act act) {
    if (!loads.isEmpty() || !mates.isEmpty()) {
      ledger.take(act, loads.count());
    }
  }

  private void follow(State state) {
    if (transaction != state.transactionsEnded) {
      transaction = state.transactionsEnded;
      forgetTransaction();
    }
  }

  private void forgetTransaction() {
    loads.onTransactionEnd();
    mates.onTransactionEnd();
    ledger.clear();
    reader.onTransactionEnd();
    written = null;
    catalogTs = 0;
    lackedCatalog = false;
    unplaced = Overwrite.ANYTHING;
    doubtedNanos = 0;
  }

  public void close() {
    forgetTransaction();
    loads.close();
  }

  /** Whether a group has to wait before it commits. The session is woken to ask again. */
  public boolean holdsBack(List<WaitingMessage> group) {
    follow(client.state);
    if (!(mayCommit(group) || mayLockOutLooks(group)) || ignores(group)) {
      return false;
    }
    foresee(group);
    loads.look();
    Suspicion suspicion = suspect();
    if (suspicion.refusal == null) {
      boolean waits = awaitsEarlyLooks() || loads.needsHeadStart();
      if (waits) {
        client.wakeSoon();
      }
      return waits;
    }
    // A write may yet prove to have matched no row, however long it waits for a lock.
    if (way.owesReady() && group.stream().noneMatch(WaitingMessage::isOfCopy)) {
      return true;
    }
    noteWaiting();
    if (suspicion.loads.stream().anyMatch(Load::isSettled)
        || !mates.objectionsTo(suspicion.writes).isEmpty()
        || waitedNanos() > MAX_WAIT_NANOS) {
      return false;
    }
    client.wakeSoon();
    return true;
  }

  /** The commit is harmless, but a later look would take it for one that a read has missed. */
  private boolean awaitsEarlyLooks() {
    List<Load> awaited = loads.all().filter(Load::holdsCommits).toList();
    if (awaited.isEmpty()) {
      return false;
    }
    noteWaiting();
    if (waitedNanos() <= MAX_WAIT_NANOS) {
      return true;
    }
    awaited.forEach(Load::onOvertaken);
    return false;
  }

  private void noteWaiting() {
    if (waitingSinceNanos == 0 || (client.routing.pause.isOn() && !isInBlock())) {
      waitingSinceNanos = client.routing.nowNanos() | 1;
    }
  }

  /** For how long the group at the front has been held back for a second look; 0 if it has not. */
  public long waitedNanos() {
    return waitingSinceNanos == 0 ? 0 : Math.max(1, client.routing.nowNanos() - waitingSinceNanos);
  }

  /** The group at the front has been answered or sent. */
  public void onGroupGone() {
    foreseen.clear();
    refusal = null;
    waitingSinceNanos = 0;
  }

  /** A session that has read nothing may still put back what another has. */
  private boolean ignores(List<WaitingMessage> group) {
    return loads.isEmpty()
        && mates.isEmpty()
        && Runs.in(group, client.namespace, way::statementOf).stream()
            .noneMatch(run -> run.text() != null && Acts.mayUpdate(run.text()));
  }

  private boolean mayCommit(List<WaitingMessage> group) {
    Stream<Runs.Run> runs = Runs.in(group, client.namespace, way::statementOf).stream();
    return isInBlock()
        ? runs.anyMatch(run -> run.text() == null || Acts.mayCommit(run.text()))
        : way.isBusy()
            || !ledger.isEmpty()
            || runs.anyMatch(
                run ->
                    run.text() == null || Acts.mayWrite(run.text(), client.routing.targetsAt(0)));
  }

  /** Second looks would wait for a transaction's locks, while its commit waited for them. */
  private boolean mayLockOutLooks(List<WaitingMessage> group) {
    return isInBlock()
        && !loads.isEmpty()
        && Runs.in(group, client.namespace, way::statementOf).stream()
            .flatMap(run -> Stream.ofNullable(run.text()))
            .anyMatch(text -> (text.traits().writes && !text.traits().isData) || mayLockOut(text));
  }

  private boolean mayLockOut(Text text) {
    return loads.all().anyMatch(Load::canBeLockedOut)
        && Acts.mayLock(text, client.routing.targetsAt(0));
  }

  /** False in the transaction that a Flush has left open, and that the next Sync commits. */
  private boolean isInBlock() {
    return client.state.status != 'I' || way.expectsTransaction();
  }

  private void foresee(List<WaitingMessage> group) {
    if (foreseen.size() == group.size() && foreseen.containsKey(group.getFirst())) {
      return;
    }
    foreseen.clear();
    copy = null;
    group.forEach(request -> foreseen.put(request, List.of()));
    LogSight sight = client.routing.backend.sight(0, Read.MAX_STALENESS_NANOS);
    Targets targets = sight == null ? null : client.routing.targetsOf(sight.catalog());
    lackedCatalog |= targets == null;
    boolean hasOwnLoads = loads.hasAnyOfTransaction();
    for (Runs.Run run : Runs.in(group, client.namespace, way::statementOf)) {
      Text text = run.text();
      copy = text != null && text.traits().copies() ? run.request() : null;
      Asked asked =
          text == null
              ? null
              : new Asked(client.state.settings, text, 0, run.statement(), run.bind());
      List<Act> acts =
          asked == null
              ? List.of(Act.Plain.ANYTHING)
              : reader.of(asked, asked.operands(client.routing), targets);
      boolean mayWrite = acts.stream().anyMatch(act -> restsOnCatalog(act, hasOwnLoads));
      if (sight != null && (mayWrite || mayCallUsersRoutine(acts, targets))) {
        onlySeemsToRead = !mayWrite && (onlySeemsToRead || catalogTs == 0);
        catalogTs = catalogTs == 0 ? sight.closedTs() : Math.min(catalogTs, sight.closedTs());
        loadsBeforeWrite = loads.count();
      }
      foreseen.put(
          run.request(),
          acts.stream().map(act -> narrow(widen(act, text, targets), targets)).toList());
      if (text != null && mayLockOut(text)) {
        loads.all().filter(Load::canBeLockedOut).forEach(Load::wantEarlyLook);
      }
    }
    written = foreseesUnreadable() ? null : written;
  }

  private static boolean restsOnCatalog(Act act, boolean hasOwnLoads) {
    return hasOwnLoads
        ? act instanceof Act.Write || act instanceof Act.Harmless
        : act instanceof Act.Write && !act.mayWriteAnything();
  }

  private static boolean mayCallUsersRoutine(List<Act> acts, @Nullable Targets targets) {
    return targets != null
        && acts.stream()
            .anyMatch(
                act -> act instanceof Act.Harmless query && query.mayCallUsersRoutine(targets));
  }

  /** Writes and loads are matched by names, which a migration between them may have changed. */
  private Act widen(Act act, @Nullable Text text, @Nullable Targets now) {
    boolean mayWrite = act.mayWriteAnything() || (text != null && text.traits().writes);
    return act instanceof Act.Write write && now != null && mayWrite
        ? write.with(
            loads
                .all()
                .flatMap(
                    load ->
                        load.byNewNames(
                            write.overwrites().toList(), now, loads.isOfTransaction(load)))
                .distinct()
                .toList())
        : act;
  }

  /** Leaves out what can undo nothing, and marks the loads that the rest depends on. */
  private Act narrow(Act act, @Nullable Targets targets) {
    if (act == Act.Plain.ANYTHING) {
      loads.want(Overwrite.ANYTHING);
    }
    return act instanceof Act.Write write
        ? write.keeping(each -> isInQuestion(each, targets))
        : act;
  }

  private boolean isInQuestion(Overwrite write, @Nullable Targets targets) {
    boolean hasAskedMates = targets != null && mates.ask(write, targets, !isInBlock());
    return loads.want(write) || hasAskedMates;
  }

  /**
   * The loads whose missed changes the foreseen group would undo for good, or may.
   *
   * @param refusal null if there are none
   */
  private record Suspicion(List<Load> loads, List<Overwrite> writes, @Nullable Refusal refusal) {
    static final Suspicion NONE = new Suspicion(List.of(), List.of(), null);
  }

  /** What has no answer yet is taken to have written, and to have rolled nothing back. */
  private Suspicion suspect() {
    Ledger draft = ledger.copy();
    for (Sent sent : underWay) {
      sent.acts.stream()
          .filter(act -> !(act instanceof Act.RollBackTo))
          .forEach(act -> draft.take(act, sent.loadsBefore));
    }
    boolean isInBlock = isInBlock();
    boolean hasFailed = client.state.status == 'E' && !way.isBusy();
    for (Map.Entry<WaitingMessage, List<Act>> message : foreseen.entrySet()) {
      WaitingMessage request = message.getKey();
      List<Act> acts = message.getValue();
      for (Act act : acts) {
        boolean ends = act == Act.Plain.ROLLBACK || act == Act.Plain.COMMIT;
        draft.take(act, loads.count());
        isInBlock |= act == Act.Plain.BEGIN;
        hasFailed &= !(act instanceof Act.RollBackTo);
        // Outside a block, a procedure may commit by itself.
        if ((act == Act.Plain.COMMIT && !hasFailed)
            || act == Act.Plain.ANYTHING
            || (!isInBlock && act.mayWriteAnything())) {
          boolean endsFirst =
              acts.getFirst() == Act.Plain.COMMIT || acts.getFirst() == Act.Plain.ROLLBACK;
          Suspicion suspicion = suspect(draft, new Refusal(request, endsFirst));
          if (suspicion.refusal != null) {
            return suspicion;
          }
        }
        if (ends) {
          draft.clear();
          isInBlock = false;
          hasFailed = false;
        }
      }
      if (!isInBlock && Awaited.endsGroup(request.type)) {
        return suspect(draft, new Refusal(copy == null ? request : copy, false));
      }
    }
    return Suspicion.NONE;
  }

  private Suspicion suspect(Ledger draft, Refusal at) {
    List<Load> undone =
        loads
            .all()
            .filter(load -> draft.entries().anyMatch(entry -> undoes(draft, entry, load)))
            .toList();
    List<Overwrite> writes = draft.entries().map(Ledger.Entry::overwrite).toList();
    return undone.isEmpty() && writes.stream().noneMatch(mates::doubts)
        ? Suspicion.NONE
        : new Suspicion(undone, writes, at);
  }

  private boolean undoes(Ledger draft, Ledger.Entry write, Load load) {
    Overwrite overwrite = write.overwrite();
    Stream<Overwrite> each =
        overwrite.isOfAnyTable() && !draft.hasOverflowed() && written != null
            ? written.stream().map(overwrite::in)
            : Stream.of(overwrite);
    return load.number < write.loadsBefore() && each.anyMatch(one -> loads.forbids(load, one));
  }

  /** A group is about to be sent, and will wait no longer. */
  public void onSend(List<WaitingMessage> group) {
    follow(client.state);
    // A client that never waits for its replies keeps the way busy for ever.
    underWay.removeIf(sent -> sent.acts.isEmpty() || !way.isBusy());
    if (ignores(group)) {
      foreseen.clear();
      return;
    }
    foresee(group);
    loads.look();
    Suspicion suspicion = mayCommit(group) ? suspect() : Suspicion.NONE;
    if (suspicion.refusal != null && mayHomeClear(suspicion, group)) {
      catalogTs = Note.Prove.NO_CATALOG;
      onlySeemsToRead = false;
      loadsBeforeWrite = loads.count();
      unplaced = suspicion.writes.getFirst();
    } else if (suspicion.refusal != null) {
      refusal = suspicion.refusal;
      prepareRetry(suspicion.loads, suspicion.writes);
    }
    loads.tidySoon();
  }

  /** Whether all that is at fault is one statement by itself, whose tables only home can name. */
  private boolean mayHomeClear(Suspicion suspicion, List<WaitingMessage> group) {
    List<Runs.Run> runs =
        Runs.in(group, client.namespace, way::statementOf).stream()
            .dropWhile(OverwriteGuard::setsOurs)
            .toList();
    Text text = runs.size() == 1 ? runs.getFirst().text() : null;
    return text != null
        && text.traits().isData
        && text.traits().statementEnds.size() == 1
        && !Acts.mayCommit(text)
        && !way.isBusy()
        && !loads.hasAnyOfTransaction()
        && suspicion.writes.size() == 1
        && suspicion.writes.getFirst().isOfAnyTable();
  }

  /** As a driver hands in a token, in the pipeline of the statement that needs it. */
  private static boolean setsOurs(Runs.Run run) {
    Text text = run.text();
    return run.request().type == 'E'
        && text != null
        && text.traits().namesOurs
        && text.traits().isInert
        && text.traits().onlyReadsOrSets;
  }

  private void prepareRetry(List<Load> stale, List<Overwrite> writes) {
    List<PoolMates.Objection> causes = new ArrayList<>(mates.objectionsTo(writes));
    isUndecided =
        causes.isEmpty()
            && stale.stream()
                .noneMatch(
                    load ->
                        (!lackedCatalog && (load.isSettled() || load.hasPostgresAnswered()))
                            || loads.isOfTransaction(load));
    onceHeard = isUndecided ? null : loads.prepareRefusal(writes);
    mates.onRefused();
    stale.forEach(load -> causes.add(new PoolMates.Objection(load.shape, load.token)));
    Set<String> shapes =
        causes.stream().map(PoolMates.Objection::shape).collect(Collectors.toSet());
    client.expectRetryOf(shapes, loads.readsOfRetry() + stale.size());
    client.routing.loadShapes.onRefused(client.admission, shapes, client.routing.nowNanos());
    share(causes.stream().mapToLong(PoolMates.Objection::token).max().orElse(0));
  }

  /**
   * What home has to prove before a message of the group that is being sent may commit. Null if no
   * catalog could make it lose anything.
   */
  public Note.@Nullable Prove proofBefore(WaitingMessage commit) {
    boolean mayBeStale =
        loads.all().anyMatch(load -> load.number < loadsBeforeWrite && !load.isFresh());
    if (refusal != null || !mayBeStale || catalogTs == 0) {
      return null;
    }
    RoutedStatement bound = commit.type == 'E' ? way.statementOf(commit.portal) : null;
    Text text = commit.type == 'Q' ? commit.text() : bound == null ? null : bound.text;
    if (text == null) {
      return new Note.Prove(catalogTs, "", 0, commit.type == 'S' && client.state.status == 'I');
    }
    Note.Prove proof = FirstCommit.proofFor(text, catalogTs);
    // A doubt would cost every write that commits by itself two more trips.
    boolean cannotBeCut = !proof.query().isEmpty() && (proof.commitOffset() == 0 || !isInBlock());
    return cannotBeCut && !loads.hasAnyOfTransaction()
        ? new Note.Prove(catalogTs, text.sql, Note.Prove.BEFORE_ONLY, false)
        : proof;
  }

  public void onDoubt(Note.Doubt doubt) {
    Set<String> named = doubt.doings().written();
    Targets now = client.routing.targetsAt(0);
    written =
        named != null && now != null && loads.all().allMatch(load -> load.knewAll(named, now))
            ? named
            : null;
    isDoubtIdle = named == null && onlySeemsToRead && !doubt.callsUnseenWriter();
    doubtedNanos = client.routing.nowNanos() | 1;
  }

  /**
   * The writes may have done anything to their tables, so no load of those may be stale.
   *
   * @param dueNanos when the group's answer is due, unless its statements take longer
   */
  public Ruling ruleOnDoubt(long dueNanos) {
    if (doubtedNanos == 0) {
      return Ruling.NONE;
    } else if (isDoubtIdle) {
      doubtedNanos = 0;
      return Ruling.COMMIT;
    }
    loads.want(unplaced);
    loads.look();
    Ledger.Entry anything = new Ledger.Entry(unplaced, loadsBeforeWrite);
    List<Load> exposed = loads.all().filter(load -> undoes(ledger, anything, load)).toList();
    if (!exposed.isEmpty()
        && exposed.stream().noneMatch(Load::isSettled)
        && client.routing.nowNanos() - doubtedNanos < patienceWithDoubt(dueNanos)) {
      client.wakeSoon();
      return Ruling.NONE;
    }
    doubtedNanos = 0;
    if (exposed.isEmpty()) {
      return Ruling.COMMIT;
    }
    prepareRetry(exposed, List.of(unplaced));
    return Ruling.REFUSE;
  }

  private long patienceWithDoubt(long dueNanos) {
    long leftNanos = dueNanos - doubtedNanos;
    return leftNanos < 0
        ? MAX_WAIT_NANOS
        : Math.clamp(leftNanos, LEAST_DOUBT_NANOS, MAX_WAIT_NANOS);
  }

  /** Null unless this message of the group that is being sent has to fail. */
  public @Nullable Refusal refusalOf(WaitingMessage request) {
    return refusal != null && refusal.request.equals(request) ? refusal : null;
  }

  /** What takes the replies to a message of the group that is being sent. */
  public Consumer<FramedMessage> onRun(WaitingMessage request) {
    List<Act> acts = foreseen.get(request);
    if (acts == null) {
      return _ -> {};
    }
    underWay.add(new Sent(acts));
    return underWay.getLast();
  }

  /** Whether it would help to hear from home which tables the transaction has written. */
  public boolean wantsNews() {
    return foreseesUnreadable();
  }

  private boolean foreseesUnreadable() {
    return foreseen.values().stream().flatMap(List::stream).anyMatch(Act::mayWriteAnything);
  }

  /** PostgreSQL has answered all that was sent. */
  public void onReady(Note.@Nullable SoFar news) {
    underWay.clear();
    follow(client.state);
    if (news != null && !foreseesUnreadable()) {
      written = news.doings().written();
    }
  }

  public boolean isUndecided() {
    return isUndecided;
  }

  /** The client is about to hear of a refusal, whose token is later than any second look's. */
  public void onRefused() {
    if (onceHeard != null) {
      onceHeard.run();
      onceHeard = null;
    }
    share(client.state.token);
  }

  /** The retry may come on another of its role's connections, or at another node of the site. */
  private void share(long token) {
    if (token != 0) {
      client.admission.sharedToken().share(Committed.ofRows(token), client.routing.nowNanos());
    }
  }
}
