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

/** A read that the site has answered many times still notices whatever has changed. */
@SharesCluster
class RepeatedReadsTest {
  private static final String BY_ID = "SELECT at, body FROM note WHERE id = $1";

  /** A query gets its precedent from its second run. */
  private static final int RUNS_TO_REPEAT = 3;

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
    assertSame(RawClient.parse("s", BY_ID), SYNC);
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
    FramedMessage parse = RawClient.parse("", BY_ID);
    for (int run = 0; run < RUNS_TO_REPEAT; run++) {
      assertSame(RawClient.query(BY_ID.replace("$1", id)));
      assertSame(parse, RawClient.bind("", "", id), DESCRIBE, EXECUTE, SYNC);
      assertSame(first, EXECUTE, parse, RawClient.bind("", "", id), EXECUTE, SYNC);
    }
  }

  private void repeat(FramedMessage... messages) throws IOException {
    for (int run = 0; run < RUNS_TO_REPEAT; run++) {
      assertSame(messages);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3, 'a', '2020-01-01'",
        "007, 'it''s ü', '2030-01-01 12:00+09'",
        "2147483648, '', '2020-01-01'",
        "99999999999999999999, 'a', '2020-01-01'",
        "1.50, 'a', '2020-01-01'",
        "1, E'a\\tb', '2020-01-01'",
        "1, 'a\\', '2020-01-01'",
        "1, 'tidemark.token', '2020-01-01'",
        "1, 'a' || 'b', '2020-01-01'",
        "1, 'a', 'no date'",
        "1x, 'a', '2020-01-01'",
        "1, 'a, '2020-01-01'"
      })
  void otherLiteralsInTheSameQueryGetPostgresAnswer(String literals) throws IOException {
    String sql = "SELECT %s, %s, id FROM note WHERE at > %s";
    FramedMessage other = RawClient.query(sql.formatted((Object[]) literals.split(", ")));
    for (String before : List.of("", "BEGIN")) {
      assertSame(RawClient.query(before));
      repeat(RawClient.query(sql.formatted("1", "'x'", "'2021-01-01'")));
      assertSame(other);
      assertSame(RawClient.query("ROLLBACK"));
    }
  }

  @Test
  void aRepeatLeavesTheUnnamedStatementAsPostgresDoes() throws IOException {
    FramedMessage parse = RawClient.parse("", BY_ID);
    FramedMessage other = RawClient.parse("", "SELECT id FROM note WHERE id = $1");
    FramedMessage bind = RawClient.bind("", "", "1");
    FramedMessage query = RawClient.query("SELECT body FROM note WHERE id = 1");
    repeat(query);
    repeat(other, bind, EXECUTE, SYNC);
    repeat(parse, bind, EXECUTE, SYNC);
    repeat(bind, EXECUTE, SYNC);
    assertSame(other, bind, EXECUTE, SYNC, bind, EXECUTE, SYNC);
    assertSame(parse, bind, EXECUTE, bind, DESCRIBE, EXECUTE, SYNC);
    repeat(bind, EXECUTE, SYNC);
    assertSame(query);
    assertSame(bind, EXECUTE, SYNC);
    assertSame(parse, bind, EXECUTE, SYNC);
    // PostgreSQL has to run it for a value that the site cannot read.
    assertSame(RawClient.bind("", "", "no number"), EXECUTE, SYNC);
  }

  @Test
  void anotherSessionsPrecedentGivesNoRightsAndNoSettings() throws IOException {
    FramedMessage query = RawClient.query("SELECT at, 'ü' FROM note WHERE id = 1");
    // Precedents belong to a loop, and one of so many sessions shares the first one's.
    for (int session = 0; session < 17; session++) {
      repeat(query);
      try (RawClient second = new RawClient(fronted.port(Fronted.FAR), "app");
          RawClient control = new RawClient(fronted.server().port(), "app")) {
        for (String sql :
            List.of(
                "SET timezone = 'Asia/Tokyo'",
                "SET client_encoding = 'LATIN1'",
                "SET search_path = other",
                "SET ROLE pg_monitor")) {
          repeat(query);
          assertEquals(control.run(sql), second.run(sql));
          assertEquals(control.exchange(query), second.exchange(query));
          assertEquals(control.run("RESET ALL"), second.run("RESET ALL"));
        }
      }
    }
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
