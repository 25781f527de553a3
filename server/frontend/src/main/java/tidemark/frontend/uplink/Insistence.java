package tidemark.frontend.uplink;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.core.Scheduler;
import tidemark.net.NeighbourLease;
import tidemark.net.Peer;

/**
 * Holds the replies of a cache that has no {@link Standing}, since a neighbour that misses its
 * notice may never find out. It repeats each notice until all have answered, or until the bound on
 * staleness covers the write anyway. Only the scheduler's thread may call it.
 */
final class Insistence {
  private static final long REPEAT_NANOS = 50 * Scheduler.MILLIS;

  private record Held(Consumer<Peer> send, Set<String> heard, long endNanos, Runnable release) {}

  private final Scheduler scheduler;
  private final Standing standing;
  private final Map<Long, Held> byNumber = new HashMap<>();

  Insistence(Scheduler scheduler, Standing standing) {
    this.scheduler = scheduler;
    this.standing = standing;
  }

  void hold(long number, Consumer<Peer> send, Runnable release) {
    long endNanos = scheduler.nowNanos() + NeighbourLease.PROOF_NANOS;
    if (byNumber.putIfAbsent(number, new Held(send, new HashSet<>(), endNanos, release)) == null) {
      repeat(number);
    }
  }

  void onAnswer(Peer from, long number) {
    Held held = byNumber.get(number);
    if (held != null && held.heard.add(from.name()) && isOver(held)) {
      release(number, held);
    }
  }

  private void repeat(long number) {
    Held held = byNumber.get(number);
    if (held == null) {
      return;
    }
    if (isOver(held)) {
      release(number, held);
    } else {
      unheard(held).forEach(held.send);
      scheduler.schedule(REPEAT_NANOS, () -> repeat(number));
    }
  }

  private boolean isOver(Held held) {
    return standing.isKnown()
        || scheduler.nowNanos() >= held.endNanos
        || (!standing.isSearching() && unheard(held).isEmpty());
  }

  private List<Peer> unheard(Held held) {
    return standing.acquaintances().stream()
        .filter(peer -> !held.heard.contains(peer.name()))
        .toList();
  }

  private void release(long number, Held held) {
    byNumber.remove(number);
    held.release.run();
  }
}
