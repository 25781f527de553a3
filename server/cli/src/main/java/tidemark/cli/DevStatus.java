package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import tidemark.cli.dev.ClusterFile;
import tidemark.node.status.NodeState;
import tidemark.node.status.NodeState.State;
import tidemark.node.status.Overview;
import tidemark.node.status.Problem;

/**
 * The state of a dev cluster. It adds to what home knows by looking at the processes, and by asking
 * each node that home has not heard from, which may only be cut off.
 */
final class DevStatus {
  private final List<ClusterFile.Entry> nodes;

  /** The answer of a node that reaches the leader, if any does. */
  private @Nullable Overview seen;

  private @Nullable StatusClient seer;

  DevStatus(Path dir) throws IOException {
    nodes = ClusterFile.read(dir).nodes();
    // The replicas come first, and if none of them reaches a leader then no cache does.
    for (ClusterFile.Entry node : nodes) {
      if (node.isRunning() && (seen == null || (!seen.wholeCluster() && node.isReplica()))) {
        try {
          seen = StatusClient.ofDev(node).cluster();
          seer = StatusClient.ofDev(node);
        } catch (IOException _) {
          // It is asked again below, and shown as missing.
        }
      }
    }
  }

  StatusClient client() {
    if (seer == null) {
      throw new UserError("no node of the dev cluster answers");
    }
    return seer;
  }

  Overview overview() {
    Overview home =
        seen != null
            ? seen
            : new Overview(
                "", false, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), null);
    Map<String, NodeState> heard = new HashMap<>();
    home.nodes().forEach(node -> heard.put(node.name(), node));
    List<NodeState> states;
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<NodeState>> asked =
          nodes.stream()
              .map(
                  node ->
                      CompletableFuture.supplyAsync(
                          () -> state(node, heard.get(node.name())), askers))
              .toList();
      states = asked.stream().map(CompletableFuture::join).toList();
    }
    return new Overview(
        home.servedBy(),
        home.wholeCluster(),
        problems(home, states),
        home.sites(),
        states,
        home.queries(),
        home.waits(),
        home.events(),
        home.postgres());
  }

  private static List<Problem> problems(Overview home, List<NodeState> states) {
    Map<String, Problem> byId = new LinkedHashMap<>();
    List<String> stopped =
        states.stream()
            .filter(node -> node.state() == State.DEAD || node.state() == State.PAUSED)
            .map(NodeState::name)
            .toList();
    // That they are stopped says more than anything that home knows of them.
    home.problems().stream()
        .filter(problem -> problem.nodes().isEmpty() || !stopped.containsAll(problem.nodes()))
        .forEach(problem -> byId.put(problem.id(), problem));
    Problem.of(states, home.postgres()).forEach(problem -> byId.put(problem.id(), problem));
    List<Problem> problems = new ArrayList<>(byId.values());
    problems.sort(Comparator.comparing(Problem::severity));
    return problems;
  }

  private static NodeState state(ClusterFile.Entry node, @Nullable NodeState heard) {
    if (!node.isRunning()) {
      return absent(node, node.isPaused() ? State.PAUSED : State.DEAD);
    }
    if (heard != null && heard.perSecond() != null) {
      return heard;
    }
    try {
      return StatusClient.ofDev(node).own().nodes().getFirst();
    } catch (IOException _) {
      return heard != null ? heard : absent(node, State.MISSING);
    }
  }

  private static NodeState absent(ClusterFile.Entry node, State state) {
    return NodeState.absent(node.name(), node.site(), node.isReplica(), state, null);
  }
}
