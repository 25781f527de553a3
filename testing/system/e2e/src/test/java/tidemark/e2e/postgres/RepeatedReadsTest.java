package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.passthrough.wire.FramedMessage.DESCRIBE;
import static tidemark.passthrough.wire.FramedMessage.EXECUTE;
import static tidemark.passthrough.wire.FramedMessage.SYNC;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteWriter;
import tidemark.harness.Eventually;
import tidemark.passthrough.wire.FramedMessage;

/** A prepared read that the site has answered many times still notices whatever has changed. */
@SharesCluster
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
            INSERT INTO note VALUES (1, '2024-01-01Z', 'a'), (3, NULL, repeat('long', 50000)),
              (4, NULL, repeat('four', 3000)), (5, NULL, repeat('five', 3000));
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
  void requestsMayBeTornAnywhere() throws Exception {
    FramedMessage[] group = {RawClient.bind("", "s", "1"), DESCRIBE, EXECUTE, SYNC};
    List<String> expected = direct.exchange(group);
    ByteWriter twice = new ByteWriter();
    Stream.of(group, group).flatMap(Stream::of).forEach(message -> twice.raw(message.bytes()));
    byte[] bytes = twice.toBytes();
    for (int tear = 1; tear < bytes.length; tear++) {
      far.send(Arrays.copyOf(bytes, tear));
      Thread.sleep(2);
      far.send(Arrays.copyOfRange(bytes, tear, bytes.length));
      assertEquals(expected, far.until("Z"));
      assertEquals(expected, far.until("Z"));
    }
  }

  @Test
  void groupsThatComeTogetherRunInOrder() throws IOException {
    FramedMessage read = RawClient.bind("", "s", "1");
    FramedMessage write = RawClient.query("UPDATE note SET body = body || 'c' WHERE id = 1");
    List<String> expected = new ArrayList<>(direct.exchange(read, EXECUTE, SYNC));
    List<String> lines = far.exchange(read, EXECUTE, SYNC, write, read, EXECUTE, SYNC);
    expected.addAll(lines.subList(expected.size(), expected.size() + 2));
    expected.addAll(direct.exchange(read, EXECUTE, SYNC));
    assertEquals(expected, lines);
  }

  @Test
  void repliesKeepTheirOrderForAClientThatReadsLate() throws Exception {
    List<FramedMessage> binds = List.of(RawClient.bind("", "s", "4"), RawClient.bind("", "s", "5"));
    int moreThanASocketHolds = 600;
    for (int i = 0; i < moreThanASocketHolds; i++) {
      far.send(binds.get(i % 2), EXECUTE, SYNC);
      Thread.sleep(1);
    }
    for (int i = 0; i < moreThanASocketHolds; i++) {
      assertEquals(direct.exchange(binds.get(i % 2), EXECUTE, SYNC), far.until("Z"));
    }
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
