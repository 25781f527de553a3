package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.harness.Eventually;
import tidemark.harness.Session;
import tidemark.passthrough.wire.FramedMessage;

/** A write that commits by itself ends with the reply that a direct connection would get. */
class WriteRepliesTest {
  private static final String SCHEMA =
      """
      CREATE TABLE parcel (name text, id serial PRIMARY KEY);
      CREATE FUNCTION pass_gate() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER gate AFTER INSERT ON parcel INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION pass_gate()""";

  private static final String WAITERS = "FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO parcel (name) VALUES ('one')",
          "INSERT INTO parcel (name) VALUES ('one') RETURNING name",
          "INSERT INTO parcel (name) SELECT 'many' FROM generate_series(1, 7) RETURNING rpad(name, 3000)",
          "COPY parcel (name) FROM STDIN");
  private static final List<String> OTHERS =
      List.of(
          "SELECT pg_sleep(0)",
          "COPY (SELECT 1) TO STDOUT",
          "DO 'BEGIN END'",
          "DO 'BEGIN RAISE NOTICE ''on its way''; END'");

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

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whileACommitWaitsAClientHasNoReplyThatADirectOneLacks(int seed) throws Exception {
    FramedMessage[] pipeline = pipelineOf(new Random(seed));
    try (RawClient direct = new RawClient(fronted.server().port(), "app");
        RawClient far = far();
        Session other = fronted.far();
        Session gate = fronted.admin()) {
      sendUpToCommit(direct, pipeline, gate);
      List<String> early = direct.arrived();
      gate.read("SELECT pg_advisory_unlock(1)");
      List<String> all = new ArrayList<>(early);
      all.addAll(direct.until("Z"));

      sendUpToCommit(far, pipeline, gate);
      // This reply leaves home after any that the pipeline has brought.
      other.read("SELECT pg_sleep(0)");
      List<String> replies = far.arrived();
      assertEquals(early.stream().limit(replies.size()).toList(), replies);
      gate.read("SELECT pg_advisory_unlock(1)");
      replies.addAll(far.until("Z"));
      assertEquals(all, replies);

      pipeline[pipeline.length - 1] = FramedMessage.FLUSH;
      far.send(pipeline);
      for (String reply : all.subList(0, all.size() - 1)) {
        assertEquals(List.of(reply), far.until(reply.substring(0, 1)), "after a Flush");
      }
    }
  }

  /** One implicit transaction that inserts, with all that makes PostgreSQL send early. */
  private static FramedMessage[] pipelineOf(Random random) {
    List<FramedMessage> messages = new ArrayList<>();
    int statements = 1 + random.nextInt(4);
    int write = random.nextInt(statements);
    for (int i = 0; i < statements; i++) {
      List<String> choices = i == write || random.nextBoolean() ? WRITES : OTHERS;
      String sql = choices.get(random.nextInt(choices.size()));
      messages.addAll(List.of(RawClient.parse("", sql), RawClient.bind("", "")));
      if (random.nextBoolean()) {
        messages.add(FramedMessage.DESCRIBE);
      }
      maybeFlush(messages, random);
      messages.add(FramedMessage.EXECUTE);
      if (sql.endsWith("STDIN")) {
        // PostgreSQL ignores both in the middle of a COPY.
        maybeFlush(messages, random);
        if (random.nextBoolean()) {
          messages.add(FramedMessage.SYNC);
        }
        messages.addAll(List.of(RawClient.copyData("copied\n"), RawClient.copyDone()));
      }
      maybeFlush(messages, random);
      if (random.nextInt(3) == 0) {
        messages.add(FramedMessage.about('C', 'P', ""));
      }
    }
    messages.add(FramedMessage.SYNC);
    return messages.toArray(FramedMessage[]::new);
  }

  private static void maybeFlush(List<FramedMessage> messages, Random random) {
    if (random.nextInt(5) == 0) {
      messages.add(FramedMessage.FLUSH);
    }
  }

  private static void sendUpToCommit(RawClient client, FramedMessage[] pipeline, Session gate)
      throws Exception {
    gate.read("SELECT pg_advisory_lock(1)");
    client.send(pipeline);
    Eventually.expect(
        "the commit to wait", () -> !gate.read("SELECT count(*) " + WAITERS).equals("0"));
  }

  @Test
  void aReadOnAnotherConnectionShowsARowWhoseTagHasCome() throws Exception {
    String name = Names.fresh("parcel");
    try (RawClient writer = far();
        Session reader = fronted.far();
        Gate _ = fronted.gate().holdLog()) {
      writer.send(
          RawClient.parse("", "INSERT INTO parcel (name) VALUES ('" + name + "')"),
          RawClient.bind("", ""),
          FramedMessage.EXECUTE,
          FramedMessage.about('C', 'P', ""),
          FramedMessage.SYNC);
      writer.until("C");
      assertEquals("1", reader.read("SELECT count(*) FROM parcel WHERE name = ?", name));
    }
  }

  @Test
  void aConfirmationWaitsForALateLogOnlyAsLongAsItsSessionAllows() throws Exception {
    String name = Names.fresh("parcel");
    int port = fronted.port(Fronted.FAR);
    try (RawClient writer = new RawClient(port, "app", "tidemark.reply_wait", "50ms");
        Session reader = fronted.far();
        Gate _ = fronted.gate().holdLog()) {
      assertEquals("50ms", RawClient.valuesIn(writer.run("SHOW tidemark.reply_wait")));
      assertEquals("0", reader.read("SHOW tidemark.reply_wait"));
      // Nothing is held for a role that has no readers.
      reader.read("SELECT count(*) FROM parcel");

      long startNanos = System.nanoTime();
      String insert = "INSERT INTO parcel (name) VALUES ('" + name + "') RETURNING name";
      assertEquals(name, RawClient.valuesIn(writer.run(insert)));

      assertTrue(System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(50));
      assertEquals("1", reader.read("SELECT count(*) FROM parcel WHERE name = ?", name));
    }
  }

  @Test
  void theWaitOfAConfirmationIsBoundedAndFixedAtLogin() throws Exception {
    int port = fronted.port(Fronted.FAR);
    IOException refusal =
        assertThrows(
            IOException.class, () -> new RawClient(port, "app", "tidemark.reply_wait", "51ms"));
    assertTrue(refusal.toString().contains("22023"), refusal::toString);
    fronted.direct("CREATE ROLE patient LOGIN; ALTER ROLE patient SET tidemark.reply_wait = 20");
    try (RawClient client = new RawClient(port, "patient")) {
      assertEquals("20ms", RawClient.valuesIn(client.run("SHOW tidemark.reply_wait")));
      assertEquals("55P02", RawClient.valuesIn(client.run("SET tidemark.reply_wait = 1")));
    }
  }

  @Test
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
