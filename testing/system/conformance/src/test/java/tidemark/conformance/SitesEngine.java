package tidemark.conformance;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.harness.DevCluster;

/**
 * A user who writes through one site and reads through the two nodes of another, with a token. So
 * answers come from home, from the result cache, from a neighbour and from held rows.
 */
final class SitesEngine implements Engine, AutoCloseable {
  private final JdbcEngine writer;
  private final List<JdbcEngine> readers = new ArrayList<>();
  private final Map<String, Integer> sources = new TreeMap<>();
  private boolean inTransaction;
  private int reads;

  SitesEngine(DevCluster cluster, boolean binary) throws SQLException {
    writer = new JdbcEngine(cluster.node("home-1").sqlPort(), "tidemark", binary);
    for (String node : List.of("eu-1", "eu-2")) {
      readers.add(new JdbcEngine(cluster.node(node).sqlPort(), "tidemark", binary));
    }
  }

  /** How many reads of tables were answered at each source. */
  Map<String, Integer> sources() {
    return sources;
  }

  @Override
  public Outcome run(Step step) {
    if (step.text().startsWith("set ")) {
      readers.forEach(reader -> reader.run(step));
    }
    inTransaction =
        step.text().equals("begin") || (inTransaction && !step.text().matches("commit|rollback"));
    if (inTransaction || !step.isQuery() || step.text().contains("setval")) {
      return writer.run(step);
    }
    JdbcEngine reader = readers.get(reads++ % readers.size());
    reader.run(Step.of("set tidemark.token = '" + writer.parameterStatus("tidemark.token") + "'"));
    Outcome outcome = reader.run(step);
    if (outcome instanceof Outcome.Success && step.text().contains(" from ")) {
      sources.merge(reader.parameterStatus("tidemark.source"), 1, Integer::sum);
    }
    return outcome;
  }

  @Override
  public void close() throws SQLException {
    writer.close();
    for (JdbcEngine reader : readers) {
      reader.close();
    }
  }
}
