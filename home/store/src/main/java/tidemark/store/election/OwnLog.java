package tidemark.store.election;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.store.state.ReplicatedLog;

/**
 * The end of this node's log, in memory, and the queue by which entries reach its {@link OwnCopy}.
 *
 * <pre>
 * CLOSED --&gt; OPENING --&gt; OPEN --&gt; REPLACING --&gt; OPENING, and from any of them to CLOSED
 * </pre>
 */
final class OwnLog {
  private static final Logger LOG = LoggerFactory.getLogger(OwnLog.class);

  private static final long BACKLOG_BYTES = 8 << 20;
  private static final long MAX_UNSTORED_BYTES = 40 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 512;

  enum State {
    CLOSED,
    OPENING,
    OPEN,
    REPLACING
  }

  private record Entry(Point before, Point point, byte[] bytes) {
    long weight() {
      return bytes.length + ENTRY_OVERHEAD_BYTES;
    }
  }

  private record Queued(Entry entry, long tick) {}

  private interface Work {
    void run() throws IOException;
  }

  private final Scheduler scheduler;
  private final Executor applier;
  private final long recentBytes;
  private final OwnCopy copy;
  private final LongSupplier tick;
  private final Runnable onChange;

  // An entry passes from the last of these to the first.
  private final ArrayDeque<Entry> stored = new ArrayDeque<>();
  private final ArrayDeque<Queued> queued = new ArrayDeque<>();
  private final ArrayDeque<Entry> held = new ArrayDeque<>();

  /** Stops the work that was queued before a failure or a change of state. */
  private AtomicBoolean isVoid = new AtomicBoolean();

  private State state = State.CLOSED;
  private Point released = Point.START;
  private long storedBytes;
  private long queuedBytes;
  private @Nullable String failure;

  /**
   * @param onChange is told when the copy has opened or failed
   */
  OwnLog(Election.Means means, OwnCopy copy, LongSupplier tick, Runnable onChange) {
    scheduler = means.scheduler();
    applier = means.applier();
    recentBytes = means.recentBytes();
    this.copy = copy;
    this.tick = tick;
    this.onChange = onChange;
  }

  State state() {
    return state;
  }

  /** Why the copy last closed by itself; null if it has opened since. */
  @Nullable String failure() {
    return failure;
  }

  void open(ReplicatedLog log) {
    enter(State.OPENING);
    AtomicReference<Point> end = new AtomicReference<>(Point.START);
    submit(
        () -> end.set(copy.open(log)),
        () -> {
          state = State.OPEN;
          failure = null;
          released = Objects.requireNonNull(end.get());
          onChange.run();
        });
  }

  void close() {
    enter(State.CLOSED);
    applier.execute(
        () -> {
          try {
            copy.close();
          } catch (IOException | RuntimeException e) {
            LOG.warn("The mirror's files did not close cleanly", e);
          }
        });
  }

  /** Throws the copy away, so that the disk need not hold two. */
  void beginReplacing() {
    enter(State.REPLACING);
    submit(copy::discard, () -> {});
  }

  void receive(String file, byte[] piece, Runnable then) {
    submit(() -> copy.receive(file, piece), then);
  }

  void install(Point point, Runnable then) {
    submit(() -> copy.install(point), then);
  }

  Point head() {
    return held.isEmpty() ? released : held.getLast().point;
  }

  /** The last entry that is stored, or on its way there. */
  Point released() {
    return released;
  }

  long storedIndex() {
    return released.index() - queued.size();
  }

  /** Holds an entry until it is released. */
  void add(byte[] entry) {
    held.add(new Entry(head(), head().after(entry), entry));
  }

  void dropHeld() {
    held.clear();
  }

  void releaseThrough(long index, boolean isCurrent) {
    while (!held.isEmpty() && held.getFirst().point.index() <= index) {
      Entry entry = held.remove();
      released = entry.point;
      queued.add(new Queued(entry, tick.getAsLong()));
      queuedBytes += entry.weight();
      submit(() -> copy.store(entry.point, entry.bytes, isCurrent), this::onStored);
    }
  }

  /** All the entries after a point; null unless they are in memory. */
  @Nullable List<byte[]> entriesAfter(Point point) {
    List<byte[]> found =
        Stream.of(stored.stream(), queued.stream().map(Queued::entry), held.stream())
            .flatMap(entries -> entries)
            .dropWhile(entry -> !entry.before.equals(point))
            .map(Entry::bytes)
            .toList();
    return found.isEmpty() && !point.equals(head()) ? null : found;
  }

  boolean holds(Point point) {
    return held.stream().anyMatch(entry -> entry.point.equals(point));
  }

  /** Whether bulk work should wait for this node. */
  boolean isBacklogged() {
    return queuedBytes > BACKLOG_BYTES;
  }

  boolean isFull() {
    return queuedBytes > MAX_UNSTORED_BYTES;
  }

  /** For how long the oldest entry has waited for the disk. */
  long lagTicks() {
    return queued.isEmpty() ? 0 : tick.getAsLong() - queued.getFirst().tick;
  }

  private void onStored() {
    Entry entry = queued.remove().entry;
    queuedBytes -= entry.weight();
    stored.add(entry);
    storedBytes += entry.weight();
    while (storedBytes > recentBytes) {
      storedBytes -= stored.remove().weight();
    }
  }

  private void enter(State next) {
    isVoid.set(true);
    isVoid = new AtomicBoolean();
    state = next;
    released = Point.START;
    stored.clear();
    queued.clear();
    held.clear();
    storedBytes = 0;
    queuedBytes = 0;
  }

  private void submit(Work work, Runnable then) {
    AtomicBoolean isOwnVoid = isVoid;
    Executor unlessMovedOn =
        task ->
            scheduler.execute(
                () -> {
                  if (isOwnVoid.equals(isVoid)) {
                    task.run();
                  }
                });
    applier.execute(
        () -> {
          try {
            if (!isOwnVoid.get()) {
              work.run();
              unlessMovedOn.execute(then);
            }
          } catch (IOException | RuntimeException | OutOfMemoryError e) {
            isOwnVoid.set(true);
            unlessMovedOn.execute(() -> fail(e));
          }
        });
  }

  void fail(Throwable cause) {
    String why = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    if (!why.equals(failure)) {
      LOG.error("This node's copy of the mirror has failed, and will be opened again", cause);
    }
    failure = why;
    close();
    onChange.run();
  }
}
