package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.valuesIn;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.Deadline;

/** A batch of the extended protocol has waited for the pool's only connection. */
@Deadline
class QueuedBatchesTest {
  /** It is shorter than the timeout, and longer than what the queue leaves of that. */
  private static final String SLOW = "INSERT INTO item SELECT 1 FROM pg_sleep(9.5)";

  private static final String QUICK = "INSERT INTO item VALUES (1)";

  @Test
  void onlyItsFirstWriteLosesThatTime(@TempDir Path dir) throws Exception {
    try (Fronted fronted = Fronted.start(dir, 4, 1, "CREATE TABLE item (id int)")) {
      Eventually.expect("a timeout", () -> runAfterQueueing(fronted, SLOW, QUICK).equals("57014"));
      Eventually.expect("a commit", () -> runAfterQueueing(fronted, QUICK, SLOW).isEmpty());
      assertEquals("t", fronted.direct("SELECT count(*) >= 2 FROM item"));
    }
  }

  /** Gives its error's code, or nothing. */
  private static String runAfterQueueing(Fronted fronted, String... batch) throws Exception {
    try (RawClient client = new RawClient(fronted.port(Fronted.FAR), "app");
        RawClient holder = new RawClient(fronted.port(Fronted.FAR), "app")) {
      client.run("SET statement_timeout = '11s'");
      holder.run("BEGIN; " + QUICK);
      client.send(
          parse("", batch[0]),
          bind("", ""),
          execute("", 0),
          parse("", batch[1]),
          bind("", ""),
          execute("", 0),
          FramedMessage.SYNC);
      holder.run("SELECT pg_sleep(2)");
      holder.run("ROLLBACK");
      return valuesIn(client.until("Z"));
    }
  }
}
