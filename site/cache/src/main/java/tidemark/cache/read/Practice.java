package tidemark.cache.read;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.placement.Neighbours;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.protocol.Floor;
import tidemark.sql.Call;

/**
 * Lets a node that is about to take clients first run a sample of a neighbour's reads. That plans
 * their statements, compiles the code that they need, and makes the most popular results.
 */
public final class Practice {
  private static final int SAMPLES = 2048;
  private static final int ONE_IN = 16;
  private static final int MAX_CALL_BYTES = 2048;
  private static final int PASSES = 16;
  private static final long MAX_NANOS = 3 * Scheduler.SECONDS;

  /** For the compiler to finish what the last pass gave it. */
  private static final long REST_NANOS = Scheduler.SECONDS / 2;

  private final CacheParts parts;
  private final Supplier<LoopReads> newReads;

  /** Threads may overwrite each other's. */
  private final @Nullable Call[] recent = new Call[SAMPLES];

  private int next;

  public Practice(CacheParts parts, Supplier<LoopReads> newReads) {
    this.parts = parts;
    this.newReads = newReads;
    parts
        .neighbours()
        .handle(
            Neighbours.Ask.CALLS,
            (_, reply) -> {
              List<Call> calls = Arrays.stream(recent).filter(Objects::nonNull).toList();
              reply.succeed(out -> out.list(calls, Call::writeTo));
            });
  }

  /** Any thread may tell it of a read, with a count of its own reads. */
  public void onRead(Call call, int count) {
    if (count % ONE_IN == 0
        && call.arguments().length + call.shape().sql().length() <= MAX_CALL_BYTES) {
      recent[next++ & (SAMPLES - 1)] = call;
    }
  }

  /** It is done at once if the neighbour has had no reads, or does not answer. */
  public void run(Holdings held, Peer neighbour, Runnable done) {
    parts
        .neighbours()
        .ask(
            neighbour,
            Neighbours.Ask.CALLS,
            _ -> {},
            Scheduler.SECONDS,
            in -> in.list(Call::readFrom),
            Reply.of(calls -> runOnWorker(held, calls, done), _ -> done.run()));
  }

  private void runOnWorker(Holdings held, List<Call> calls, Runnable done) {
    Scheduler scheduler = parts.scheduler();
    long untilNanos = scheduler.nowNanos() + MAX_NANOS;
    parts
        .workers()
        .execute(
            () -> {
              LoopReads reads = newReads.get();
              for (int i = 0; i < PASSES * calls.size() && scheduler.nowNanos() < untilNanos; i++) {
                Floor floor = new Floor(held.history.id(), 0, held.log.frontier().ts(), true);
                Call call = calls.get(i % calls.size());
                reads.answer(held, new Demand(call, floor, 0, untilNanos, Demand.NOBODY));
              }
              scheduler.execute(() -> scheduler.schedule(calls.isEmpty() ? 0 : REST_NANOS, done));
            });
  }
}
