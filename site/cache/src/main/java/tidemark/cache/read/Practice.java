package tidemark.cache.read;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.protocol.Floor;
import tidemark.sql.Call;

/**
 * Lets a node that is about to take clients first run the reads that a neighbour is getting. That
 * compiles the code that they need, and makes the most popular results.
 */
public final class Practice {
  private static final int SAMPLES = 1024;

  /** One read in 16 is sampled, and each one while a neighbour practises. */
  private static final int USUAL_MASK = 15;

  private static final int MAX_CALL_BYTES = 2048;
  private static final long PATIENCE_NANOS = 4 * Scheduler.SECONDS;

  /** Where a busy site's reads are run as clients would send them. */
  public interface Stage {
    /**
     * Runs them for as long as that helps.
     *
     * @param script gives the latest reads each time that any thread asks, or none to end it
     * @param done for any thread
     */
    void perform(Consumer<Consumer<List<Call>>> script, Runnable done);
  }

  private final CacheParts parts;
  private final Supplier<LoopReads> newReads;

  /** Threads may overwrite each other's. */
  private final @Nullable Call[] recent = new Call[SAMPLES];

  private int next;
  private volatile int mask = USUAL_MASK;
  private long askedNanos;
  private volatile Stage stage = (_, done) -> done.run();

  public Practice(CacheParts parts, Supplier<LoopReads> newReads) {
    this.newReads = newReads;
    this.parts = parts;
    parts.neighbours().handle(Neighbours.Ask.CALLS, (_, reply) -> tell(reply));
  }

  public void useStage(Stage given) {
    stage = given;
  }

  /** Any thread may tell it of a read that it has answered, with a count of its own. */
  public void onRead(Call call, int count) {
    if ((count & mask) == 0
        && call.arguments().length + call.shape().sql().length() <= MAX_CALL_BYTES) {
      recent[next++ & (SAMPLES - 1)] = call;
    }
  }

  private void tell(Reply<Consumer<ByteWriter>> reply) {
    Scheduler scheduler = parts.scheduler();
    List<Call> calls = Arrays.stream(recent).filter(Objects::nonNull).toList();
    long nowNanos = scheduler.nowNanos();
    askedNanos = nowNanos;
    mask = 0;
    scheduler.schedule(Scheduler.SECONDS, () -> mask = askedNanos == nowNanos ? USUAL_MASK : 0);
    parts
        .workers()
        .execute(
            () -> {
              byte[] encoded = new ByteWriter().list(calls, Call::writeTo).toBytes();
              scheduler.execute(() -> reply.succeed(out -> out.raw(encoded)));
            });
  }

  /** It ends early if the neighbour does not answer, or the node is needed. */
  public void run(Holdings held, Peer neighbour, Runnable done) {
    Scheduler scheduler = parts.scheduler();
    Runnable end = () -> scheduler.execute(done);
    Consumer<List<Call>> begin =
        calls -> {
          runOnce(held, calls);
          // A node that has had few reads will pass on few.
          if (calls.size() < SAMPLES) {
            end.run();
          } else {
            stage.perform(then -> scheduler.execute(() -> ask(held, neighbour, then)), end);
          }
        };
    ask(held, neighbour, calls -> parts.workers().execute(() -> begin.accept(calls)));
  }

  private void runOnce(Holdings held, List<Call> calls) {
    LoopReads reads = newReads.get();
    for (Call call : calls) {
      Floor floor = new Floor(held.history.id(), 0, held.log.frontier().ts(), true);
      long untilNanos = parts.scheduler().nowNanos() + Scheduler.SECONDS;
      reads.answer(held, new Demand(call, floor, 0, untilNanos, Demand.NOBODY));
    }
  }

  private void ask(Holdings held, Peer neighbour, Consumer<List<Call>> then) {
    if (!held.isColderThanItsSite()) {
      then.accept(List.of());
      return;
    }
    parts
        .neighbours()
        .ask(
            neighbour,
            Neighbours.Ask.CALLS,
            _ -> {},
            PATIENCE_NANOS,
            in -> in.list(Call::readFrom),
            Reply.of(then, _ -> then.accept(List.of())));
  }
}
