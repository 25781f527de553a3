package tidemark.builtin.database;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.builtin.database.Sql.step;
import static tidemark.builtin.database.Sql.whole;
import static tidemark.testkit.Polling.eventually;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.builtin.database.raft.StoreSettings;
import tidemark.origin.Database;
import tidemark.origin.Write;
import tidemark.origin.WriteOutcome;
import tidemark.testkit.ReleasedFolders;

/** Opens what earlier builds stored. The script beside each archive says what each folder holds. */
class ReleasedDataTest {
  @TempDir Path root;
  private DiskCluster cluster;
  private FileChannel ports;

  @BeforeEach
  void takeThePorts() throws IOException {
    // The Raft logs name the replicas' ports, so two builds on one machine must take turns.
    Path lock = Path.of(System.getProperty("java.io.tmpdir"), "tidemark-released-data.lock");
    ports = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    ports.lock();
  }

  @AfterEach
  void stop() throws IOException {
    try (var _ = ports) {
      if (cluster != null) {
        cluster.close();
      }
    }
  }

  private void unpack(String folder, int replicas) throws IOException {
    extract("0.1.0", folder);
    for (int n = 1; n <= replicas; n++) {
      cluster.members.add(new StoreSettings.Member("db-" + n, "127.0.0.1:129" + n + "1"));
    }
  }

  private void extract(String release, String folder) throws IOException {
    ReleasedFolders.unzip(release, folder, root);
    cluster = new DiskCluster(root.resolve(folder.equals("backup") ? "new" : folder), 0);
  }

  @Test
  void aLoneReplicaThatWasKilled() throws IOException {
    unpack("lone", 1);
    assertWholeAndWritable();
    assertEquals("7", cluster.select("db-1", now(), "SELECT id FROM last"));
  }

  @Test
  void threeReplicasOfWhichOneIsBehind() throws IOException {
    unpack("three", 3);
    assertWholeAndWritable();
  }

  @Test
  void aFolderThatWasRestoredAndNeverStarted() throws IOException {
    unpack("restored", 1);
    assertWholeAndWritable();
  }

  @Test
  void aBackupRestoredOnThreeReplicas() throws IOException {
    unpack("backup", 3);
    for (StoreSettings.Member member : cluster.members) {
      DiskDatabase.restore(root.resolve("backup"), cluster.directory(member.name()), 0);
    }
    assertWholeAndWritable();
  }

  @Test
  void aRepeatedWriteGetsTheOutcomeThatTheReleaseRecorded() throws IOException {
    unpack("ahead", 1);
    List<Long> issuedAndLabel =
        Files.readAllLines(root.resolve("ahead/issued")).stream().map(Long::valueOf).toList();
    Write repeat =
        Sql.part(
            new UUID(1, 2),
            0,
            Write.Ending.COMMIT,
            step("INSERT INTO guests (email) VALUES ('once@x') RETURNING email"));
    cluster.startAll();
    WriteOutcome outcome =
        cluster.ask(
            cluster.leader(),
            (database, reply) -> database.write(repeat, issuedAndLabel.getFirst(), reply));
    assertNull(outcome.error());
    assertEquals(issuedAndLabel.getLast(), outcome.label());
    assertEquals("once@x", Sql.text(outcome.results().getFirst().rows()));
    assertTrue(cluster.run("DELETE FROM guests") > outcome.label());
  }

  @ParameterizedTest
  @ValueSource(strings = {"lone", "backup"})
  void whatWasStoredUnderTheFirstFormatsNameWithLaterRecords(String folder) throws IOException {
    extract("0.2.0", folder);
    cluster.members.add(new StoreSettings.Member("db-1", "127.0.0.1:8991"));
    if (folder.equals("backup")) {
      DiskDatabase.restore(root.resolve("backup"), cluster.directory("db-1"), 0);
    }
    assertWhole();
    cluster.run("INSERT INTO guests (handle, age) VALUES ('d', 40)");
    assertEverywhere("40,plain", "SELECT age, tier FROM guests WHERE id > 101");
    assertRefused("23505", "INSERT INTO guests (handle) VALUES ('a')");
    if (folder.equals("lone")) {
      assertEverywhere("7", "SELECT id FROM last");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lone", "backup", "restored"})
  void whatWasStoredInTheSecondFormat(String folder) throws IOException {
    extract("format-2", folder);
    cluster.members.add(new StoreSettings.Member("db-1", "127.0.0.1:8991"));
    if (folder.equals("backup")) {
      DiskDatabase.restore(root.resolve("backup"), cluster.directory("db-1"), 0);
    }
    assertWhole();
    cluster.run("INSERT INTO guests (handle, age) VALUES ('d', 40)");
    assertRefused("23505", "INSERT INTO guests (handle) VALUES ('a')");
    if (!folder.equals("backup")) {
      assertEverywhere("7", "SELECT id FROM last");
    }
  }

  private long now() {
    return eventually(() -> cluster.<Long>ask(cluster.leader(), Database::prove));
  }

  private void assertEverywhere(String rows, String query) {
    long ts = now();
    for (String name : cluster.running.keySet()) {
      assertEquals(rows, cluster.select(name, ts, query), name + ": " + query);
    }
  }

  private void assertRefused(String state, String sql) {
    assertEquals(state, Sql.state(cluster.write(whole(step(sql)))), sql);
  }

  private void assertWhole() throws IOException {
    cluster.startAll();
    for (String name : cluster.running.keySet()) {
      // Those builds refuse any later format than their own.
      assertEquals(
          "tidemark database 3\n", Files.readString(cluster.directory(name).resolve("FORMAT")));
    }
    List<String> answers = Files.readAllLines(root.resolve("answers"));
    assertFalse(answers.isEmpty());
    for (int i = 0; i < answers.size(); i += 2) {
      assertEverywhere(answers.get(i + 1), answers.get(i));
    }
  }

  private void assertWholeAndWritable() throws IOException {
    assertWhole();
    assertRefused("42P01", "DELETE FROM dropped");
    assertRefused("23505", "INSERT INTO kinds (id) VALUES (1)");
    assertRefused("23505", "INSERT INTO guests (email) VALUES ('a@x')");
    assertRefused("23505", "INSERT INTO guests (email, gone) VALUES ('e@x', 3)");
    assertRefused("23505", "INSERT INTO late (v) VALUES ('row 2500')");
    assertRefused("23514", "INSERT INTO guests (email, age) VALUES ('e@x', 151)");
    assertRefused("23514", "INSERT INTO guests (email) VALUES ('E@x')");
    assertRefused("23502", "INSERT INTO guests (email, tier) VALUES ('e@x', NULL)");
    assertRefused("428C9", "INSERT INTO guests (email, ticket) VALUES ('e@x', 9)");
    assertRefused("22001", "INSERT INTO kinds (id, v) VALUES (4, 'abcdef')");

    cluster.run("INSERT INTO guests (email, gone) VALUES ('b@x', 2)");
    cluster.run("INSERT INTO late (v) VALUES ('new')");
    cluster.run("INSERT INTO kinds (id, n, at) VALUES (4, 1.23456, '2020-01-01 00:00:00.12345')");
    cluster.run("UPDATE nights SET price = -1");
    cluster.run("CREATE TABLE fresh (id serial PRIMARY KEY)");
    cluster.run("INSERT INTO fresh VALUES (DEFAULT)");
    cluster.stopAll();
    cluster.startAll();
    assertEverywhere(
        "21,plain",
        "SELECT age, tier FROM guests WHERE email = 'b@x' AND id > 4 AND ticket > 4"
            + " AND since IS NOT NULL AND secret IS NOT NULL AND note IS NULL");
    assertEverywhere("new", "SELECT v FROM late WHERE id > 2500");
    assertEverywhere(
        "1.235,2020-01-01 00:00:00.123", "SELECT n::text, at::text FROM kinds WHERE id = 4");
    assertEverywhere("2900", "SELECT count(*) FROM nights WHERE price = -1");
    assertEverywhere("1", "SELECT id FROM fresh");
  }
}
