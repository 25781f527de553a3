package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.e2e.postgres.RawClient.bind;
import static tidemark.e2e.postgres.RawClient.execute;
import static tidemark.e2e.postgres.RawClient.parse;
import static tidemark.e2e.postgres.RawClient.query;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.passthrough.wire.FramedMessage;

/** A name of over 63 bytes is shortened with a notice, wherever its statement runs. */
@SharesCluster
class LongNamesTest {
  private static final String SCHEMA =
      "CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1)";
  private static final String READ =
      FramedMessage.fromText(
          "SELECT id AS %s, id AS \"%s\", id AS %s FROM job WHERE id = 1"
              .formatted("Ab".repeat(35), "É\"\"".repeat(22), "c".repeat(63)));

  private static Fronted fronted;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted = Fronted.start(dir, 2, 4, SCHEMA);
    fronted.trustEveryone();
    fronted.awaitLocal("SELECT id FROM job WHERE id = 1");
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"notice", "warning"})
  void theNoticesComeWherePostgresGivesThem(String least) throws Exception {
    try (RawClient direct = new RawClient(fronted.server().port(), "app");
        RawClient far = new RawClient(fronted.port(Fronted.FAR), "app")) {
      assertEquals(repliesTo(direct, least), repliesTo(far, least));
      far.run(READ);
      assertEquals("node", far.parameters.get("tidemark.source"));
    }
  }

  private static List<String> repliesTo(RawClient client, String least) throws IOException {
    client.run("SET client_min_messages = " + least);
    List<FramedMessage> call = List.of(bind("", "read"), execute("", 0), FramedMessage.SYNC);
    List<List<FramedMessage>> groups =
        List.of(
            List.of(query(READ)),
            List.of(query("SELECT 1; " + READ)),
            List.of(parse("read", READ), FramedMessage.SYNC),
            call,
            call,
            // PostgreSQL runs the rest, and has to prepare the statement again for that.
            List.of(query("BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK job")),
            call,
            List.of(query(READ + "; COMMIT")));
    List<String> replies = new ArrayList<>();
    for (List<FramedMessage> group : groups) {
      client.send(group.toArray(FramedMessage[]::new));
      for (FramedMessage reply = client.read(); reply.type() != 'Z'; reply = client.read()) {
        if (reply.type() == 'N') {
          replies.add(reply.field('V') + " " + reply.field('C') + " " + reply.field('M'));
        } else if (reply.type() != 'S') {
          replies.add("" + reply.type());
        }
      }
    }
    return replies;
  }
}
