package tidemark.feed;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.origin.Epochs;

/** The relays that have probed lately. One that stops probing is forgotten. */
final class LiveRelays {
  private static final long LEASE_NANOS = Scheduler.SECONDS;
  private static final int MAX_RIVALS = 3;

  /** A relay that was appointed but has not probed yet gets no stream. */
  private record Lease(Peer relay, int followers, boolean streaming, long endNanos) {}

  private final Scheduler scheduler;
  private final Map<String, Lease> byName = new LinkedHashMap<>();

  /** When each relay was last given a proof, for as long as that may be good. */
  private final Map<Peer, Long> provedNanos = new LinkedHashMap<>();

  private UUID provingEpoch = Epochs.NO_EPOCH;
  private long provingSinceNanos;

  LiveRelays(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Says whether the relay's stream starts now. */
  boolean renew(Peer relay, int followers) {
    expire();
    Lease earlier = grant(relay, followers, true);
    return earlier == null || !earlier.streaming;
  }

  /** Keeps up the stream of a relay that has probed, however long its answer takes. */
  void extend(Peer relay) {
    expire();
    Lease lease = byName.get(relay.name());
    if (lease != null && lease.streaming && lease.relay.equals(relay)) {
      grant(relay, lease.followers, true);
    }
  }

  /** The relay that a cache should follow: the first to ask, if its site has none. */
  Peer appoint(Peer asker, String suspect) {
    for (Peer relay : rivals(asker)) {
      if (!relay.name().equals(suspect)) {
        return relay;
      }
    }
    if (!byName.containsKey(asker.name())) {
      grant(asker, 0, false);
    }
    return asker;
  }

  /** The other relays of a node's site, those with most followers first. */
  List<Peer> rivals(Peer node) {
    expire();
    return byName.values().stream()
        .filter(each -> each.relay.site().equals(node.site()))
        .filter(each -> !each.relay.name().equals(node.name()))
        .sorted(Comparator.comparingInt(Lease::followers).reversed())
        .limit(MAX_RIVALS)
        .map(Lease::relay)
        .toList();
  }

  void onProof(Peer relay, UUID epoch) {
    long nowNanos = scheduler.nowNanos();
    if (!epoch.equals(provingEpoch)) {
      provingEpoch = epoch;
      provingSinceNanos = nowNanos;
    }
    provedNanos.values().removeIf(nanos -> nowNanos - nanos > Freshness.LIFE_NANOS);
    provedNanos.put(relay, nowNanos);
  }

  /**
   * Whether no other relay of its site has been given a proof that may still be good. A new leader
   * cannot tell, until the last one's proofs have run out.
   */
  boolean isSole(Peer relay, UUID epoch) {
    return epoch.equals(provingEpoch)
        && scheduler.nowNanos() - provingSinceNanos > Freshness.LIFE_NANOS
        && provedNanos.keySet().stream()
            .noneMatch(other -> other.site().equals(relay.site()) && !other.equals(relay));
  }

  List<Peer> streaming() {
    expire();
    return byName.values().stream().filter(Lease::streaming).map(Lease::relay).toList();
  }

  private @Nullable Lease grant(Peer relay, int followers, boolean streaming) {
    long endNanos = scheduler.nowNanos() + LEASE_NANOS;
    return byName.put(relay.name(), new Lease(relay, followers, streaming, endNanos));
  }

  private void expire() {
    long nowNanos = scheduler.nowNanos();
    byName.values().removeIf(lease -> lease.endNanos < nowNanos);
  }
}
