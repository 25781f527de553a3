package tidemark.standby;

import static tidemark.standby.Refusals.because;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.standby.Inquiry.Floor;

/**
 * Decides when a query may begin on the standby, and when its answer may be given. A timestamp is a
 * position in the WAL plus an offset, so the standby's progress can be held against the site's log.
 *
 * <ol>
 *   <li>Before the query, the standby has replayed a seal that reaches the read's floor. The floor
 *       itself would not do, as a timestamp between two seals stands for the later one.
 *   <li>After it, a new look gives a position that covers all that the query saw. That is its
 *       token.
 *   <li>The answer waits until the log has reached the token. A standby shows commits that the
 *       primary does not show yet, and a seal waits for those.
 *   <li>The {@link Era} is then the same as before the query. So the positions are of one WAL, and
 *       the query has run under the catalog and the settings that were surveyed.
 * </ol>
 *
 * <p>A transaction has one era. Files, indexes and rights obey no snapshot, and a migration waits
 * only for the readers on the primary.
 *
 * @param <S> what a survey finds
 */
final class Gate<S> {
  /** A standby that has lacked a seal for longer than this is not waited for. */
  static final long MAX_LAG_NANOS = 100 * Scheduler.MILLIS;

  /** For a read that can still go home. */
  static final long PATIENCE_NANOS = 500 * Scheduler.MILLIS;

  /** For one whose transaction would fail. */
  static final long LONG_PATIENCE_NANOS = 2 * Scheduler.SECONDS;

  private static final long TICK_NANOS = 5 * Scheduler.MILLIS;
  private static final long POLL_NANOS = Scheduler.MILLIS / 4;
  private static final long IDLE_LOOK_NANOS = 50 * Scheduler.MILLIS;

  /** Longer than any read may be stale. */
  private static final long SEAL_MEMORY_NANOS = Promises.STALENESS_NANOS + Scheduler.SECONDS;

  private final SqlException behind = because("it lacks what the read needs");
  private final SqlException ahead = because("it is ahead of the site's log");
  private final SqlException stalled = because("the site's log has stalled");
  private final SqlException clockAhead = Refusals.unfit("its clock is ahead of the primary's");

  /** All that has to stay the same, from before a query until the log has reached its token. */
  record Era(LogMoment.Primary primary, long redefinedTs, Look.Server server) {
    boolean hasServersOf(Era other) {
      return primary.equals(other.primary) && server.equals(other.server);
    }
  }

  /**
   * Lets a query begin.
   *
   * @param sinceTs a seal that the standby had replayed before the query's snapshot
   * @param beganTs one that it had replayed before the query itself
   * @param isClockBehind whether its time may be earlier than one that the log has had
   */
  record Pass<S>(
      Era era,
      long lineage,
      S survey,
      long sinceTs,
      long beganTs,
      boolean isClockBehind,
      long patienceNanos) {}

  /** Its attempt gives null while it has to wait, and throws the reason if it never will pass. */
  private record Waiter<T>(
      Supplier<@Nullable T> attempt, long deadlineNanos, SqlException whyLate, Reply<T> reply) {}

  final LogWaits waits = new LogWaits();

  private final Scheduler scheduler;
  private final Supplier<@Nullable LogMoment> logs;
  private final Consumer<Reply<Look>> watch;
  private final Surveys<S> surveys;

  /** The timestamps that the log has lately been seen to close, and when. */
  private final NavigableMap<Long, Long> seals = new TreeMap<>();

  private List<Waiter<?>> waiters = new ArrayList<>();
  private @Nullable LogMoment log;
  private @Nullable Look look;
  private @Nullable Era era;
  private SqlException whyNoLook = because("it has not been reached yet");
  private LineageCheck lineageCheck = new LineageCheck();

  /** Counts the changes of either server. */
  private long lineage;

  private long looksBegun;
  private long looksEnded;
  private long looksWanted;

  /** When the last look that has ended began. */
  private long lookNanos;

  private boolean willPoll;

  /**
   * Starts looking.
   *
   * @param watch takes a look, and always replies, but never before it returns
   */
  Gate(
      Scheduler scheduler,
      Supplier<@Nullable LogMoment> logs,
      Consumer<Reply<Look>> watch,
      Surveys.Surveyor<S> surveyor) {
    this.scheduler = scheduler;
    this.logs = logs;
    this.watch = watch;
    surveys = new Surveys<>(scheduler, surveyor);
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  /** Waits, for a moment, until the standby has all up to a floor. */
  void admit(UUID history, Floor floor, Reply<Pass<S>> reply) {
    await(() -> tryAdmit(history, floor), PATIENCE_NANOS, behind, reply);
  }

  /**
   * The same for a later query of a transaction, which has its snapshot already. The standby may
   * lag, but the log must be fresh, since only that tells of a right that has been withdrawn.
   */
  void readmit(Pass<S> first, Reply<Pass<S>> reply) {
    await(() -> tryReadmit(first), LONG_PATIENCE_NANOS, stalled, reply);
  }

  /**
   * For a query that has just ended. Gives its token, once its answer may be shown.
   *
   * @param readsClock if so, it also waits until the primary's clock has shown the standby's time
   */
  void confirm(Pass<S> pass, boolean readsClock, Reply<Long> reply) {
    Confirmation confirmation = new Confirmation(pass, readsClock, wantLook());
    await(confirmation::attempt, pass.patienceNanos, readsClock ? clockAhead : ahead, reply);
  }

  /** Why it would not admit a read with this floor; null if it would, or if that will soon pass. */
  @Nullable String obstacle(long floorTs) {
    try {
      requireKin();
      surveys.requireNoFailure();
      Long seal = seals.ceilingKey(floorTs);
      return seal != null && replayedTs() < seal && isLagging() ? "it is over 2 s behind" : null;
    } catch (SqlException reason) {
      return reason.getMessage();
    }
  }

  /** Whether a query that has begun could still be confirmed. */
  boolean honours(Pass<S> pass) {
    return pass.era.equals(era);
  }

  /** Whether a query that has been confirmed can have met no relation that came and went. */
  boolean wasUnstirred(Pass<S> pass) {
    return log != null && log.isUnstirredSince().test(pass.beganTs);
  }

  /** For how long the log has had a seal that the standby lacked at the last look. */
  long lagNanos() {
    Map.Entry<Long, Long> lacked = era == null ? null : seals.higherEntry(replayedTs());
    return lacked == null ? 0 : Math.max(0, lookNanos - lacked.getValue());
  }

  private @Nullable Pass<S> tryAdmit(UUID history, Floor floor) {
    Era now = requireKin();
    if (!now.primary.history().equals(history)) {
      throw because("the log has begun again");
    }
    long floorTs = floor.lineage() == lineage ? floor.lesserTs() : floor.ts();
    Long needed = seals.ceilingKey(Math.max(floorTs, now.redefinedTs));
    boolean isReached = needed != null && replayedTs() >= needed;
    if (!isReached && isLagging()) {
      throw because("it lags behind what the read needs");
    }
    S survey = surveys.require(now);
    if (scheduler.nowNanos() - seals.lastEntry().getValue() > PATIENCE_NANOS) {
      throw stalled;
    }
    if (isReached) {
      long sinceTs = Objects.requireNonNull(seals.floorKey(replayedTs()));
      return new Pass<>(now, lineage, survey, sinceTs, sinceTs, isClockBehind(), PATIENCE_NANOS);
    }
    if (needed != null && scheduler.nowNanos() - lookNanos >= POLL_NANOS) {
      wantLook();
    }
    return null;
  }

  private @Nullable Pass<S> tryReadmit(Pass<S> first) {
    requireEraOf(first);
    if (!Objects.requireNonNull(log).isFresh()) {
      return null;
    }
    long beganTs = Objects.requireNonNullElse(seals.floorKey(replayedTs()), first.sinceTs);
    return new Pass<>(
        first.era,
        lineage,
        first.survey,
        first.sinceTs,
        beganTs,
        first.isClockBehind,
        LONG_PATIENCE_NANOS);
  }

  private final class Confirmation {
    private final Pass<S> pass;
    private final boolean readsClock;
    private final long firstLook;
    private @Nullable Look after;
    private long afterNanos;
    private boolean hasWaited;

    Confirmation(Pass<S> pass, boolean readsClock, long firstLook) {
      this.pass = pass;
      this.readsClock = readsClock;
      this.firstLook = firstLook;
    }

    @Nullable Long attempt() {
      requireEraOf(pass);
      if (after == null && looksEnded >= firstLook) {
        after = look;
        afterNanos = scheduler.nowNanos();
      }
      if (after == null || log == null) {
        return null;
      }
      long token = after.replayed() + pass.era.primary.walOffset() + (after.isAtRest() ? 0 : 1);
      boolean isShown = !readsClock || log.clockMicros() >= after.clockMicros();
      if (log.closedTs() < token || !isShown) {
        hasWaited = true;
        return null;
      }
      if (hasWaited && !readsClock) {
        long nanos = scheduler.nowNanos() - afterNanos;
        waits.onWait(nanos, after.clockMicros() - after.commitMicros() + nanos / 1_000);
      }
      return token;
    }
  }

  private Era requireKin() {
    if (era == null) {
      throw look == null ? whyNoLook : because("the node does not follow PostgreSQL yet");
    }
    if (!era.server.isInRecovery()) {
      throw because("it has been promoted, or is no standby");
    }
    if (!lineageCheck.isProved()) {
      throw because("it has not been seen to replay what this primary commits");
    }
    return era;
  }

  private void requireEraOf(Pass<S> pass) {
    Era now = requireKin();
    if (!now.hasServersOf(pass.era)) {
      throw because("it or the primary has been restarted, reloaded or replaced");
    }
    if (!now.equals(pass.era)) {
      throw because("the schema, a right or a setting has changed");
    }
  }

  private long replayedTs() {
    return Objects.requireNonNull(look).replayed()
        + Objects.requireNonNull(log).primary().walOffset();
  }

  private boolean isLagging() {
    return lagNanos() > MAX_LAG_NANOS;
  }

  private boolean isClockBehind() {
    return Objects.requireNonNull(look).clockMicros() + (scheduler.nowNanos() - lookNanos) / 1_000
        < Objects.requireNonNull(log).clockMicros();
  }

  private <T> void await(
      Supplier<@Nullable T> attempt, long patienceNanos, SqlException whyLate, Reply<T> reply) {
    observe();
    serve(new Waiter<>(attempt, scheduler.nowNanos() + patienceNanos, whyLate, reply));
    keepMoving();
  }

  private <T> void serve(Waiter<T> waiter) {
    T outcome;
    try {
      outcome = waiter.attempt.get();
    } catch (SqlException reason) {
      waiter.reply.fail(reason);
      return;
    }
    if (outcome != null) {
      waiter.reply.succeed(outcome);
    } else if (scheduler.nowNanos() > waiter.deadlineNanos) {
      waiter.reply.fail(waiter.whyLate);
    } else {
      waiters.add(waiter);
    }
  }

  private void tick() {
    boolean seeksLineage = era != null && era.server.isInRecovery() && !lineageCheck.isProved();
    if (seeksLineage || scheduler.nowNanos() - lookNanos >= IDLE_LOOK_NANOS) {
      looksWanted = Math.max(looksWanted, looksEnded + 1);
    }
    proceed();
    Long defined = era == null ? null : seals.ceilingKey(era.redefinedTs);
    if (era != null && defined != null && lineageCheck.isProved() && replayedTs() >= defined) {
      surveys.maybeBegin(era);
    }
  }

  private void proceed() {
    observe();
    if (!waiters.isEmpty()) {
      List<Waiter<?>> due = waiters;
      waiters = new ArrayList<>();
      due.forEach(this::serve);
    }
    keepMoving();
  }

  private void observe() {
    LogMoment.Primary before = log == null ? null : log.primary();
    log = logs.get();
    if (log == null || !log.primary().equals(before)) {
      seals.clear();
    }
    if (log != null && seals.putIfAbsent(log.closedTs(), scheduler.nowNanos()) == null) {
      while (scheduler.nowNanos() - seals.firstEntry().getValue() > SEAL_MEMORY_NANOS
          && seals.size() > 1) {
        seals.pollFirstEntry();
      }
    }
    if (log == null || look == null) {
      era = null;
      return;
    }
    Era now = new Era(log.primary(), log.redefinedTs(), look.server());
    if (era == null || !era.hasServersOf(now)) {
      lineageCheck = new LineageCheck();
      lineage++;
    }
    era = now;
    lineageCheck.compare(log, look);
  }

  /** Gives the number of the first look that will have begun after this call. */
  private long wantLook() {
    looksWanted = looksBegun + 1;
    return looksWanted;
  }

  /** The log tells nobody when it has moved. */
  private void keepMoving() {
    if (looksWanted > looksBegun && looksBegun == looksEnded) {
      looksBegun++;
      long beganNanos = scheduler.nowNanos();
      watch.accept(
          Reply.of(
              found -> onLook(found, beganNanos),
              failure -> {
                whyNoLook = failure;
                onLook(null, beganNanos);
              }));
    }
    if (!waiters.isEmpty() && !willPoll) {
      willPoll = true;
      scheduler.schedule(
          POLL_NANOS,
          () -> {
            willPoll = false;
            proceed();
          });
    }
  }

  private void onLook(@Nullable Look found, long beganNanos) {
    look = found;
    lookNanos = beganNanos;
    looksEnded++;
    proceed();
  }
}
