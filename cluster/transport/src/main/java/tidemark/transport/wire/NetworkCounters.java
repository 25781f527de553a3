package tidemark.transport.wire;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import tidemark.core.Metrics;
import tidemark.net.Network.Lane;
import tidemark.net.Peer;

/** The network's counters. Safe for any thread. */
public final class NetworkCounters {
  /** Why a message was dropped. */
  public enum Drop {
    QUEUE_FULL,
    UNREACHABLE,
    MALFORMED,
    CUT
  }

  private record Counters(LongAdder messages, LongAdder bytes) {}

  private final Metrics metrics;
  private final Map<Drop, LongAdder> drops = new EnumMap<>(Drop.class);
  private final Map<String, Map<Lane, Counters>> sentBySite = new ConcurrentHashMap<>();
  private final Map<String, Map<Lane, Counters>> receivedBySite = new ConcurrentHashMap<>();

  public NetworkCounters(Metrics metrics) {
    this.metrics = metrics;
    for (Drop reason : Drop.values()) {
      drops.put(
          reason,
          metrics.counter(
              "tidemark_network_dropped_total",
              "Messages between nodes that this node dropped",
              "reason",
              label(reason)));
    }
  }

  public void dropped(Drop reason, int messages) {
    Objects.requireNonNull(drops.get(reason)).add(messages);
  }

  public void sent(Peer to, Envelope message) {
    count(sentBySite, "sent", to.site(), message);
  }

  public void received(Peer from, Envelope message) {
    count(receivedBySite, "received", from.site(), message);
  }

  public Metrics metrics() {
    return metrics;
  }

  private void count(
      Map<String, Map<Lane, Counters>> bySite, String direction, String site, Envelope message) {
    Map<Lane, Counters> byLane = bySite.computeIfAbsent(site, _ -> new ConcurrentHashMap<>());
    Counters counters = byLane.get(message.lane());
    if (counters == null) {
      String[] labels = {"direction", direction, "lane", label(message.lane()), "peer_site", site};
      counters =
          new Counters(
              metrics.counter("tidemark_network_messages_total", "Messages between nodes", labels),
              metrics.counter(
                  "tidemark_network_bytes_total",
                  "Bytes of messages between nodes, before framing and redundancy",
                  labels));
      byLane.put(message.lane(), counters);
    }
    counters.messages().increment();
    counters.bytes().add(message.body().length);
  }

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
