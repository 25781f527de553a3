package tidemark.cache.fetch;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Decides when a node that has just joined should be given clients: once it has its rows, or at
 * once if no neighbour has. It never takes that back, or a cold site's first warm node would get
 * all of them. Its questions also tell the neighbours to pass it no reads yet.
 */
final class Warmth {
  private static final long PERIOD_NANOS = 500 * Scheduler.MILLIS;

  /** A node that has gained next to no rows for this long is as warm as it will get. */
  private static final long STALL_NANOS = 30 * Scheduler.SECONDS;

  /** A reply that is late may be a warm node's, and this one's machine is busy. */
  private static final long PATIENCE_NANOS = 4 * Scheduler.SECONDS;

  private static final long PROGRESS_BYTES = 1 << 20;

  private final CacheParts parts;
  private boolean warm;
  private volatile boolean defers;
  private long askDueNanos;
  private @Nullable Peer warmNeighbour;
  private long progressBytes;
  private long progressNanos;

  Warmth(CacheParts parts) {
    this.parts = parts;
    setDefers(parts.settings().holdRows() && parts.placement().size() > 1);
    this.progressNanos = parts.scheduler().nowNanos();
    parts
        .neighbours()
        .handle(
            Neighbours.Ask.WARMTH,
            (in, reply) -> {
              parts.placement().onJoining(in.string());
              reply.succeed(out -> out.bool(isWarm()));
            });
  }

  private void setDefers(boolean value) {
    defers = value;
    parts.placement().setJoining(value);
  }

  boolean isWarm() {
    return warm && !defers;
  }

  /** Whether clients are better off with a neighbour. Any thread may ask. */
  boolean defers() {
    return defers;
  }

  /** If it can afford to, it first prepares with the help of a neighbour, while that lasts. */
  void onWarm(BiConsumer<Peer, Runnable> prepare) {
    if (warm) {
      step(progressBytes);
      return;
    }
    warm = true;
    progressNanos = parts.scheduler().nowNanos();
    if (defers && warmNeighbour != null) {
      prepare.accept(warmNeighbour, () -> setDefers(false));
    } else {
      setDefers(false);
    }
  }

  void step(long heldBytes) {
    long nowNanos = parts.scheduler().nowNanos();
    if (heldBytes >= progressBytes + PROGRESS_BYTES) {
      progressBytes = heldBytes;
      progressNanos = nowNanos;
    }
    if (!defers || nowNanos < askDueNanos) {
      return;
    }
    List<Peer> asked = parts.placement().neighbours();
    setDefers(!asked.isEmpty() && nowNanos - progressNanos < STALL_NANOS);
    askDueNanos = nowNanos + PERIOD_NANOS;
    Set<Peer> maybeWarm = new HashSet<>(asked);
    for (Peer neighbour : asked) {
      parts
          .neighbours()
          .ask(
              neighbour,
              Neighbours.Ask.WARMTH,
              out -> out.string(parts.placement().self().name()),
              PATIENCE_NANOS,
              ByteReader::bool,
              Reply.of(
                  isWarm -> onReply(maybeWarm, neighbour, isWarm),
                  _ -> onReply(maybeWarm, neighbour, false)));
    }
  }

  private void onReply(Set<Peer> maybeWarm, Peer neighbour, boolean isWarm) {
    if (isWarm) {
      warmNeighbour = neighbour;
    } else if (maybeWarm.remove(neighbour) && maybeWarm.isEmpty()) {
      setDefers(false);
    }
  }
}
