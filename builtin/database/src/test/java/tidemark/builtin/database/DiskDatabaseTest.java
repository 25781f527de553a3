package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.store.files.DataDirectory;

/** One real replica. */
class DiskDatabaseTest {
  @TempDir Path root;
  private DiskCluster cluster;

  @BeforeEach
  void create() throws IOException {
    cluster = new DiskCluster(root, 1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void threadsShareARewriteThatMovesRowsInAnotherIndex() throws IOException {
    int rows = 100_000;
    cluster.startAll();
    cluster.run("CREATE TABLE t (id int PRIMARY KEY, n int)");
    cluster.run("CREATE INDEX by_n ON t (n)");
    List<Object[]> ids = IntStream.range(0, rows).mapToObj(id -> new Object[] {id}).toList();
    assertNull(cluster.write(Sql.whole(Sql.copy("INSERT INTO t VALUES ($1, 0)", ids))).error());
    cluster.run("UPDATE t SET n = id % 1000 + 1");
    cluster.run("UPDATE t SET n = 1001 - n WHERE n > 0");
    long label = cluster.run("DELETE FROM t WHERE id % 2 = 0");
    assertEquals("50000,25000000", cluster.select("db-1", label, "SELECT count(*), sum(n) FROM t"));
    assertEquals(
        "50000,25000000",
        cluster.select("db-1", label, "SELECT count(*), sum(n) FROM t WHERE n >= 0"));
    assertEquals(
        "100,999", cluster.select("db-1", label, "SELECT count(*), min(id) FROM t WHERE n = 1"));
  }

  @Test
  void scansRunBothWaysAndSurviveARestart() throws IOException {
    cluster.startAll();
    cluster.run("CREATE TABLE t (id int PRIMARY KEY, n int)");
    cluster.run("CREATE INDEX by_n ON t (n)");
    long label = cluster.run("INSERT INTO t VALUES (1, 30), (2, 20), (3, 10), (4, 0)");
    cluster.stopAll();
    cluster.startAll();
    assertEquals(
        "3;2",
        cluster.select("db-1", label, "SELECT id FROM t WHERE id > 1 AND id < 4 ORDER BY id DESC"));
    assertEquals(
        "3;2;1", cluster.select("db-1", label, "SELECT id FROM t WHERE n >= 10 ORDER BY n"));
    assertEquals("0", cluster.select("db-1", cluster.run("TRUNCATE t"), "SELECT count(*) FROM t"));
  }

  @Test
  void anUnknownFormatIsRefusedByName() throws IOException {
    Files.writeString(
        Files.createDirectories(cluster.directory("db-1")).resolve("FORMAT"),
        "tidemark database 99");
    assertTrue(
        assertThrows(IOException.class, cluster::startAll)
            .getMessage()
            .contains("tidemark database 99"));
  }

  @Test
  void aTakenPortIsAnErrorThatNamesIt() throws IOException {
    String address = cluster.members.getFirst().address();
    int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertTrue(assertThrows(IOException.class, cluster::startAll).getMessage().contains(address));
    }
  }

  @Test
  void aNearlyFullDiskRefusesWritesButKeepsProving() throws IOException {
    cluster.startAll();
    cluster.run("CREATE TABLE t (id serial PRIMARY KEY)");
    cluster.usableBytes = _ -> 1 << 20;
    int[] confirmed = {0};
    // It must be an outcome: after a mere failure the sender cannot rule out a commit.
    SqlException refusal =
        eventually(
            () -> {
              SqlException error = cluster.write(insert()).error();
              confirmed[0] += error == null ? 1 : 0;
              return error;
            });
    assertEquals(
        "53000: the database's disk is full", refusal.state() + ": " + refusal.getMessage());
    long provedTs = cluster.ask("db-1", Database::prove);
    assertEquals(
        String.valueOf(confirmed[0]), cluster.select("db-1", provedTs, "SELECT count(*) FROM t"));
    cluster.usableBytes = _ -> 1 << 30;
    eventually(() -> cluster.write(insert()).error() == null ? true : null);
  }

  @Test
  void everyRefusalIsAnOutcomeWhileThereIsRoomToRecordIt() throws IOException {
    cluster.startAll();
    cluster.run("CREATE TABLE t (id serial PRIMARY KEY)");
    cluster.usableBytes = _ -> 100 << 20;
    eventually(() -> cluster.write(insert()).error());
    for (int round = 0; round < 25; round++) {
      List<String> answers = new ArrayList<>();
      cluster.<Boolean>ask(
          "db-1",
          (database, done) -> {
            Consumer<String> note =
                answer -> {
                  answers.add(answer);
                  if (answers.size() == 5_000) {
                    done.succeed(true);
                  }
                };
            for (int i = 0; i < 5_000; i++) {
              database.write(
                  insert(),
                  database.closedTs(),
                  Reply.of(outcome -> note.accept(Sql.state(outcome)), _ -> note.accept("failed")));
            }
          });
      assertEquals(Set.of("53000"), Set.copyOf(answers), "round " + round);
    }
  }

  @Test
  void aLoneReplicaSyncsItsMarkForEachCommit(@TempDir Path scratch) throws IOException {
    cluster.startAll();
    cluster.run("CREATE TABLE t (id serial PRIMARY KEY)");
    Path events = scratch.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      for (int i = 0; i < 100; i++) {
        assertNull(cluster.write(insert()).error());
      }
      recording.dump(events);
    }
    String mark =
        new DataDirectory(cluster.directory("db-1")).group().resolve("applied").toString();
    long syncs =
        RecordingFile.readAllEvents(events).stream()
            .filter(event -> event.hasField("path") && mark.equals(event.getString("path")))
            .count();
    assertTrue(syncs >= 100, syncs + " syncs");
  }

  private static Write insert() {
    return Sql.whole(Sql.step("INSERT INTO t VALUES (DEFAULT)"));
  }
}
