package tidemark.cache;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.CacheParts;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.placement.Neighbours;
import tidemark.core.ByteReader;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * Lets a site that divides its rows copy those of a node that is stopping, so that none has to come
 * from home again. That node tells the others to plan without it, and goes on answering for its
 * share until each of them has its new one.
 */
public final class Handover {
  public static final long LONGEST_NANOS = 20 * Scheduler.SECONDS;

  /** Long enough for a neighbour to have planned anew, and to have measured what it lacks. */
  private static final long PERIOD_NANOS = 400 * Scheduler.MILLIS;

  private final CacheParts parts;
  private final Supplier<@Nullable Holdings> holdings;
  private boolean isLeaving;
  private @Nullable Runnable done;
  private long endNanos;
  private int unready;

  Handover(CacheParts parts, Supplier<@Nullable Holdings> holdings) {
    this.parts = parts;
    this.holdings = holdings;
    parts
        .neighbours()
        .handle(
            Neighbours.Ask.LEAVING,
            (in, reply) -> {
              boolean hasShare = onLeaving(in.string());
              reply.succeed(out -> out.bool(hasShare));
            });
  }

  private boolean onLeaving(String neighbour) {
    int before = parts.placement().size();
    parts.placement().onLeaving(neighbour);
    Holdings held = holdings.get();
    if (held == null || isLeaving) {
      return true;
    }
    if (parts.placement().size() != before) {
      held.onMembers();
      return false;
    }
    return !held.isWarming();
  }

  /** Call it once. */
  void begin(Runnable whenDone) {
    isLeaving = true;
    Holdings held = holdings.get();
    if (held == null || !held.plan.isDivided()) {
      whenDone.run();
      return;
    }
    done = whenDone;
    endNanos = parts.scheduler().nowNanos() + LONGEST_NANOS;
    tell();
    parts.scheduler().repeat(PERIOD_NANOS, this::step);
  }

  private void step() {
    if (done != null && (unready == 0 || parts.scheduler().nowNanos() >= endNanos)) {
      done.run();
      done = null;
    }
    tell();
  }

  private void tell() {
    List<Peer> neighbours = parts.placement().neighbours();
    unready = neighbours.size();
    for (Peer neighbour : neighbours) {
      parts
          .neighbours()
          .ask(
              neighbour,
              Neighbours.Ask.LEAVING,
              out -> out.string(parts.placement().self().name()),
              PERIOD_NANOS / 2,
              ByteReader::bool,
              Reply.of(hasShare -> unready -= hasShare ? 1 : 0, _ -> {}));
    }
  }
}
