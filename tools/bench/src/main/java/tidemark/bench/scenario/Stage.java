package tidemark.bench.scenario;

import java.util.List;
import java.util.function.Consumer;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.load.Generator;
import tidemark.bench.workload.Fernway;
import tidemark.bench.workload.Workload;

/**
 * What a scenario acts on.
 *
 * @param faults takes the arguments of {@code tidemark fault}, and returns at once
 * @param statements begins to run one in the database, and returns at once
 */
public record Stage(
    Cluster cluster,
    Workload workload,
    Generator generator,
    Consumer<List<String>> faults,
    Consumer<String> statements) {
  void fault(String... arguments) {
    faults.accept(List.of(arguments));
  }

  Fernway fernway() {
    return (Fernway) workload;
  }
}
