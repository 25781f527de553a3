package tidemark.testkit;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;

/**
 * One direction of a link that carries only so many bytes a second. As on the real one, lanes take
 * turns a slice at a time, bulk gets what the others leave, and a late live lane drops messages.
 */
@SuppressWarnings("ReferenceEquality")
final class Pipe {
  private static final int SLICES_PER_SECOND = 200;
  private static final int OVERHEAD_BYTES = 30;
  private static final int PROOF_BYTES = 256;
  private static final long MAX_LIVE_WAIT_NANOS = 300 * Scheduler.MILLIS;
  private static final long FULL_WAIT_NANOS = 50 * Scheduler.MILLIS;
  private static final long FULL_MEMORY_NANOS = 3 * Scheduler.SECONDS;
  private static final List<Lane> URGENT =
      List.of(Lane.LIVE, Lane.PERIODIC, Lane.REQUEST, Lane.AWAITED);

  private static final class Waiting {
    final byte[] message;
    final long sinceNanos;
    final Runnable onLeft;
    long sentBytes;

    Waiting(byte[] message, long sinceNanos, Runnable onLeft) {
      this.message = message;
      this.sinceNanos = sinceNanos;
      this.onLeft = onLeft;
    }
  }

  private final World world;
  private final LongSupplier bytesPerSecond;
  private final Map<Lane, ArrayDeque<Waiting>> lanes = new EnumMap<>(Lane.class);
  private int turn;
  private boolean busy;
  private long fullUntilNanos;

  Pipe(World world, LongSupplier bytesPerSecond) {
    this.world = world;
    this.bytesPerSecond = bytesPerSecond;
  }

  void add(Lane lane, byte[] message, Runnable onLeft) {
    Waiting first = queue(lane).peek();
    if (lane == Lane.LIVE
        && message.length > PROOF_BYTES
        && first != null
        && world.nowNanos() - first.sinceNanos > MAX_LIVE_WAIT_NANOS) {
      return;
    }
    queue(lane).add(new Waiting(message, world.nowNanos(), onLeft));
    if (!busy) {
      sendSlice();
    }
  }

  boolean holds(byte[] message) {
    return lanes.values().stream().flatMap(ArrayDeque::stream).anyMatch(w -> w.message == message);
  }

  void withdraw(byte[] message) {
    lanes.values().forEach(queue -> queue.removeIf(w -> w.message == message && w.sentBytes == 0));
  }

  boolean isFull() {
    return world.nowNanos() < fullUntilNanos;
  }

  private void sendSlice() {
    ArrayDeque<Waiting> queue = nextQueue();
    busy = queue != null;
    if (queue == null) {
      return;
    }
    Waiting first = queue.element();
    if (world.nowNanos() - first.sinceNanos > FULL_WAIT_NANOS) {
      fullUntilNanos = world.nowNanos() + FULL_MEMORY_NANOS;
    }
    long rate = bytesPerSecond.getAsLong();
    long left = OVERHEAD_BYTES + first.message.length - first.sentBytes;
    long bytes = Math.clamp(rate / SLICES_PER_SECOND, 1, left);
    first.sentBytes += bytes;
    long nanos = bytes * Scheduler.SECONDS / rate;
    if (bytes == left) {
      world.after(nanos, queue.remove().onLeft);
    }
    world.after(nanos, this::sendSlice);
  }

  private @Nullable ArrayDeque<Waiting> nextQueue() {
    for (int tried = 0; tried < URGENT.size(); tried++) {
      turn = (turn + 1) % URGENT.size();
      if (!queue(URGENT.get(turn)).isEmpty()) {
        return queue(URGENT.get(turn));
      }
    }
    return queue(Lane.BULK).isEmpty() ? null : queue(Lane.BULK);
  }

  private ArrayDeque<Waiting> queue(Lane lane) {
    return lanes.computeIfAbsent(lane, _ -> new ArrayDeque<>());
  }
}
