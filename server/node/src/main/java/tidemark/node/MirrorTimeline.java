package tidemark.node;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.gateway.tokens.Timeline;
import tidemark.log.Frame;
import tidemark.origin.CommitLog;
import tidemark.origin.Database;
import tidemark.passthrough.wire.SavedRows;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.mirror.Mirror;

/** Follows a mirror for the pool, which asks from a thread of its own. */
public final class MirrorTimeline implements Timeline, CommitLog.LogListener {
  private static final long TIMING_PERIOD_NANOS = 100 * Scheduler.MILLIS;

  /** A mirror that is later than this is in trouble, and the site may have a better log. */
  private static final long MAX_PROOF_NANOS = 50 * Scheduler.MILLIS;

  private record Question(SavedRows rows, long token, Consumer<Boolean> then) {}

  private final Scheduler scheduler;
  private final Database database;
  private final Mirror mirror;
  private final Offsets offsets;
  private final Consumer<String> hurryFeed;

  /** The sites for which a seal is about to be asked. */
  private final Set<String> due = ConcurrentHashMap.newKeySet();

  /** For each site that waits for an expected seal, its highest token. */
  private final Map<String, Long> awaited = new HashMap<>();

  private final RowStamps stamps = new RowStamps();

  /** Those that wait for the log. Each holds one of the pool's connections. */
  private final Set<Question> questions = new LinkedHashSet<>();

  private int expectedSeals;
  private long timedNanos;
  private volatile boolean isTiming;
  private volatile long lastLagNanos;
  private volatile boolean leads;
  private volatile long closedTs;

  /** Call it on the scheduler's thread. */
  public MirrorTimeline(
      Offsets offsets,
      Scheduler scheduler,
      Database database,
      Mirror mirror,
      String self,
      Consumer<String> hurryFeed) {
    this.scheduler = scheduler;
    this.offsets = offsets;
    this.database = database;
    this.mirror = mirror;
    this.hurryFeed = hurryFeed;
    database.follow(this);
    catchUp();
    scheduler.repeat(
        100 * Scheduler.MILLIS,
        () -> {
          leads = self.equals(database.leader());
          catchUp(); // A store that is sent whole comes with no frame.
        });
  }

  @Override
  public boolean leads() {
    return leads;
  }

  @Override
  public long lagNanos() {
    long nowNanos = scheduler.nowNanos();
    long sinceNanos = nowNanos - timedNanos;
    if (isTiming) {
      return Math.max(lastLagNanos, sinceNanos);
    }
    if (sinceNanos > TIMING_PERIOD_NANOS) {
      // The last figure says nothing after a quiet spell.
      lastLagNanos = sinceNanos > lastLagNanos + Scheduler.SECONDS ? 0 : lastLagNanos;
      timedNanos = nowNanos;
      isTiming = true;
      scheduler.execute(
          () ->
              database.prove(
                  Reply.of(
                      _ -> onTimed(scheduler.nowNanos() - nowNanos),
                      _ -> onTimed(Scheduler.SECONDS))));
    }
    return lastLagNanos;
  }

  private void onTimed(long nanos) {
    lastLagNanos = nanos;
    isTiming = false;
  }

  @Override
  public void onFrame(Frame frame) {
    catchUp();
    stamps.onFrame(frame, Objects.requireNonNull(database.history()).epochs().current());
    questions.removeIf(this::tryToAnswer);
  }

  @Override
  public void onBreak() {
    stamps.onBreak();
  }

  @Override
  public void proveUnchanged(SavedRows rows, long token, Consumer<Boolean> then) {
    Question question = new Question(rows, token, then);
    scheduler.execute(
        () -> {
          if (!tryToAnswer(question)) {
            questions.add(question);
            scheduler.schedule(MAX_PROOF_NANOS, () -> giveUp(question));
          }
        });
  }

  private boolean tryToAnswer(Question question) {
    boolean mayHaveChanged = stamps.mayHaveChanged(question.rows);
    if (!mayHaveChanged && stamps.closedTs() < question.token) {
      return false;
    }
    question.then.accept(!mayHaveChanged);
    return true;
  }

  private void giveUp(Question question) {
    if (questions.remove(question)) {
      question.then.accept(false);
    }
  }

  private void catchUp() {
    closedTs = database.closedTs();
    offsets.onTimestamp(closedTs);
  }

  @Override
  public long closedTs() {
    return closedTs;
  }

  @Override
  public void setIdleRestores(Set<Integer> processes) {
    mirror.setIdleRestores(processes);
  }

  @Override
  public void expectWrites() {
    scheduler.execute(
        () -> {
          expectedSeals++;
          database.prove(Reply.of(_ -> onExpectedSeal(), _ -> onExpectedSeal()));
        });
  }

  private void onExpectedSeal() {
    expectedSeals--;
    awaited.keySet().forEach(hurryFeed);
    awaited.entrySet().removeIf(site -> !leaveToExpectedSeal(site.getKey(), site.getValue()));
  }

  @Override
  public void hurryTo(String site, long token) {
    scheduler.execute(
        () -> {
          if (leaveToExpectedSeal(site, token)) {
            awaited.merge(site, token, Math::max);
          }
        });
  }

  /** If it gives false, it has seen to the site itself. */
  private boolean leaveToExpectedSeal(String site, long token) {
    if (token <= database.closedTs()) {
      hurryFeed.accept(site);
      return false;
    }
    if (expectedSeals == 0) {
      hurry(site);
    }
    return expectedSeals > 0;
  }

  @Override
  public void hurry(String site) {
    if (due.add(site)) {
      scheduler.execute(
          () -> {
            due.remove(site);
            database.prove(Reply.of(_ -> hurryFeed.accept(site), _ -> {}));
          });
    }
  }
}
