package tidemark.conformance;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.testkit.Postgres;

/** The planner and executor against PostgreSQL. With no cluster, it runs many more seeds. */
class ExecutorTest {
  @AutoClose private static Postgres server;

  @BeforeAll
  static void startServer() throws Exception {
    server = Postgres.start();
  }

  @Test
  void randomStoriesHaveTheSameOutcomes() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false)) {
      Comparison comparison = new Comparison(postgres, new MemoryEngine());
      for (long seed : Scenario.seeds(50)) {
        new Scenario(seed, comparison, false).play();
      }
      comparison.assertAgreed();
    }
  }

  @Test
  void edgeCasesHaveTheSameOutcomes() throws Exception {
    try (JdbcEngine postgres = JdbcEngine.to(server, false)) {
      Comparison comparison = new Comparison(postgres, new MemoryEngine());
      Edges.play(comparison);
      comparison.assertAgreed();
    }
  }
}
