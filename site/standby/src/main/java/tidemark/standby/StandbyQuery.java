package tidemark.standby;

import static tidemark.standby.Refusals.because;
import static tidemark.standby.Refusals.unfit;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.standby.Finding;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.effects.Portability.Needs;
import tidemark.pgclient.effects.Portability.Trait;

/** One query's way: in at the gate, to a seat, to the standby, and out at the gate again. */
final class StandbyQuery {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  /** The least that a transaction's later query is given, since that cannot go home alone. */
  private static final long LATER_QUERY_NANOS = 30 * Scheduler.SECONDS;

  /** Well short of when a connection closes without its backend's word. */
  private static final long OBEYING_NANOS = 500 * Scheduler.MILLIS;

  private final StandbyQueries visits;
  private final Inquiry inquiry;
  private final SessionIdentity identity;
  private final Reply<Finding> reply;

  /** Null if the query is a transaction by itself. */
  private final @Nullable Stay stay;

  /** That of its transaction's first query; null unless this is a later one. */
  private final Gate.@Nullable Pass<PortableQueries> first;

  private Gate.@Nullable Pass<PortableQueries> pass;

  /** Set while the query runs there. */
  private @Nullable StandbyConnection running;

  private @Nullable QueryExchange exchange;

  /** Counted in checks, so that a pause of this process is not taken for the standby's. */
  private long ranNanos;

  private final long beganNanos;
  private long bytes;
  private boolean isOver;

  StandbyQuery(StandbyQueries visits, Inquiry inquiry, @Nullable Stay stay, Reply<Finding> reply) {
    this.visits = visits;
    this.inquiry = inquiry;
    this.stay = stay;
    this.reply = reply;
    beganNanos = visits.scheduler.nowNanos();
    first = stay == null ? null : stay.first;
    identity = SessionIdentity.of(inquiry.login(), inquiry.profile(), inquiry.changed());
  }

  void begin() {
    if (first == null) {
      visits.gate.admit(inquiry.history(), inquiry.floor(), then(this::onAdmitted));
    } else {
      visits.gate.readmit(first, then(this::onAdmitted));
    }
  }

  /** Stops a query whose answer would be of no use, or may never come. */
  void maybeAbort(long elapsedNanos) {
    if (running == null || exchange == null || pass == null) {
      return;
    }
    ranNanos += elapsedNanos;
    if (!reply.isWanted()) {
      fail(because("the query was cancelled"));
    } else if (!visits.gate.honours(pass)) {
      fail(because("it, the primary or the schema changed as the query ran"));
    } else if (exchange.isUnheard() && ranNanos > pass.patienceNanos()) {
      // The others may have stopped too, and each would cost a read this wait.
      visits.pool.discardIdle();
      fail(because("its backend has not taken the query"));
    } else if (!hasOwnTimeout()
        && (first == null || ranNanos > LATER_QUERY_NANOS)
        && visits.paces.isOverdue(inquiry.sql(), ranNanos)) {
      giveUp(running);
    }
  }

  /** Only a backend that obeys the cancel was working, and so earns the next query more time. */
  private void giveUp(StandbyConnection standbyConnection) {
    long cancelledNanos = visits.scheduler.nowNanos();
    running = null;
    visits.pool.abort(
        standbyConnection,
        () -> {
          if (visits.scheduler.nowNanos() - cancelledNanos < OBEYING_NANOS) {
            visits.paces.note(inquiry.sql(), ranNanos);
          }
        });
    fail(because("the query takes longer there than it was given"));
  }

  /** The site then bounds the wait, and going home would begin that time again. */
  private boolean hasOwnTimeout() {
    String changed = inquiry.changed().get("statement_timeout");
    String timeout =
        changed == null || SessionIdentity.isReset(changed)
            ? inquiry.profile().settings().getOrDefault("statement_timeout", "0")
            : changed;
    return timeout.matches(".*[1-9].*");
  }

  private <T> Reply<T> then(Consumer<T> next) {
    return Reply.of(
        value -> {
          try {
            next.accept(value);
          } catch (SqlException reason) {
            fail(reason);
          }
        },
        this::fail);
  }

  private void onAdmitted(Gate.Pass<PortableQueries> given) {
    pass = given;
    Needs needs = given.survey().on(inquiry);
    identity.requireKnown(needs.settings(), inquiry.unseen() != Inquiry.Unseen.NOTHING);
    if (needs.has(Trait.DRAWS_RANDOM_NUMBERS) && inquiry.unseen() == Inquiry.Unseen.ANY_STATE) {
      throw unfit("its session may have set a seed on the primary");
    }
    if (needs.has(Trait.MAY_SEARCH_BY_DEFAULT)) {
      given.survey().requireProved(identity.searchConfiguration());
    }
    // The wait for the primary's clock takes about as long as a trip.
    if (needs.has(Trait.READS_CLOCK) && (first == null || given.isClockBehind())) {
      throw unfit("the query may read the clock, which only the primary has");
    }
    // Tools such as pg_dump begin with the catalog, and go on to what only the primary can do.
    if (stay != null && first == null && !needs.has(Trait.READS_RELATIONS)) {
      throw unfit("its transaction does not begin with a query of a table");
    }
    if (stay != null && first != null) {
      run(stay.takeSeat(), given, needs);
    } else {
      visits.pool.take(
          new StandbyConnection.Key(given.era(), identity.fixed()),
          then(standbyConnection -> run(standbyConnection, given, needs)));
    }
  }

  private void run(
      StandbyConnection standbyConnection, Gate.Pass<PortableQueries> given, Needs needs) {
    running = standbyConnection;
    String settings = standbyConnection.changeTo(identity);
    // The rollback at the end undoes them.
    standbyConnection.connection.isRetired |= first != null && !settings.isEmpty();
    List<String> before =
        List.of(
            // A routine's plan may have kept a value, which the primary would work out again.
            settings + (needs.has(Trait.RUNS_ROUTINES) ? "DISCARD PLANS" : ""),
            stay != null && first == null ? BEGIN : "");
    boolean mayKeepPlan =
        identity.fixed().equals(standbyConnection.key.fixed())
            && !needs.has(Trait.RUNS_ROUTINES)
            && !needs.has(Trait.READS_CLOCK);
    exchange =
        new QueryExchange(
            standbyConnection.connection,
            this::takeRoom,
            then(replies -> onHeard(replies, given, needs)));
    exchange.put(before, inquiry, mayKeepPlan);
  }

  private boolean takeRoom(int more) {
    bytes += more;
    return visits.charge(more);
  }

  private void onHeard(Finding.Replies replies, Gate.Pass<PortableQueries> given, Needs needs) {
    StandbyConnection standbyConnection = Objects.requireNonNull(running);
    if (!given.survey().knowsAll(Objects.requireNonNull(exchange).relationIds)) {
      throw because("the query has read a relation that is new, altered or already gone");
    }
    if (replies.error() == null && !(inquiry.form() instanceof Inquiry.Described)) {
      visits.paces.note(inquiry.sql(), ranNanos);
    }
    // After an error there is no witness, so code that was never judged may have left state.
    standbyConnection.connection.isRetired |= replies.error() != null;
    running = null;
    if (stay == null) {
      visits.pool.giveBack(standbyConnection);
    } else {
      stay.keep(standbyConnection, given);
    }
    FramedMessage error = replies.error();
    if (error != null && (first == null || !isOfQuery(error))) {
      String reason = "the query failed there, with " + error.field('C');
      throw isPassing(error) ? because(reason) : unfit(reason);
    }
    visits.gate.confirm(
        given,
        needs.has(Trait.READS_CLOCK),
        then(
            token -> {
              // An error releases the locks that the witness goes by.
              if (error != null && !visits.gate.wasUnstirred(given)) {
                throw because("the query failed there while a relation was changing");
              }
              end();
              long nowNanos = visits.scheduler.nowNanos();
              visits.gate.waits.onRead(nowNanos - beganNanos, nowNanos);
              UUID history = given.era().primary().history();
              reply.succeed(
                  new Finding(
                      replies, needs.tables(), history, given.sinceTs(), token, given.lineage()));
            }));
  }

  /** Whether it is of a conflict, a lock or a shutdown, so that a retry may well succeed there. */
  private static boolean isPassing(FramedMessage error) {
    return error.field('C').matches("40001|40P01|55P03|57...")
        && !error.field('R').equals("exec_stmt_raise");
  }

  /** Whether the primary would have failed too. */
  private static boolean isOfQuery(FramedMessage error) {
    return error.field('C').matches("(0A|2[0-3F]|3F|42|P0)...");
  }

  private void fail(SqlException reason) {
    if (running != null) {
      visits.pool.abort(running, () -> {});
      running = null;
    }
    if (!isOver) {
      end();
      reply.fail(reason);
    }
  }

  private void end() {
    isOver = true;
    visits.onEnd(this, bytes);
  }
}
