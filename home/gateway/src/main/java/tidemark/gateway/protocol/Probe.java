package tidemark.gateway.protocol;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.probe.Counters;
import tidemark.gateway.probe.RowSearch;
import tidemark.gateway.verdict.Transcript;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.SavedRows;
import tidemark.passthrough.wire.StaleRows;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.session.HeldStatements;
import tidemark.pgclient.session.SessionSql;

/**
 * Asks PostgreSQL whether a statement has changed what its site suspects of being stale, and fails
 * it if so. The statement's tag, and all that follows it, waits meanwhile.
 *
 * <p>The tables' {@link Counters} are read before the statement and after it, mostly in its own
 * flush. Only if a table with stale rows has changed does a {@link RowSearch} follow. If one has
 * changed that the site is unsure of, the site is asked for its rows. A refusal is an error inside
 * PostgreSQL, which so skips and rolls back what it would after any other.
 */
final class Probe {
  private static final String PORTAL = "tidemark probe";
  private static final String REFUSED = "tidemark refused a write that rests on a stale read";
  private static final String NO_TRANSACTION_BLOCK = "25P01";
  private static final HeldStatements.Key OWN_STATEMENT =
      new HeldStatements.Key(ByteBuffer.allocate(0), 0, Map.of(), 0);
  private static final Pattern UNSHOWN = Pattern.compile("[^ -~]");
  private static final Pattern HOLDS_CURSOR = Pattern.compile("(?i)\\bwith\\s++hold\\s++for\\b");
  private static final Pattern COUNTED_TAG =
      Pattern.compile("(?:INSERT 0|UPDATE|DELETE|MERGE) (\\d+)");

  /** It moves down this list, leaving some out. A recheck's rows go back to be described. */
  private enum Stage {
    IDLE,
    /** The suspects of the next statement have come. */
    EXPECTED,
    /** The counters or the position are being read outside its transaction. */
    MEASURING_APART,
    MEASURED,
    /** Nothing more has to go before it. */
    READY,
    /** It is a procedure, and a look has shown or will show that it cannot commit. */
    WEIGHED,
    /** It has been sent, and the counters cannot follow until it has been answered. */
    RUNNING,
    COUNTING,
    /** A table has a new file or has lost a partition, and the locks tell who has been there. */
    ATTRIBUTING,
    DESCRIBING,
    SEEKING,
    /** Its tag is going ahead of the site's recheck. */
    ANSWERING,
    RECHECKING,
    /** Only the answers to what has been sent are left. */
    ENDING
  }

  /** What is being probed, which says how a refusal reaches the client. */
  private enum Subject {
    STATEMENT,
    /** The site has its tag already. */
    ANSWERED_STATEMENT,
    /** It has yet to run, since nothing can come between it and its commit. */
    UNHELD_STATEMENT,
    /** It has yet to run, and does once the site has judged the reads that came before it. */
    WAITING_STATEMENT,
    DEFERRED_TRIGGERS
  }

  /** What a statement lets run before it. */
  enum Approach {
    /** A query in its transaction. */
    IN_PLACE,
    /** Only a transaction that has ended. */
    APART
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final String site;
  private final Exchange exchange;
  private final Exchange.Owner owner;

  /** Those that the site has sent again, by their ids. */
  private final Map<Long, Note.Suspects> revised = new HashMap<>(0);

  private Stage stage = Stage.IDLE;
  private Subject subject = Subject.STATEMENT;

  /** The transaction's last. */
  private Note.@Nullable Suspects suspects;

  private Set<Long> tables = Set.of();
  private Counters before = new Counters();
  private Counters after = new Counters();
  private @Nullable RowSearch search;
  private @Nullable FramedMessage refusal;

  /** What the transaction has failed with since its statement was answered. */
  private byte[] lateError = {};

  /** The start of the statement. */
  private String text = "";

  private long position;
  private long positionToken;

  /** The id of the suspects that asked for that token. */
  private long positionId;

  private long taggedRows;
  private boolean endsWithWrite;
  private boolean owesPosition;
  private boolean awaitsReads;
  private boolean isRechecked;
  private boolean hasUnprobedTriggers;

  /** The query of a cursor {@code WITH HOLD} runs inside the commit, where no probe can follow. */
  private boolean holdsCursor;

  Probe(Pool pool, ServerConnection connection, String site, Exchange exchange) {
    this.pool = pool;
    this.connection = connection;
    this.site = site;
    this.exchange = exchange;
    owner = exchange.owner;
  }

  private Note.Suspects suspects() {
    return Objects.requireNonNull(suspects);
  }

  private Transcript transcript() {
    return exchange.transaction.transcript();
  }

  /** Takes the suspects of the next statement, perhaps for the second time. */
  void expect(Note.Suspects sent) {
    if (isExpecting() && suspects().id() == sent.id()) {
      return;
    }
    suspects = Objects.requireNonNullElse(revised.remove(sent.id()), sent);
    tables = new LinkedHashSet<>(suspects.tables());
    suspects.rows().forEach(stale -> tables.add(stale.table()));
    if (!tables.isEmpty()) {
      tables.addAll(suspects.targets());
    }
    owesPosition = true;
    awaitsReads = suspects.awaitsReads();
    position = 0;
    expectMore();
  }

  /** The next piece of a Query has the same suspects. */
  void expectMore() {
    begin(Subject.STATEMENT);
    stage = Stage.EXPECTED;
  }

  private void begin(Subject next) {
    subject = next;
    before = new Counters();
    taggedRows = 0;
    isRechecked = false;
  }

  boolean isExpecting() {
    return stage != Stage.IDLE && stage.compareTo(Stage.WEIGHED) <= 0;
  }

  /** Whether the next statement has anything to be checked for. */
  boolean expectsTables() {
    return isExpecting() && !tables.isEmpty();
  }

  /** Whether the session's messages have to wait. */
  boolean isUnderWay() {
    return stage == Stage.MEASURING_APART
        || (stage.compareTo(Stage.RUNNING) >= 0 && stage != Stage.ANSWERING);
  }

  /** The statement will not run, or has failed. */
  void drop() {
    stage = Stage.IDLE;
  }

  /**
   * Sends what has to go before the statement. It gives false if that has to be answered first, and
   * is then to be called again.
   */
  boolean isReady(Approach approach) {
    if (stage == Stage.EXPECTED && !exchange.skips()) {
      if (approach == Approach.IN_PLACE) {
        countBefore();
        stage = Stage.READY;
      } else {
        measureApart();
        return false;
      }
    } else if (stage == Stage.MEASURED) {
      // The site knows which statement has a position by the replies that came before it.
      if (!exchange.isDrained()) {
        return false;
      }
      tellPosition();
      stage = Stage.READY;
    }
    if (stage == Stage.READY && awaitsReads && !exchange.skips()) {
      if (exchange.isDrained()) {
        awaitsReads = false;
        awaitReads();
      }
      return false;
    }
    return true;
  }

  /** The mirror takes milliseconds to clear rows that nobody has changed, and the site a trip. */
  private void awaitReads() {
    SavedRows saved = suspects().saved();
    if (saved == null || positionToken == 0 || positionId != suspects().id()) {
      askSiteAboutReads();
      return;
    }
    pool.timeline.hurryTo(site, positionToken);
    exchange.proveUnchanged(
        saved,
        positionToken,
        isUnchanged -> {
          if (isUnchanged) {
            suspects = suspects().sparingTargets();
          } else {
            askSiteAboutReads();
          }
        });
  }

  private void askSiteAboutReads() {
    subject = Subject.WAITING_STATEMENT;
    askSite(List.of(), false, Note.Touched.Stage.AWAITING_READS);
  }

  private void countBefore() {
    if (owesPosition || !tables.isEmpty()) {
      Counters counters = before;
      Note.Suspects asked = owesPosition ? suspects : null;
      owesPosition = false;
      count(
          counters,
          reply -> {
            if (reply.type() == 'C') {
              taggedRows = 0;
              if (asked != null) {
                tellPosition(asked.id(), counters.position());
              }
            }
            return isUnseen(reply);
          });
    }
  }

  /** Gives whether the statement's Bind has to wait for it. */
  boolean measuresAhead(Note.Suspects ahead) {
    expect(ahead);
    if (stage != Stage.EXPECTED || exchange.skips()) {
      return false;
    }
    measureApart();
    return true;
  }

  private void measureApart() {
    if (!exchange.isDrained()) {
      return;
    }
    stage = Stage.MEASURING_APART;
    if (exchange.predicted.standing() == PredictedStatus.Standing.NONE) {
      // A cancel or a timeout here leaves the counters unknown, and so only widens the probe.
      Predicate<FramedMessage> swallow =
          reply -> !reply.isFatal() && "AS".indexOf(reply.type()) < 0;
      count(before, swallow);
      if (!tables.isEmpty()) {
        run(Counters.RESET_SQL, _ -> {}, swallow);
      }
      exchange.sendOwn(FramedMessage.SYNC, swallow);
    }
  }

  private void onMeasuredApart() {
    before.onReset();
    position = before.position();
    stage = Stage.MEASURED;
    if (position == 0 && owesPosition) {
      exchange.look(look -> position = look == null ? 0 : SessionSql.position(look.position()));
    }
  }

  private void tellPosition() {
    if (owesPosition && position != 0) {
      tellPosition(suspects().id(), position);
    }
    owesPosition = false;
  }

  private void tellPosition(long id, long at) {
    positionId = id;
    positionToken = pool.tokens.exactly(connection.residue().server, at);
    if (positionToken != 0) {
      exchange.releaseCompletion();
      owner.tell(new Note.Position(id, positionToken).message());
    }
  }

  /**
   * A procedure may have been given a {@code COMMIT} since the last look, so this takes another. It
   * gives whether the procedure, which is otherwise ready, has to wait.
   */
  boolean weighsProcedure() {
    if (stage != Stage.READY || tables.isEmpty() || exchange.skips()) {
      return false;
    }
    stage = Stage.WEIGHED;
    exchange.look(
        look -> {
          Consequences spelled =
              look == null ? null : look.graph().spelledConsequencesOf(transcript().code);
          if (spelled == null
              || spelled.has(Effect.ENDS_TRANSACTION)
              || spelled.has(Effect.RUNS_UNREAD_CODE)) {
            judgeUnheld();
          }
        });
    return true;
  }

  /** Gives whether a statement that is ready, and whose commit cannot be held, has to wait. */
  boolean holdsBackUnheld() {
    if (stage != Stage.READY || tables.isEmpty() || exchange.skips()) {
      return false;
    }
    judgeUnheld();
    return true;
  }

  /** Whether an error now is in the place of a statement that has not been sent. */
  boolean isRefusingUnheld() {
    return stage == Stage.ENDING && subject == Subject.UNHELD_STATEMENT;
  }

  private void judgeUnheld() {
    subject = Subject.UNHELD_STATEMENT;
    if (suspects().rows().isEmpty()) {
      askSite(suspects().tables(), false, Note.Touched.Stage.UNPROBED);
    } else {
      refuse(suspects().rows().getFirst());
    }
  }

  /** Whether the tag of a statement that is ready has to wait for the probe. */
  boolean willProbe(boolean mayChangeRows) {
    return mayChangeRows && expectsTables() && !exchange.skips();
  }

  /**
   * The statement has been sent.
   *
   * @param isAlone whether no other kind of statement, which may set something, follows a write
   * @param takesMore whether other messages may follow it before it has been answered
   */
  void onSent(String sql, boolean mayChangeRows, boolean isAlone, boolean takesMore) {
    holdsCursor |= expectsTables() && HOLDS_CURSOR.matcher(sql).find();
    if (!willProbe(mayChangeRows)) {
      stage = isExpecting() ? Stage.IDLE : stage;
      return;
    }
    hasUnprobedTriggers = true;
    text = sql;
    endsWithWrite = isAlone;
    stage = Stage.RUNNING;
    if (takesMore) {
      countAfter();
    }
  }

  void onCompleted(String tag) {
    Matcher counted = stage == Stage.IDLE ? null : COUNTED_TAG.matcher(tag);
    if (counted != null && counted.matches()) {
      taggedRows += Long.parseLong(counted.group(1));
    }
  }

  private void countAfter() {
    after = new Counters();
    stage = Stage.COUNTING;
    count(after, this::follow);
    showStatement();
    exchange.drain();
  }

  /**
   * Whoever looks in {@code pg_stat_activity} for the holder of a lock is to find the statement
   * there, and not the probe. A comment does that, and cannot fail while it is in ASCII.
   */
  private void showStatement() {
    String comment = "-- " + UNSHOWN.matcher(text).replaceAll(" ");
    FramedMessage close = FramedMessage.about('C', 'S', PORTAL);
    exchange.sendOwn(close, this::follow);
    exchange.sendOwn(FramedMessage.parse(PORTAL, comment, List.of()), this::follow);
    exchange.sendOwn(close, this::follow);
  }

  /** Whether a commit would run triggers whose writes have to be probed. */
  boolean owesTriggers() {
    return !tables.isEmpty()
        && exchange.predicted.standing() != PredictedStatus.Standing.FAILED_BLOCK
        && ((hasUnprobedTriggers && mayHave(Effect.DEFERS_TRIGGER)) || mayWriteByCursor());
  }

  private boolean mayWriteByCursor() {
    return holdsCursor && (mayHave(Effect.WRITES_INDIRECTLY) || mayHave(Effect.WRITES_ANYTHING));
  }

  /** Gives whether the commit that is next has to wait, as its triggers are run ahead of it. */
  boolean holdsBackCommit() {
    if (exchange.skips() || !owesTriggers()) {
      return false;
    }
    boolean isOutOfSight = mayWriteByCursor() || mayHave(Effect.DEFERS_AGAIN);
    onTransactionEnd();
    exchange.group.rollsBackFailure = true;
    begin(Subject.DEFERRED_TRIGGERS);
    if (isOutOfSight) {
      // Running triggers early ends all deferring, which some of them need.
      judgeUnheld();
    } else {
      countBefore();
      run("SET CONSTRAINTS ALL IMMEDIATE", _ -> {}, Probe::isUnseenOfTriggers);
      countAfter();
    }
    return true;
  }

  private static boolean isUnseenOfTriggers(FramedMessage reply) {
    return reply.type() == 'N' ? reply.field('C').equals(NO_TRANSACTION_BLOCK) : isUnseen(reply);
  }

  private boolean mayHave(Effect effect) {
    return pool.watchOf(connection).graph().consequencesOf(transcript().code).has(effect);
  }

  void onTransactionEnd() {
    holdsCursor = false;
    hasUnprobedTriggers = false;
  }

  /** Takes the next step once all has been answered, and gives whether there was one. */
  boolean advance() {
    if (!isUnderWay()) {
      return false;
    }
    if (stage == Stage.MEASURING_APART) {
      onMeasuredApart();
    } else if (stage == Stage.ENDING) {
      onEnded();
    } else if (exchange.hasFailed()) {
      end();
    } else if (stage == Stage.RUNNING) {
      countAfter();
    } else if (stage == Stage.COUNTING) {
      attribute();
    } else if (stage == Stage.ATTRIBUTING) {
      describe(suspects().rows());
    } else if (stage == Stage.DESCRIBING) {
      RowSearch described = Objects.requireNonNull(search);
      ask(Stage.SEEKING, described.rowsSql(), described::onRow);
    } else {
      judge();
    }
    return true;
  }

  private void attribute() {
    String sql = after.locksSql(before, suspects().partitions());
    if (sql == null) {
      describe(suspects().rows());
    } else {
      ask(Stage.ATTRIBUTING, sql, after::onLocked);
    }
  }

  private void describe(List<StaleRows> rows) {
    RowSearch started = new RowSearch(rows, table -> after.since(before, table));
    search = started;
    ask(Stage.DESCRIBING, started.columnsSql(mayReadCatalog(), endsWithWrite), started::onColumn);
  }

  private boolean mayReadCatalog() {
    return !connection.residue().hidesCatalog();
  }

  private void ask(Stage next, @Nullable String sql, Consumer<List<@Nullable String>> onRow) {
    if (sql == null) {
      judge();
    } else {
      stage = next;
      run(sql, onRow, this::follow);
      showStatement();
      exchange.drain();
    }
  }

  private void judge() {
    RowSearch done = Objects.requireNonNull(search);
    StaleRows hit = done.hit();
    if (hit != null) {
      refuse(hit);
      return;
    }
    List<Counters.Change> changes =
        suspects().targets().stream().map(table -> after.since(before, table)).toList();
    // A trigger may give a new row other values than its statement does.
    boolean isTagExact =
        subject == Subject.STATEMENT
            && Counters.Change.areOfExactly(changes, taggedRows)
            && !(changes.stream().anyMatch(it -> it.inserted() > 0)
                && mayHave(Effect.WRITES_INDIRECTLY));
    Stream<Long> unsure =
        suspects().tables().stream()
            .filter(table -> after.since(before, table).isAny())
            .filter(table -> !(isTagExact && suspects().spared().contains(table)));
    List<Long> touched = Stream.concat(unsure, done.doubtedTables()).distinct().toList();
    if (isRechecked || touched.isEmpty()) {
      end();
      return;
    }
    // A row that has gone may have been made again at any time until the statement ran.
    long afterToken = pool.tokens.exactly(connection.residue().server, after.position());
    if (afterToken > positionToken) {
      positionToken = afterToken;
      owner.tell(new Note.Position(suspects().id(), afterToken).message());
    }
    boolean isAnswered = subject == Subject.STATEMENT && exchange.endsGroupInBlock();
    askSite(
        touched, isTagExact, isAnswered ? Note.Touched.Stage.ANSWERED : Note.Touched.Stage.HELD);
  }

  private void askSite(List<Long> touched, boolean isTagExact, Note.Touched.Stage how) {
    if (positionToken == 0) {
      pool.timeline.hurry(site);
    } else {
      pool.timeline.hurryTo(site, positionToken);
    }
    owner.tell(new Note.Touched(suspects().id(), touched, isTagExact, how).message());
    if (how == Note.Touched.Stage.ANSWERED) {
      stage = Stage.ANSWERING;
    } else {
      awaitRecheck();
    }
  }

  private void awaitRecheck() {
    stage = Stage.RECHECKING;
    exchange.tasks.begin(InternalTasks.Kind.RECHECK);
  }

  /** Whether the site has yet to say if a statement, whose tag it lacks, may stand. */
  boolean holdsForSite() {
    return stage == Stage.RECHECKING && subject != Subject.ANSWERED_STATEMENT;
  }

  void onGroupEnd() {
    if (stage == Stage.ANSWERING) {
      subject = Subject.ANSWERED_STATEMENT;
      awaitRecheck();
    } else {
      drop();
    }
  }

  void onRecheck(Note.Recheck recheck) {
    recheck.later().forEach(later -> revised.put(later.id(), later));
    isRechecked = subject != Subject.WAITING_STATEMENT;
    lateError = new byte[0];
    if (subject == Subject.WAITING_STATEMENT) {
      subject = Subject.STATEMENT;
      stage = Stage.READY;
      maybeRevise();
    } else if (recheck.isClear()) {
      drop();
    } else if (exchange.predicted.standing() == PredictedStatus.Standing.FAILED_BLOCK
        && subject == Subject.ANSWERED_STATEMENT) {
      stage = Stage.ENDING;
    } else if (recheck.isUndecided()) {
      refuse(new SqlException(SqlState.OVERLOADED, StaleRows.UNDECIDED), "");
    } else if (subject == Subject.UNHELD_STATEMENT) {
      refuse(recheck.rows().getFirst());
    } else {
      describe(Objects.requireNonNull(search).unsettledAmong(recheck.rows()));
    }
    exchange.tasks.end(InternalTasks.Kind.RECHECK);
  }

  /** The statement's counters have been read already, so its new suspects may name no others. */
  private void maybeRevise() {
    Note.Suspects again = revised.remove(suspects().id());
    if (again != null
        && tables.containsAll(again.tables())
        && again.rows().stream().allMatch(stale -> tables.contains(stale.table()))) {
      suspects = again;
    }
  }

  private void refuse(StaleRows hit) {
    refuse(new SqlException(SqlState.SERIALIZATION_FAILURE, StaleRows.REFUSAL), hit.detail());
  }

  /** No such portal exists, and its name tells whoever reads PostgreSQL's log what has happened. */
  private void refuse(SqlException reason, String detail) {
    refusal = FramedMessage.error("ERROR", reason).withDetail(detail);
    exchange.sendOwn(FramedMessage.about('D', 'P', REFUSED), this::follow);
    end();
  }

  /** The error that the client gets for one of PostgreSQL's. */
  FramedMessage translate(FramedMessage error) {
    FramedMessage instead = refusal;
    refusal = null;
    return instead != null && error.field('M').contains(REFUSED) ? instead : error;
  }

  private void end() {
    stage = Stage.ENDING;
    if (subject == Subject.ANSWERED_STATEMENT) {
      exchange.sendOwn(FramedMessage.SYNC, this::follow);
    } else {
      exchange.drain();
    }
  }

  private void onEnded() {
    if (subject == Subject.ANSWERED_STATEMENT) {
      owner.tell(new Note.Rechecked(lateError).message());
    }
    drop();
  }

  /** Takes the replies to what follows the statement, whose tag gives way to an error. */
  private boolean follow(FramedMessage reply) {
    if (reply.type() != 'E' || reply.isFatal()) {
      return isUnseen(reply);
    }
    if (subject == Subject.ANSWERED_STATEMENT) {
      transcript().wasUndone = true;
      lateError = translate(reply).bytes();
      return true;
    }
    if (subject == Subject.STATEMENT) {
      exchange.dropCompletion();
    }
    return false;
  }

  private static boolean isUnseen(FramedMessage reply) {
    return "EAS".indexOf(reply.type()) < 0;
  }

  /** The connection keeps the statement, unless the transaction could list it or drop it unseen. */
  private void count(Counters counters, Predicate<FramedMessage> takes) {
    String sql = tables.isEmpty() ? Counters.POSITION_SQL : Counters.sql(mayReadCatalog());
    List<String> values = tables.isEmpty() ? List.of() : List.of(Counters.arrayOf(tables));
    String name = tables.isEmpty() ? "tidemark position" : "tidemark counters";
    HeldStatements held = connection.statements;
    if (transcript().foresees(Effect.RELEASES)
        || transcript().foresees(Effect.LISTS_PREPARED)
        || transcript().foresees(Effect.RUNS_UNREAD_CODE)) {
      run(sql, values, counters::add, takes);
      return;
    }
    if (!held.useShared(name, OWN_STATEMENT)) {
      exchange.sendOwn(FramedMessage.about('C', 'S', name), takes);
      exchange.sendOwn(
          FramedMessage.parse(name, sql, List.of()),
          reply -> {
            if (reply.type() == '1') {
              held.addShared(name, OWN_STATEMENT);
            }
            return takes.test(reply);
          });
    }
    exchange.sendOwn(FramedMessage.bind(PORTAL, name, values), takes);
    execute(counters::add, takes);
  }

  private void run(
      String sql, Consumer<List<@Nullable String>> onRow, Predicate<FramedMessage> takes) {
    run(sql, List.of(), onRow, takes);
  }

  /** It is closed first as well, since an error skips the closing afterwards. */
  private void run(
      String sql,
      List<String> values,
      Consumer<List<@Nullable String>> onRow,
      Predicate<FramedMessage> takes) {
    FramedMessage close = FramedMessage.about('C', 'S', PORTAL);
    exchange.sendOwn(close, takes);
    exchange.sendOwn(FramedMessage.parse(PORTAL, sql, List.of()), takes);
    exchange.sendOwn(FramedMessage.bind(PORTAL, PORTAL, values), takes);
    exchange.sendOwn(close, takes);
    execute(onRow, takes);
  }

  private void execute(Consumer<List<@Nullable String>> onRow, Predicate<FramedMessage> takes) {
    exchange.sendOwn(
        FramedMessage.execute(PORTAL),
        reply -> {
          if (reply.type() == 'D') {
            onRow.accept(reply.values());
          }
          return takes.test(reply);
        });
    exchange.sendOwn(FramedMessage.about('C', 'P', PORTAL), takes);
  }
}
