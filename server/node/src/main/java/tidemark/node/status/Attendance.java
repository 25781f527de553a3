package tidemark.node.status;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/** A replica's view of who reports and who ought to. It runs on the scheduler thread. */
final class Attendance {
  private static final Logger LOG = LoggerFactory.getLogger(Attendance.class);
  private static final long SILENT_NANOS = 3 * Scheduler.SECONDS;

  /** How long the others may take to find a new leader, and to report to it. */
  private static final long SETTLING_NANOS = 6 * Scheduler.SECONDS;

  /** Any other change is passed on at once. This makes up for lost messages, and updates times. */
  private static final long SHARE_NANOS = 5 * Scheduler.SECONDS;

  private static final long SAVE_NANOS = 30 * Scheduler.SECONDS;

  private record Received(byte[] report, long atNanos) {}

  private final Scheduler scheduler;

  private final Observed self;
  private final List<Peer> replicas;
  private final Roster.Store store;
  private final Metrics metrics;
  private final BiConsumer<Peer, List<Roster.Entry>> sendRoster;
  private final Roster roster = new Roster();
  private final Map<String, Received> received = new HashMap<>();

  /** When each cache left whose last reports may still be on their way. */
  private final Map<String, Long> leftNanos = new HashMap<>();

  private final Set<String> meteredSites = new HashSet<>();
  private Map<String, Long> missingBySite = Map.of();
  private boolean hasChanged;
  private long tickedNanos;
  private long leaderHeardNanos;

  /** The last time at which reports had no reason to come here, or were not being taken. */
  private long inattentiveNanos;

  Attendance(
      Scheduler scheduler,
      Observed self,
      Metrics metrics,
      BiConsumer<Peer, List<Roster.Entry>> sendRoster) {
    this.scheduler = scheduler;

    this.self = self;
    tickedNanos = scheduler.nowNanos();
    inattentiveNanos = tickedNanos;
    leaderHeardNanos = tickedNanos;
    this.replicas = self.replicas();
    this.store = self.rosterStore();
    this.metrics = metrics;
    this.sendRoster = sendRoster;
    roster.merge(store.found());
    expectHomeNodes();
    countMissing();
    scheduler.repeat(SHARE_NANOS, this::share);
    scheduler.repeat(SAVE_NANOS, () -> store.save(roster.entries()));
  }

  /** They are expected before they have ever reported, and their list may grow. */
  private void expectHomeNodes() {
    roster.merge(
        replicas.stream()
            .map(peer -> new Roster.Entry(peer.name(), peer.site(), true, 0, false))
            .toList());
  }

  void onReport(Peer from, byte[] report) {
    if (leftNanos.containsKey(from.name())) {
      return;
    }
    if (received.size() < Roster.MAX_NODES || received.containsKey(from.name())) {
      received.put(from.name(), new Received(report, scheduler.nowNanos()));
      hasChanged |= roster.onReport(from.name(), from.site(), isReplica(from.name()), nowMillis());
    }
  }

  /** A home node that the list leaves out must not get onto the roster. */
  void onFollowerReport(Peer from, byte[] report) {
    if (isReplica(from.name())) {
      onReport(from, report);
    }
  }

  /** Forgets a cache at its own word. */
  Forgetting onLeaving(String name) {
    if (self.hasDuty() && !isReplica(name) && roster.find(name) != null) {
      received.remove(name);
      leftNanos.put(name, scheduler.nowNanos());
    }
    return forget(name);
  }

  void onRoster(Peer from, List<Roster.Entry> entries) {
    if (isReplica(from.name())) {
      hasChanged |= roster.merge(entries);
    }
    if (from.name().equals(self.leader().name())) {
      leaderHeardNanos = scheduler.nowNanos();
    }
  }

  /** Called once a second. */
  void tick() {
    expectHomeNodes();
    long nowNanos = scheduler.nowNanos();
    if (!self.hasDuty() || nowNanos - tickedNanos >= SILENT_NANOS) {
      inattentiveNanos = nowNanos;
    }
    tickedNanos = nowNanos;
    leftNanos.values().removeIf(atNanos -> nowNanos - atNanos >= SILENT_NANOS);
    // Saving when a node falls silent keeps the time at which it did.
    hasChanged |= received.values().removeIf(last -> nowNanos - last.atNanos >= SILENT_NANOS);
    maybePassOn();
  }

  Forgetting forget(String name) {
    Roster.Entry node = roster.find(name);
    if (!self.hasDuty()) {
      return Forgetting.NO_LEADER;
    } else if (node == null) {
      return Forgetting.UNKNOWN;
    } else if (isReplica(name) && self.hasFixedReplicas()) {
      return Forgetting.IS_A_REPLICA;
    } else if (received.containsKey(name)) {
      return Forgetting.STILL_REPORTS;
    }
    self.forgetHomeNode(name);
    if (roster.forget(node, nowMillis())) {
      LOG.info("Forgetting {} of site {}, which is gone for good", name, node.site());
      hasChanged = true;
      maybePassOn();
    }
    return Forgetting.DONE;
  }

  List<Gathered.Heard> heard() {
    long nowNanos = scheduler.nowNanos();
    return received.values().stream()
        .map(last -> new Gathered.Heard(last.report, (nowNanos - last.atNanos) / Scheduler.MILLIS))
        .toList();
  }

  List<Gathered.Absent> absent() {
    long nowMillis = nowMillis();
    boolean hearsAll = self.hasDuty() && scheduler.nowNanos() - inattentiveNanos >= SETTLING_NANOS;
    // Followers report to each other, and get only the roster from their leader.
    boolean hearsReplicas =
        !self.hasDuty() && scheduler.nowNanos() - leaderHeardNanos >= SHARE_NANOS + SILENT_NANOS;
    return roster.entries().stream()
        .filter(node -> !node.forgotten() && !received.containsKey(node.name()))
        .map(
            node ->
                new Gathered.Absent(
                    node.name(),
                    node.site(),
                    node.replica(),
                    node.epoch() == 0 ? Gathered.Absent.UNKNOWN : nowMillis - node.epoch(),
                    hearsAll || (hearsReplicas && node.replica())))
        .toList();
  }

  private void maybePassOn() {
    if (hasChanged) {
      hasChanged = false;
      store.save(roster.entries());
      share();
    }
    countMissing();
  }

  private void share() {
    List<Roster.Entry> entries = roster.entries();
    replicas.forEach(replica -> sendRoster.accept(replica, entries));
  }

  private void countMissing() {
    missingBySite =
        absent().stream()
            .collect(Collectors.groupingBy(Gathered.Absent::site, Collectors.counting()));
    for (Roster.Entry node : roster.entries()) {
      String site = node.site();
      if (meteredSites.add(site)) {
        metrics.gauge(
            "tidemark_nodes_missing",
            "Nodes that have stopped reporting and have not been forgotten, at the leader.",
            () -> self.hasDuty() ? missingBySite.getOrDefault(site, 0L).doubleValue() : 0,
            "site",
            site);
      }
    }
  }

  private boolean isReplica(String name) {
    return replicas.stream().anyMatch(peer -> peer.name().equals(name));
  }

  private long nowMillis() {
    return scheduler.wallMicros() / 1_000;
  }
}
