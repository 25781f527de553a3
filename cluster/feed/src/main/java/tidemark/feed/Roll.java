package tidemark.feed;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.Scheduler;
import tidemark.feed.FeedMessage.Enrol;
import tidemark.feed.FeedMessage.Enrolled;
import tidemark.net.NeighbourLease;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;

/**
 * The caches that get no proofs, but may still confirm writes through a gateway. Every proof for
 * their site names them, so whoever answers reads there knows of them. The home nodes pass each
 * request on, since a cache may not reach the one that leads, or the one that will.
 */
final class Roll {
  /** It outlasts the trust that a cache puts in the answer. */
  private static final long ENTRY_NANOS = NeighbourLease.PROOF_NANOS + Scheduler.SECONDS;

  /** One more gets no answer, and so goes on waiting for its neighbours. */
  private static final int MAX_CACHES = 1024;

  private record Entry(Peer cache, long endNanos) {}

  private final Scheduler scheduler;
  private final Outbox outbox;
  private final CommitLog database;
  private final Leases leases;

  /** The oldest is first. */
  private final LinkedHashMap<String, Entry> byName = new LinkedHashMap<>();

  private List<Peer> homeNodes = List.of();

  Roll(Scheduler scheduler, Outbox outbox, CommitLog database, Leases leases) {
    this.scheduler = scheduler;
    this.outbox = outbox;
    this.database = database;
    this.leases = leases;
  }

  void shareWith(List<Peer> nodes) {
    homeNodes = nodes;
  }

  void onEnrol(Peer from, Enrol request) {
    Peer cache = request.cache();
    if (from.name().equals(cache.name())) {
      homeNodes.stream()
          .filter(node -> !outbox.isSelf(node))
          .forEach(node -> outbox.sendLive(node, request));
    } else if (!isHomeNode(from)) {
      return;
    }
    expire();
    if (byName.size() >= MAX_CACHES && !byName.containsKey(cache.name())) {
      return;
    }
    byName.putLast(cache.name(), new Entry(cache, scheduler.nowNanos() + ENTRY_NANOS));
    if (outbox.self().name().equals(database.leader())) {
      outbox.sendLive(from, new Enrolled(request, leases.rivals(cache)));
    }
  }

  /** Takes the leader's answer to a request that this node has passed on. */
  void onEnrolled(Peer from, Enrolled answer) {
    if (isHomeNode(from)) {
      outbox.sendLive(answer.request().cache(), answer);
    }
  }

  /** The site's other relays, and its caches that have lately had no proofs. */
  List<Peer> rivals(Peer relay) {
    expire();
    Stream<Peer> enrolled =
        byName.values().stream()
            .map(Entry::cache)
            .filter(cache -> cache.site().equals(relay.site()))
            .filter(cache -> !cache.name().equals(relay.name()));
    return Stream.concat(leases.rivals(relay).stream(), enrolled).distinct().toList();
  }

  private boolean isHomeNode(Peer peer) {
    return homeNodes.stream().anyMatch(node -> node.name().equals(peer.name()));
  }

  private void expire() {
    long nowNanos = scheduler.nowNanos();
    while (!byName.isEmpty() && byName.firstEntry().getValue().endNanos < nowNanos) {
      byName.pollFirstEntry();
    }
  }
}
