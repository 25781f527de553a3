package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.passthrough.wire.FramedMessage.DESCRIBE;
import static tidemark.passthrough.wire.FramedMessage.EXECUTE;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/** A prepared read that the site has answered many times still notices whatever has changed. */
class RepeatedReadsTest {
  private static Fronted fronted;

  private RawClient far;
  private RawClient direct;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    fronted =
        Fronted.start(
            dir,
            20,
            4,
            """
            CREATE TABLE note (id int PRIMARY KEY, at timestamptz, body text);
            INSERT INTO note VALUES (1, '2024-01-01Z', 'a'), (3, NULL, repeat('long', 50000));
            CREATE TABLE counter (id int PRIMARY KEY, n varchar(10));
            INSERT INTO counter VALUES (1, 'one');
            CREATE SCHEMA other;
            CREATE TABLE other.note (LIKE note INCLUDING ALL);
            """);
    fronted.trustEveryone();
  }

  @AfterAll
  static void stop() throws IOException {
    fronted.close();
  }

  @BeforeEach
  void prepareAndRepeat() throws Exception {
    far = new RawClient(fronted.port(Fronted.FAR), "app");
    direct = new RawClient(fronted.server().port(), "app");
    assertSame(RawClient.parse("s", "SELECT at, body FROM note WHERE id = $1"), SYNC);
    Eventually.expect(
        "the site to answer",
        () -> {
          assertSameRead("1");
          return far.parameters.get("tidemark.source").equals("node");
        });
    assertSameRead("1");
  }

  @AfterEach
  void leave() throws IOException {
    far.close();
    direct.close();
  }

  private void assertSame(FramedMessage... messages) throws IOException {
    assertEquals(direct.exchange(messages), far.exchange(messages));
  }

  private void assertSameRead(String id) throws IOException {
    assertSame(RawClient.bind("", "s", id), DESCRIBE, EXECUTE, SYNC);
    assertSame(RawClient.bind("", "s", id), EXECUTE, SYNC);
    FramedMessage first = RawClient.bind("", "s", "1");
    FramedMessage given = RawClient.bind("", "s", id);
    assertSame(first, EXECUTE, given, DESCRIBE, EXECUTE, first, EXECUTE, SYNC);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3", "no number"})
  void anyValueGetsPostgresAnswer(String id) throws IOException {
    assertSameRead(id);
    assertSameRead("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET timezone = 'Asia/Tokyo'",
        "SET search_path = other",
        "BEGIN; SET LOCAL timezone = 'Asia/Tokyo'",
        "BEGIN; SELECT 1 / 0",
        "CREATE TEMP TABLE note (LIKE public.note)",
        "DEALLOCATE s"
      })
  void aChangeOfTheSessionShows(String sql) throws IOException {
    far.makesTables = true;
    direct.makesTables = true;
    assertSame(RawClient.query(sql));
    assertSameRead("1");
    assertSame(RawClient.query("ROLLBACK; RESET ALL"));
    assertSameRead("1");
  }

  @Test
  void typesThatARepeatHasToldMayNotChange() throws Exception {
    FramedMessage bind = RawClient.bind("", "t", "1");
    assertSame(RawClient.parse("t", "SELECT n FROM counter WHERE id = $1"), SYNC);
    Eventually.expect(
        "the site to answer",
        () -> {
          assertSame(bind, EXECUTE, SYNC);
          return far.parameters.get("tidemark.source").equals("node");
        });
    assertSame(bind, DESCRIBE, EXECUTE, SYNC);
    try (RawClient writer = new RawClient(fronted.port(Fronted.FAR), "app")) {
      writer.run("ALTER TABLE counter ALTER n TYPE varchar(20)");
      Eventually.expect(
          "the site to serve the new column",
          () -> {
            writer.run("SELECT n FROM counter WHERE id = 1");
            return writer.parameters.get("tidemark.source").equals("node");
          });
    }
    assertSame(bind, EXECUTE, SYNC);
  }

  @Test
  void anotherConnectionsWritesAndRevocationsShow() throws IOException {
    try (RawClient writer = new RawClient(fronted.port(Fronted.FAR), "app")) {
      for (String sql :
          List.of(
              "UPDATE note SET body = body || 'b' WHERE id = 1",
              "REVOKE SELECT ON note FROM app",
              "GRANT SELECT ON note TO app")) {
        List<String> lines = writer.run(sql);
        assertTrue(lines.getFirst().startsWith("C "), lines::toString);
        assertSameRead("1");
      }
    }
  }
}
