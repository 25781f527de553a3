package tidemark.cli.dev;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import tidemark.cli.UserError;
import tidemark.core.Keys;
import tidemark.feed.FeedFault;
import tidemark.node.NodeFaults;
import tidemark.transport.emulator.EmulatedLink;

/** Carries out {@code tidemark fault}, and remembers what is broken for nodes that start later. */
final class FaultInjector {
  static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final Set<String> cutNodes = new HashSet<>();
  private final Map<String, FeedFault> feedBySite = new HashMap<>();
  private final Set<String> fullDisks = new HashSet<>();
  private final Set<String> slowDisks = new HashSet<>();

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
  }

  String handle(List<String> request) throws IOException, InterruptedException {
    String action = request.getFirst();
    List<String> operands = request.subList(1, request.size());
    List<String> expected = operandsOf(action);
    if (operands.size() != expected.size()) {
      throw new UserError("expected `%s`", (action + " " + String.join(" ", expected)).strip());
    }
    String target = operands.isEmpty() ? "" : operands.getFirst();
    switch (action) {
      case "kill" -> node(target).kill();
      case "stop" -> {
        node(target).signal("TERM");
        node(target).awaitExit();
      }
      case "pause" -> node(target).pause();
      case "resume" -> {
        node(target).signal("CONT");
        node(target).awaitFaults();
      }
      case "start" -> start(node(target));
      case "add" -> {
        NodeProcess added = cluster.addCache(site(target));
        start(added);
        return "added " + added.place().name() + " with SQL port " + added.place().sqlPort();
      }
      case "cut" -> cut(target);
      case "fill-disk" -> afflict(fullDisks, target);
      case "slow-disk" -> afflict(slowDisks, target);
      case "slow" -> {
        long bit = partitionBit(operands.getLast());
        changeFeed(target, was -> was.andPartitions(bit, 0));
      }
      case "lag" -> {
        long bit = partitionBit(operands.getLast());
        changeFeed(target, was -> was.andPartitions(0, bit));
      }
      case "stall" -> changeFeed(target, was -> was.stallingAfter(0));
      case "stall-seals" -> changeFeed(target, FeedFault::stallingSeals);
      case "release-to" -> {
        long token = token(operands.getLast());
        changeFeed(target, was -> was.stallingAfter(token));
      }
      case "release" -> changeFeed(target, was -> was.stallingAfter(FeedFault.NEVER));
      case "stall-proofs" -> changeFeed(target, was -> was.withProofs(false));
      case "release-proofs" -> changeFeed(target, was -> was.withProofs(true));
      default -> heal();
    }
    return String.join(" ", request) + ": done";
  }

  private static List<String> operandsOf(String action) {
    return switch (action) {
      case "kill", "stop", "start", "pause", "resume", "fill-disk", "slow-disk" -> List.of("NODE");
      case "cut" -> List.of("SITE|NODE");
      case "add", "stall", "stall-seals", "release", "stall-proofs", "release-proofs" ->
          List.of("SITE");
      case "release-to" -> List.of("SITE", "TOKEN");
      case "slow", "lag" -> List.of("SITE", "PARTITION");
      case "heal" -> List.of();
      default -> throw new UserError("'%s' is not an action: see `tidemark fault --help`", action);
    };
  }

  private void start(NodeProcess node) throws IOException, InterruptedException {
    synchronized (this) {
      cluster.start(List.of(node), faults());
    }
    node.awaitHttp("/healthz", START_TIMEOUT);
  }

  private synchronized void cut(String target) throws InterruptedException {
    if (cluster.hasSite(target)) {
      cluster.links(target).forEach(EmulatedLink::cut);
    } else {
      afflict(cutNodes, target);
    }
  }

  private synchronized void afflict(Set<String> victims, String name) throws InterruptedException {
    victims.add(node(name).place().name());
    publish();
  }

  private synchronized void changeFeed(String site, UnaryOperator<FeedFault> change)
      throws InterruptedException {
    feedBySite.put(site(site), change.apply(feedBySite.getOrDefault(site, FeedFault.NONE)));
    publish();
  }

  private synchronized void heal() throws InterruptedException {
    cluster.links(DevOptions.HOME).forEach(EmulatedLink::heal);
    cutNodes.clear();
    feedBySite.clear();
    fullDisks.clear();
    slowDisks.clear();
    publish();
  }

  private void publish() throws InterruptedException {
    cluster.nodes().forEach(node -> node.send(faults()));
    for (NodeProcess node : cluster.nodes()) {
      node.awaitFaults();
    }
  }

  private NodeFaults faults() {
    return new NodeFaults(
        Set.copyOf(cutNodes), Map.copyOf(feedBySite), Set.copyOf(fullDisks), Set.copyOf(slowDisks));
  }

  private NodeProcess node(String name) {
    return cluster.nodes().stream()
        .filter(node -> node.place().name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new UserError("there is no node '%s': `tidemark status` lists them", name));
  }

  private String site(String name) {
    if (!cluster.hasSite(name)) {
      throw new UserError("there is no site '%s': `tidemark status` lists them", name);
    }
    return name;
  }

  private static long token(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new UserError("'%s' is not a token: `SHOW tidemark.token` gives one", text);
    }
    return Long.parseLong(text);
  }

  private static long partitionBit(String text) {
    if (!text.matches("\\d{1,2}") || Integer.parseInt(text) >= Keys.PARTITIONS) {
      throw new UserError(
          "'%s' is not a partition: they run from 0 to %d", text, Keys.PARTITIONS - 1);
    }
    return 1L << Integer.parseInt(text);
  }
}
