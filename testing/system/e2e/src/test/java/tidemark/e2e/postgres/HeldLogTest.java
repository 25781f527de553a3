package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;

/** The faults by which other tests make a site stale. */
@SharesCluster
class HeldLogTest {
  private static final String READ = "SELECT n FROM counter WHERE id = 1";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            2,
            4,
            "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0), (2, 0)");
  }

  @AfterAll
  static void stop() throws Exception {
    if (fronted != null) {
      fronted.close();
    }
  }

  @BeforeEach
  void reset() throws Exception {
    fronted.direct("UPDATE counter SET n = 0");
    fronted.awaitCached(READ);
  }

  @Test
  void aSiteWhoseLogIsHeldAnswersStaleUntilItIsReleased() throws Exception {
    try (Session far = fronted.far();
        Session home = fronted.admin();
        Gate gate = fronted.gate().holdLog()) {
      assertEquals("0", far.read(READ));
      home.read("UPDATE counter SET n = 1 WHERE id = 1 RETURNING n");
      gate.seal();
      assertEquals("0", far.read(READ));
      assertEquals("node", far.source());

      far.withToken(gate.releaseLog());
      assertEquals("1", far.read(READ));
      assertEquals("node", far.source());
    }
  }

  @Test
  void aLogThatIsReleasedUpToATokenBringsNoLaterCommit() throws Exception {
    try (Session far = fronted.far();
        Session home = fronted.admin();
        Gate gate = fronted.gate().holdLog()) {
      home.read("UPDATE counter SET n = 1 WHERE id = 1 RETURNING n");
      long first = gate.seal();
      home.read("UPDATE counter SET n = 2 WHERE id = 1 RETURNING n");
      gate.seal();

      gate.releaseLogTo(first);
      assertEquals("1", far.withToken(first).read(READ));
    }
  }

  @Test
  void aWriteGoesHomeWhileTheLogIsHeldAndNoReadIsStalerThanItsBound() throws Exception {
    try (Session far = fronted.far();
        Gate _ = fronted.gate().holdLog()) {
      far.write("UPDATE counter SET n = 7 WHERE id = 1");
      assertEquals("7", fronted.direct(READ));
      assertEquals("7", far.read(READ));
      assertNotEquals("node", far.source());
    }
  }

  /** Home is probed every 50 ms, so a gate that did not wait for that would fail most rounds. */
  @RepeatedTest(10)
  void aReadFromBeforeTheLogWasHeldRefusesNoWrite() throws Exception {
    try (Session far = fronted.far();
        Session home = fronted.admin()) {
      assertEquals("0", far.read(READ));
      try (Gate _ = fronted.gate().holdLog()) {
        home.read("UPDATE counter SET n = 1 WHERE id = 1 RETURNING n");
        assertEquals("2", far.read("UPDATE counter SET n = 2 WHERE id = 1 RETURNING n"));
      }
    }
  }

  @Test
  void aSiteWithoutProofsFollowsTheLogButStopsAnswering() throws Exception {
    try (Session far = fronted.far();
        Gate gate = fronted.gate().holdProofs()) {
      Eventually.expect(
          "the last proof to expire",
          () -> far.read(READ).equals("0") && !far.source().equals("node"));
      fronted.direct("UPDATE counter SET n = 1");
      gate.releaseLog();
      assertEquals("1", far.read(READ));
      assertNotEquals("node", far.source());

      gate.releaseProofs();
      fronted.awaitCached(READ);
    }
  }
}
