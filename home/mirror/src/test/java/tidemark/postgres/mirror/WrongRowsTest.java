package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.RowBasis;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.CopiedRows;
import tidemark.store.intake.Delta;
import tidemark.store.intake.RowKey;

/** Ordinary events that could leave the mirror with rows that PostgreSQL does not have. */
class WrongRowsTest extends MirrorTest {
  private static final String JOBS = "SELECT id, state::text FROM job ORDER BY id";

  @Test
  void aRepairOverrulesATransactionOfWhichTheStreamHasOnlyAPart() throws Exception {
    serveJobs();
    commitWhileTheStreamIsHeld(writeAcrossAGap());
    assertMirrored(JOBS);
    assertEquals(List.of("public.job:0"), home.verify());
  }

  @Test
  void aCopyKeepsNothingOfSuchATransaction() throws Exception {
    serveJobs();
    app.run(
        "BEGIN",
        "ALTER TABLE job ALTER tag TYPE text",
        "COMMIT AND CHAIN",
        "LOCK job IN ROW EXCLUSIVE MODE");
    Client worker = writeAcrossAGap();
    app.run("COMMIT");
    worker.run("COMMIT");
    assertMirrored(JOBS);
    assertMirrored("SELECT id FROM job WHERE state = 'running'");
    assertEquals(List.of("public.job:0"), home.verify());
  }

  @Test
  void aLabelThatIsRenamedUnderAnOpenWriteIsNotServed() throws Exception {
    serveJobs();
    Client worker = connect("app");
    worker.run("BEGIN", "UPDATE job SET tag = 1 WHERE id = 1");
    app.run("ALTER TYPE state RENAME VALUE 'new' TO 'fresh'");
    awaitWaitingForWriters();
    commitWhileTheStreamIsHeld(worker);
    assertMirrored(JOBS);
  }

  @Test
  void aLabelThatWasAddedAndRenamedBetweenTwoReadingsOfTheCatalogIsNotServed() throws Exception {
    serveJobs();
    app.run("CREATE TABLE trail (id int PRIMARY KEY, states state[])");
    assertMirrored("SELECT id FROM trail");
    home.stop("db-1");
    app.run("ALTER TYPE state ADD VALUE 'stalled'");
    Client worker = connect("app");
    worker.run(
        "BEGIN",
        "UPDATE job SET state = 'stalled' WHERE id = 1",
        "INSERT INTO trail VALUES (1, '{new,NULL,stalled}')");
    app.run("ALTER TYPE state RENAME VALUE 'stalled' TO 'stuck'");
    home.start("db-1");
    home.prove();
    worker.run("COMMIT");
    assertMirrored(JOBS);
    home.awaitServed("SELECT id FROM trail");
    assertEquals(List.of("public.job:0", "public.trail:0"), home.verify());
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  @Test
  void aRenamedLabelWhoseFirstNameHasGoneToAnotherIsNotServed() throws Exception {
    serveJobs();
    home.stop("db-1");
    app.run("ALTER TYPE state ADD VALUE 'stalled'");
    Client worker = connect("app");
    worker.run("BEGIN", "UPDATE job SET state = 'stalled' WHERE id = 1");
    app.run(
        "ALTER TYPE state RENAME VALUE 'stalled' TO 'stuck'",
        "ALTER TYPE state ADD VALUE 'stalled'");
    home.start("db-1");
    awaitHorizon();
    worker.run("COMMIT");
    assertMirrored(JOBS);
  }

  @Test
  void aRenamedLabelIsNotServedWhenHomeHasConnectedAgainBeforeItsCommit() throws Exception {
    serveJobs();
    home.stop("db-1");
    app.run("ALTER TYPE state ADD VALUE 'stalled'");
    Client worker = connect("app");
    worker.run("BEGIN", "UPDATE job SET state = 'stalled' WHERE id = 1");
    app.run(
        "ALTER TYPE state RENAME VALUE 'stalled' TO 'stuck'",
        "ALTER TYPE state ADD VALUE 'stalled'");
    home.start("db-1");
    assertMirrored(JOBS);
    home.stop("db-1");
    home.start("db-1");
    assertMirrored(JOBS);
    worker.run("COMMIT");
    assertMirrored(JOBS);
  }

  @Test
  void anIndexGoesWithAnyOfItsColumns() throws Exception {
    serveSmallTable();
    app.run("ALTER TABLE t ADD archived bool DEFAULT false", "CREATE INDEX ON t (n, archived)");
    Wait.until("the index", () -> home.catalog().requireTable("t").indexes().size() == 2);
    // The shorter index cannot be ready by the seal that takes this.
    app.run(
        "ALTER TABLE t DROP archived; CREATE INDEX ON t (n); DELETE FROM t WHERE id = 1;"
            + " UPDATE t SET n = 21 WHERE id = 2");
    home.beforeStreamCall = this::slowDown;
    assertMirrored("SELECT id, n FROM t WHERE n IN (10, 20, 21) ORDER BY n");
  }

  @Test
  void aPartitionThatIsGivenUpOutlivesTheTruncationOfTheOthers() throws Exception {
    app.run(
        "CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE archive PARTITION OF sale FOR VALUES FROM (0) TO (9000)",
        "CREATE TABLE recent PARTITION OF sale DEFAULT",
        "INSERT INTO sale SELECT generate_series(1, 10000)");
    startHome();
    assertMirrored("SELECT count(*) FROM sale");
    awaitHorizon();
    app.run("BEGIN", "ALTER PUBLICATION tidemark DROP TABLE archive", "COMMIT AND CHAIN");
    app.run("LOCK archive IN SHARE UPDATE EXCLUSIVE MODE");
    home.prove();
    connect("app").run("TRUNCATE recent");
    home.prove();
    app.run("COMMIT");
    assertMirrored("SELECT count(*) FROM sale");
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  @Test
  void aDatabaseThatIsRestoredFromATemplateIsComparedWhole() throws Exception {
    makeSmallTable();
    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 5000) g");
    setUp();
    String name = '"' + database + '"';
    String oid = app.select("SELECT oid FROM pg_database WHERE datname = current_database()");
    endSessions();
    administer("CREATE DATABASE saved TEMPLATE " + name);
    startHome();
    app = connect("app");
    app.run("UPDATE t SET n = 0");
    assertMirrored("SELECT sum(n) FROM t");
    awaitHorizon();
    administer("ALTER DATABASE " + name + " ALLOW_CONNECTIONS false");
    endSessions();
    administer(
        "DROP DATABASE " + name,
        "CREATE DATABASE %s TEMPLATE saved OWNER app OID %s".formatted(name, oid),
        "DROP DATABASE saved");
    app = connect("app");
    assertMirrored("SELECT sum(n) FROM t");
    assertEquals(0, home.count("postgres_wrong_rows"));
  }

  /** Neither a count nor a row's age shows this. */
  @Test
  void aRepairTrustsNoStoredRow() throws Exception {
    makeSmallTable();
    app.run("INSERT INTO t SELECT g, g FROM generate_series(10, 5000) g");
    startHome();
    assertMirrored("SELECT count(*) FROM t");
    Table table = home.catalog().requireTable("t");
    awaitHorizon();
    Client holder = loseTheSlot();
    overwrite(table, table.indexes(), 2, 21);
    holder.run("COMMIT");
    assertMirrored("SELECT count(*), sum(n) FROM t");
  }

  @Test
  void aVerificationFindsWhatIsWrongOnlyInASecondaryIndex() throws Exception {
    makeSmallTable();
    app.run("CREATE INDEX ON t (n)");
    startHome();
    String byIndex = "SELECT id, n FROM t WHERE n IN (10, 11) ORDER BY n";
    for (boolean isExtra : List.of(true, false)) {
      assertMirrored(byIndex);
      Table table = home.catalog().requireTable("t");
      long wrongRows = home.count("postgres_wrong_rows");
      if (isExtra) {
        overwrite(table, table.indexes(), 1, 11);
        overwrite(table, table.indexes(), 1, 10);
      } else {
        Client superuser = connect("tidemark");
        superuser.run("CREATE EXTENSION pg_surgery", "BEGIN");
        String place = superuser.select("INSERT INTO t VALUES (5, 11) RETURNING ctid::text");
        overwrite(table, List.of(table.primaryKey()), 5, 11);
        superuser.run(
            "ROLLBACK", "SELECT heap_force_freeze('t', ARRAY['%s'::tid])".formatted(place));
      }
      home.verify();
      assertTrue(home.count("postgres_wrong_rows") > wrongRows);
      assertMirrored(byIndex);
      assertNotEquals(table.primaryKey().id(), indexOf("t"), "sites must drop what they hold");
    }
    assertEquals(List.of("public.t:0"), home.verify());
  }

  @Test
  void tablesThatWereStoredInTheSecondFormAreCopiedAgain() {
    RowBasis basis = new RowBasis(16_400, List.of(0), List.of(), List.of());
    byte[] stored = Kept.encode(0, List.of(new Kept(1, basis, Parts.NONE).encode()));
    assertEquals(1, Kept.decode(stored).size());
    byte[] older =
        new ByteWriter().varLong(0).varLong(2).raw(stored, 2, stored.length - 2).toBytes();
    assertEquals(List.of(), Kept.decode(older));
  }

  private void serveJobs() throws Exception {
    app.run(
        "CREATE TYPE state AS ENUM ('new', 'running', 'done')",
        "CREATE TABLE job (id int PRIMARY KEY, state state, tag int)",
        "CREATE INDEX ON job (state)",
        "INSERT INTO job VALUES (1, 'new'), (2, 'new')");
    startHome();
    assertMirrored(JOBS);
  }

  /** Gives an open transaction, whose first writes are in the stream and whose last are not. */
  private Client writeAcrossAGap() throws SQLException {
    Client worker = connect("app");
    worker.run(
        "BEGIN",
        "UPDATE job SET state = 'running' WHERE id = 1",
        "INSERT INTO job VALUES (3, 'running')");
    Client other = connect("app");
    other.run("BEGIN", "ALTER PUBLICATION tidemark DROP TABLE job", "COMMIT AND CHAIN");
    other.run("LOCK job IN SHARE UPDATE EXCLUSIVE MODE");
    worker.run("UPDATE job SET state = 'done' WHERE id = 1", "DELETE FROM job WHERE id = 3");
    home.prove();
    other.run("COMMIT");
    awaitWaitingForWriters();
    return worker;
  }

  private void awaitWaitingForWriters() {
    Wait.until(
        "home to wait for the writer",
        () -> home.status().tables().getFirst().detail().startsWith(EarlierWriters.WAITING));
  }

  /** Home then has time to read the table before that commit is sealed, if it is so rash. */
  private void commitWhileTheStreamIsHeld(Client worker) throws Exception {
    CountDownLatch held = new CountDownLatch(1);
    CountDownLatch released = new CountDownLatch(1);
    home.beforeStreamCall =
        method -> {
          if (method.equals("nextBeat")) {
            held.countDown();
            released.await();
          }
        };
    assertTrue(held.await(90, TimeUnit.SECONDS));
    worker.run("COMMIT");
    Thread.sleep(500);
    released.countDown();
  }

  private void slowDown(String method) throws InterruptedException {
    if (method.equals("nextBeat")) {
      Thread.sleep(100);
    }
  }

  private void overwrite(Table table, List<Index> indexes, long id, long n) {
    Object[] values = {id, n};
    Delta rows = new Delta(table.withIndexes(indexes));
    rows.put(new RowKey(table.key(table.primaryKey(), values)), MirroredTable.encode(values));
    home.intake.copy(new CopiedRows(rows));
  }

  private void endSessions() throws SQLException {
    administer(
        "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE datname = '%s'"
            .formatted(database));
  }
}
