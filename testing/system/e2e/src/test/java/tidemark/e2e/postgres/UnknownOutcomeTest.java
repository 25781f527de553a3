package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** The manual's way with a write whose outcome is unknown. */
class UnknownOutcomeTest {
  private static final String PAY =
      "INSERT INTO payment VALUES (7, 10) ON CONFLICT (id) DO NOTHING";

  /** A commit waits at a gate, where no cancel stops it, as one does for a slow disk. */
  private static final String SCHEMA =
      """
      CREATE TABLE payment (id int PRIMARY KEY, amount int);
      CREATE FUNCTION wait_at_gate() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        LOOP
          BEGIN
            PERFORM pg_advisory_xact_lock_shared(1);
            RETURN NULL;
          EXCEPTION WHEN query_canceled THEN
          END;
        END LOOP;
      END $$;
      CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON payment INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION wait_at_gate();
      """;

  @Test
  void aWriteThatIsSentAgainWithItsKeyIsAppliedOnce(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 20, 8, SCHEMA);
        Session gate = fronted.admin()) {
      fronted.trustEveryone();
      gate.read("SELECT pg_advisory_lock(1)");
      try (RawClient lost = new RawClient(fronted.port(Fronted.FAR), "app")) {
        lost.send(RawClient.query(PAY));
        Eventually.expect("the commit to wait", () -> waiters(gate) == 1);
      }
      try (RawClient again = new RawClient(fronted.port(Fronted.FAR), "app")) {
        again.run("SET tidemark.max_staleness = 0");
        assertTrue(again.run("SELECT id FROM payment").contains("C SELECT 0|"));
        again.send(RawClient.query(PAY));
        gate.read("SELECT pg_advisory_unlock(1)");
        List<String> answer = again.until("Z");
        assertTrue(answer.getFirst().startsWith("C INSERT"), answer.toString());
      }
      assertEquals("1|10", fronted.direct("SELECT count(*), sum(amount) FROM payment"));
    }
  }

  private static int waiters(Session session) throws Exception {
    return Integer.parseInt(session.read("SELECT count(*) FROM pg_locks WHERE NOT granted"));
  }
}
