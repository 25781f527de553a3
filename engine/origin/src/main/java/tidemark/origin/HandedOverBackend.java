package tidemark.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Gathering;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;

/**
 * A backend for sessions on another event loop than its own. A read is answered in place if it can
 * be. Other requests and their replies cross between the two.
 */
public final class HandedOverBackend implements Backend {
  /**
   * After this long the early changes are late, and a read waits for the log as it would without
   * them.
   */
  private static final long EARLY_PATIENCE_NANOS = 20 * Scheduler.MILLIS;

  /**
   * They are awaited for this long while home itself is behind, as in a bulk update or a change of
   * leader. Home could answer only after its seal, which comes later still.
   */
  private static final long HOME_BEHIND_NANOS = 1_200 * Scheduler.MILLIS;

  private record Waiting(
      Read read,
      LongSupplier enoughTs,
      long beganNanos,
      long sinceNanos,
      Reply<ReadResult> reply) {}

  private final Backend backend;
  private final LoopReader here;
  private final Scheduler clock;
  private final Executor sessionLoop;
  private final Executor requests;
  private final Executor replies;

  /**
   * They are tried again here as the early changes come, which spares the backend's thread each of
   * them. A session has only so many reads under way.
   */
  private List<Waiting> awaitingEarly = new ArrayList<>();

  public HandedOverBackend(Backend backend, Scheduler backendLoop, Executor sessionLoop) {
    this.backend = backend;
    this.clock = backendLoop;
    this.here = backend.newLoopReader();
    this.sessionLoop = sessionLoop;
    this.requests = new Gathering(sessionLoop, backendLoop);
    this.replies = new Gathering(backendLoop, sessionLoop);
  }

  @Override
  public void catalog(long token, long maxStalenessNanos, long waitedNanos, Reply<Catalog> reply) {
    requests.execute(() -> backend.catalog(token, maxStalenessNanos, waitedNanos, back(reply)));
  }

  @Override
  public void awaitLog(long token, long waitNanos, Reply<Boolean> reply) {
    requests.execute(() -> backend.awaitLog(token, waitNanos, back(reply)));
  }

  @Override
  public void read(Read read, long waitedNanos, Reply<ReadResult> reply) {
    read(read, read::token, waitedNanos, reply);
  }

  @Override
  public void read(Read read, LongSupplier enoughTs, Reply<ReadResult> reply) {
    read(read, enoughTs, 0, reply);
  }

  private void read(Read read, LongSupplier enoughTs, long waitedNanos, Reply<ReadResult> reply) {
    long reachedTs = backend.reachedTs();
    if (here.tryRead(read, reply)) {
      return;
    }
    Read rest = here.remainderOf(read);
    if (rest.mayPassEarly() && reachedTs < rest.token()) {
      long nowNanos = clock.nowNanos();
      awaitEarly(new Waiting(rest, enoughTs, nowNanos - waitedNanos, nowNanos, reply), reachedTs);
    } else {
      handOver(rest, waitedNanos, reply, true);
    }
  }

  private void awaitEarly(Waiting read, long reachedTs) {
    awaitingEarly.add(read);
    if (awaitingEarly.size() == 1) {
      backend.awaitBeyond(reachedTs, () -> sessionLoop.execute(this::retryAwaiting));
    }
  }

  private void retryAwaiting() {
    List<Waiting> due = awaitingEarly;
    awaitingEarly = new ArrayList<>();
    long reachedTs = backend.reachedTs();
    long nowNanos = clock.nowNanos();
    for (Waiting each : due) {
      if (waitsForHome(each, reachedTs, nowNanos)) {
        awaitEarly(each, reachedTs);
        continue;
      }
      Read read = each.read.asOf(Math.min(each.read.token(), each.enoughTs.getAsLong()));
      if (reachedTs < read.token() && nowNanos - each.sinceNanos < EARLY_PATIENCE_NANOS) {
        awaitEarly(each, reachedTs);
      } else if (!here.tryRead(read, each.reply)) {
        handOver(here.remainderOf(read), nowNanos - each.beganNanos, each.reply, true);
      }
    }
  }

  private boolean waitsForHome(Waiting waiting, long reachedTs, long nowNanos) {
    long token = waiting.read.token();
    return reachedTs < token
        && nowNanos - waiting.sinceNanos >= EARLY_PATIENCE_NANOS
        && nowNanos - waiting.beganNanos < HOME_BEHIND_NANOS
        && backend.isAheadOfHome(token);
  }

  @Override
  public void readAtOnce(Read read, Reply<ReadResult> reply) {
    var _ = here.tryRead(read, reply);
  }

  /** It comes back at most once, since its floor may have risen by then. */
  private void handOver(Read read, long waitedNanos, Reply<ReadResult> reply, boolean mayComeBack) {
    long beganNanos = clock.nowNanos() - waitedNanos;
    Reply<ReadResult> checked =
        Reply.of(
            result -> {
              if (here.mayStillServe(result)) {
                reply.succeed(handedOver(result));
              } else {
                read(read, clock.nowNanos() - beganNanos, reply);
              }
            },
            reply::fail,
            reply::isWanted);
    Runnable tryAgain =
        () -> {
          if (!here.tryRead(read, reply)) {
            handOver(read, clock.nowNanos() - beganNanos, reply, false);
          }
        };
    requests.execute(
        () -> {
          long allNanos = clock.nowNanos() - beganNanos;
          if (mayComeBack) {
            backend.readOrHandBack(read, allNanos, back(checked), () -> replies.execute(tryAgain));
          } else {
            backend.read(read, allNanos, back(checked));
          }
        });
  }

  @Override
  public void expect(List<Call> reads) {
    here.expect(reads);
    backend.expect(reads);
  }

  @Override
  public void write(Write write, long waitedNanos, Reply<WriteOutcome> reply) {
    requests.execute(() -> backend.write(write, waitedNanos, back(reply)));
  }

  private ReadResult handedOver(ReadResult result) {
    RowStream rest = result.rest();
    return rest == null
        ? result
        : result.followedBy(page -> requests.execute(() -> rest.next(back(page))));
  }

  private <T> Reply<T> back(Reply<T> reply) {
    return Reply.of(
        value -> replies.execute(() -> reply.succeed(value)),
        error -> replies.execute(() -> reply.fail(error)),
        reply::isWanted);
  }

  @Override
  public @Nullable Catalog catalogAt(long token) {
    return backend.catalogAt(token);
  }

  @Override
  public @Nullable LogSight sight(long token, long maxStalenessNanos) {
    return backend.sight(token, maxStalenessNanos);
  }

  @Override
  public long standInFor(long token) {
    return backend.standInFor(token);
  }

  @Override
  public long commitTsOf(int xid) {
    return backend.commitTsOf(xid);
  }

  @Override
  public boolean followsLog() {
    return backend.followsLog();
  }

  @Override
  public void hurryLog(long ts) {
    requests.execute(() -> backend.hurryLog(ts));
  }

  @Override
  public long nowMicros() {
    return backend.nowMicros();
  }

  @Override
  public boolean isTimeInDoubt() {
    return backend.isTimeInDoubt();
  }

  @Override
  public void awaitTime(long waitedNanos, Reply<Boolean> reply) {
    requests.execute(() -> backend.awaitTime(waitedNanos, back(reply)));
  }

  @Override
  public void explain(Call call, Reply<List<String>> reply) {
    requests.execute(() -> backend.explain(call, back(reply)));
  }

  @Override
  public boolean isReady() {
    return backend.isReady();
  }

  @Override
  public boolean isWarming() {
    return backend.isWarming();
  }

  @Override
  public boolean isCold() {
    return backend.isCold();
  }

  @Override
  public @Nullable String obstacle() {
    return backend.obstacle();
  }
}
