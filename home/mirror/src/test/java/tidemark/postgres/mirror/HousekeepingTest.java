package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TakeOutList;
import tidemark.postgres.stream.StreamLimits;

/** What an administrator does to the database while home runs. */
class HousekeepingTest extends MirrorTest {
  @Test
  void aTableThatLosesItsKeyWhereHomeCannotNameItCostsNoOther() throws Exception {
    app.run("CREATE TABLE old (id int PRIMARY KEY); INSERT INTO old VALUES (1)");
    serveSmallTable();
    Client administrator = connect("tidemark");
    administrator.run(
        "CREATE SCHEMA archive; ALTER TABLE old SET SCHEMA archive",
        "ALTER TABLE archive.old DROP CONSTRAINT old_pkey");
    awaitPublished("t");
    administrator.run("UPDATE archive.old SET id = 2");
    app.run("UPDATE t SET n = n + 1");
    assertMirrored("SELECT * FROM t ORDER BY id");
  }

  @Test
  void statusSaysWhyATableThatHasLostItsKeyStaysPublished() throws Exception {
    serveSmallTable();
    Client administrator = connect("tidemark");
    administrator.run(
        "ALTER PUBLICATION tidemark OWNER TO tidemark", "ALTER TABLE t DROP CONSTRAINT t_pkey");
    Wait.until(
        "the reason",
        () -> String.valueOf(home.status().denied()).contains("must be owner of publication"));
    administrator.run("ALTER PUBLICATION tidemark OWNER TO app");
    awaitPublished("");
    Wait.until("the reason to go", () -> home.status().denied() == null);
  }

  @Test
  void aRestoreMayMakeThePublicationItself() throws Exception {
    serveSmallTable();
    Client restore = connect("app");
    restore.run("SET application_name = 'pg_restore'", "DROP PUBLICATION tidemark");
    // Home looks once a second.
    restore.run("SELECT pg_sleep(2.5)", "CREATE PUBLICATION tidemark", "SELECT pg_sleep(2.5)");
    assertEquals("", published());
    // Its connection stays, as one of the pool's would.
    awaitPublished("t");
    assertMirrored("SELECT * FROM t ORDER BY id");
  }

  @Test
  void aRestoreMayMakeThePublicationThatSaysWhatIsTakenOut() throws Exception {
    TakeOutList list =
        new TakeOutList() {
          @Override
          public String copy() {
            return "an order";
          }
        };
    startHome(
        1,
        new MirrorSettings(url(), TableFilter.ALL, new StreamLimits(1_000, 8 << 20, Long.MAX_VALUE))
            .with(list));
    String noted = "SELECT count(*) FROM pg_description WHERE description = 'an order'";
    Wait.until("the note", () -> app.select(noted).equals("1"));
    Client restore = connect("app");
    restore.run("SET application_name = 'pg_restore'", "DROP PUBLICATION tidemark_taken_out");
    restore.run("SELECT pg_sleep(2.5); CREATE PUBLICATION tidemark_taken_out");
    Wait.until("the note to be made again", () -> app.select(noted).equals("1"));
  }

  @Test
  void updatesArePublishedAgainDuringARestore() throws Exception {
    serveSmallTable();
    Client restore = connect("app");
    restore.run("SET application_name = 'pg_restore'", "BEGIN");
    app.run("ALTER PUBLICATION tidemark SET (publish = 'insert, truncate')", "UPDATE t SET n = 0");
    assertMirrored("SELECT * FROM t ORDER BY id");
  }

  private void awaitPublished(String tables) {
    Wait.until(tables + " to be published", () -> published().equals(tables));
  }
}
