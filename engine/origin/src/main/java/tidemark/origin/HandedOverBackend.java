package tidemark.origin;

import java.util.List;
import java.util.concurrent.Executor;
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
  private final Backend backend;
  private final LoopReader here;
  private final Scheduler clock;
  private final Executor requests;
  private final Executor replies;

  public HandedOverBackend(Backend backend, Scheduler backendLoop, Executor sessionLoop) {
    this.backend = backend;
    this.clock = backendLoop;
    this.here = backend.newLoopReader();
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
    if (!here.tryRead(read, reply)) {
      handOver(here.remainderOf(read), waitedNanos, reply, true);
    }
  }

  @Override
  public void readAtOnce(Read read, Reply<ReadResult> reply) {
    var _ = here.tryRead(read, reply);
  }

  /**
   * It comes back once for the early changes and once for the seal, since its floor may rise
   * meanwhile.
   */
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
            Read rest = here.remainderOf(read);
            handOver(
                rest, clock.nowNanos() - beganNanos, reply, rest.needsSeal() && !read.needsSeal());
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
