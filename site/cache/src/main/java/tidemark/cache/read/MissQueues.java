package tidemark.cache.read;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.core.Sweeper;
import tidemark.sql.Shape;

/**
 * Where a warming node's misses wait once home has had no room for their statement. They leave
 * oldest first, and as fast as either way out proves open: an answer from home lets two more go
 * there, and a moment without a miss lets twice as many try the rows again. A read costs nothing
 * while it waits, so a long queue does not slow the rows that will end it.
 */
final class MissQueues {
  private static final long STEP_NANOS = 10 * Scheduler.MILLIS;

  /** With no answers to go by, a statement asks home again so often. */
  private static final long PROBE_NANOS = 200 * Scheduler.MILLIS;

  /** A read stops waiting when it has this much left beyond a trip home, and tries that. */
  private static final long LAST_TRY_NANOS = 400 * Scheduler.MILLIS;

  private static final int TURNS_PER_ANSWER = 2;
  private static final int MAX_STRIDE = 1 << 10;
  private static final int MAX_WAITING = 50_000;

  private static final class Queue {
    final PriorityQueue<Demand> waiting =
        new PriorityQueue<>(Comparator.comparingLong(demand -> demand.deadlineNanos));

    /** How many try the rows at the next step. Any miss takes it back to one. */
    int stride = 1;

    long probeNanos;
  }

  private final Scheduler scheduler;
  private final LongSupplier roundTripNanos;
  private final Consumer<Demand> resolver;
  private final Map<Shape, Queue> queues = new LinkedHashMap<>();
  private final Sweeper sweeper;
  private int count;

  MissQueues(Scheduler scheduler, LongSupplier roundTripNanos, Consumer<Demand> resolver) {
    this.scheduler = scheduler;
    this.roundTripNanos = roundTripNanos;
    this.resolver = resolver;
    sweeper = new Sweeper(scheduler, STEP_NANOS, this::step, queues::isEmpty);
  }

  /** Keeps a read that was about to go home, if others of its statement are waiting to. */
  boolean holdsBack(Demand miss) {
    Queue queue = queues.get(miss.call.shape());
    if (queue == null) {
      return false;
    }
    queue.stride = 1;
    return !miss.hasTurn && keep(miss);
  }

  /** Keeps a read for which home has had no room. Gives false if it cannot wait. */
  boolean keep(Demand miss) {
    if (count >= MAX_WAITING || isDue(miss)) {
      return false;
    }
    miss.hasTurn = false;
    Queue queue = queues.computeIfAbsent(miss.call.shape(), _ -> new Queue());
    queue.waiting.add(miss);
    queue.stride = 1;
    count++;
    sweeper.wake();
    return true;
  }

  /** Home has answered a read of this statement. */
  void onAnswer(Shape shape) {
    Queue queue = queues.get(shape);
    for (int i = 0; queue != null && i < TURNS_PER_ANSWER; i++) {
      giveTurn(queue);
    }
  }

  private boolean isDue(Demand miss) {
    return miss.deadlineNanos - scheduler.nowNanos() <= roundTripNanos.getAsLong() + LAST_TRY_NANOS;
  }

  private void step() {
    queues.values().removeIf(queue -> queue.waiting.isEmpty());
    List.copyOf(queues.values()).forEach(this::step);
  }

  private void step(Queue queue) {
    while (!queue.waiting.isEmpty() && isDue(queue.waiting.element())) {
      count--;
      resolver.accept(queue.waiting.remove());
    }
    int stride = queue.stride;
    queue.stride = Math.min(2 * stride, MAX_STRIDE);
    if (scheduler.nowNanos() >= queue.probeNanos) {
      giveTurn(queue);
    }
    // The first is tried here, since a read can go back to its client's thread only once.
    Demand miss;
    for (int i = 0; i < stride && queue.stride > 1 && (miss = take(queue)) != null; i++) {
      if (i == 0 || !miss.sink.handBack()) {
        resolver.accept(miss);
      }
    }
  }

  private void giveTurn(Queue queue) {
    queue.probeNanos = scheduler.nowNanos() + PROBE_NANOS;
    Demand miss = take(queue);
    if (miss != null) {
      miss.hasTurn = true;
      resolver.accept(miss);
    }
  }

  /** The oldest that is still wanted. */
  private @Nullable Demand take(Queue queue) {
    for (Demand miss; (miss = queue.waiting.poll()) != null; ) {
      count--;
      if (miss.sink.isWanted()) {
        return miss;
      }
      miss.sink.fail(SqlException.cancelled());
    }
    return null;
  }
}
