package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.testkit.KnownBug;

/** A write that commits by itself ends with the reply that a direct connection would get. */
class WriteRepliesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE parcel (name text PRIMARY KEY);
      CREATE FUNCTION pass_gate() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON parcel INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION pass_gate()""";

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 4, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT count(*) FROM parcel");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @Test
  void theTagOfAnExtendedCopyFollowsItsCommit() throws Exception {
    String name = Names.fresh("parcel");
    try (RawClient client = far();
        Session gate = fronted.admin()) {
      gate.read("SELECT pg_advisory_lock(1)");
      client.send(
          RawClient.parse("", "COPY parcel FROM STDIN"),
          RawClient.bind("", ""),
          FramedMessage.EXECUTE,
          FramedMessage.SYNC);
      client.until("G");
      client.send(RawClient.copyData(name + "\n"), RawClient.copyDone(), FramedMessage.SYNC);
      FutureTask<List<String>> tag = new FutureTask<>(() -> client.until("C"));
      Thread.ofVirtual().start(tag);
      Eventually.expect(
          "the commit to wait",
          () ->
              gate.read("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
                  .equals("1"));
      try {
        tag.get(20, TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        gate.read("SELECT pg_advisory_unlock(1)");
        tag.get();
      }
      assertEquals(
          "1", gate.read("SELECT count(*) FROM parcel WHERE name = ?", name), "rows at the tag");
    }
  }

  @KnownBug(failsWith = "expected: <25P04> but was: <08007>")
  void aWriteThatOutlastsItsTransactionTimeoutIsToldSo() throws Exception {
    assumeTrue(fronted.direct("SELECT current_setting('server_version_num')").compareTo("17") > 0);
    try (RawClient client = far()) {
      client.run("SET transaction_timeout = '3s'");
      client.send(RawClient.query("INSERT INTO parcel SELECT 'late' FROM pg_sleep(50)"));
      assertEquals("25P04", RawClient.valuesIn(client.until("EZ")));
    }
  }

  private static RawClient far() throws IOException {
    return new RawClient(fronted.port(Fronted.FAR), "app");
  }
}
