package tidemark.e2e.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static tidemark.e2e.postgres.Shop.ADD;
import static tidemark.e2e.postgres.Shop.ADD_LINE;
import static tidemark.e2e.postgres.Shop.ROW;
import static tidemark.e2e.postgres.Shop.SAVE;
import static tidemark.e2e.postgres.Shop.TOTAL;
import static tidemark.e2e.postgres.Visit.firstErrorIn;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.harness.Eventually;

/** A write is judged by what it changes, whatever the site knows of the code that does it. */
class StaleSavesBesideMigrationsTest extends ShopTest {
  private static final String LATE_TRIGGER =
      "CREATE TRIGGER late AFTER UPDATE ON cart_line FOR EACH ROW EXECUTE FUNCTION cart_obey()";
  private static final String SAVE_LINES = "UPDATE cart_line SET total = 1";

  /** It saves the total if it is given 7. */
  private static final String COMPUTED =
      """
      CREATE FUNCTION computed(n int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE lower('UP' || 'DATE cart SET total = 1 WHERE 7 = ') || n; RETURN n; END $$;
      """;

  /** It divides by the lot's new value, and saves that in the table that it is given. */
  private static final String DEFERRED_TRIGGER =
      """
      CREATE FUNCTION spread() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN UPDATE %s SET total = 1 / NEW.net; RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER spread AFTER UPDATE ON cart_lot INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION spread()""";

  /** It writes a row, and only then the one that this refers to. */
  private static final String DEFERRING_TRIGGER =
      """
      ALTER TABLE cart_line ADD FOREIGN KEY (cart) REFERENCES cart INITIALLY DEFERRED;
      CREATE FUNCTION open_cart() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO cart_line VALUES (9, 9, 9); INSERT INTO cart VALUES (9); RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER open AFTER UPDATE ON cart_lot INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION open_cart()""";

  @AfterEach
  void undoMigrations() throws SQLException {
    shop.rebuild();
  }

  static List<Arguments> hiddenWriters() {
    return List.of(
        arguments("SELECT 1", "SELECT U&\"c!006Fmputed\" UESCAPE '!' (7)"),
        arguments("SELECT 1", "SELECT (7).computed"),
        arguments(
            "CREATE VIEW fresh AS SELECT computed(7)",
            "SELECT * FROM (SELECT 1) s, public.fresh WHERE random() < 2"),
        arguments("CREATE OPERATOR ~~~ (FUNCTION = computed, RIGHTARG = int)", "SELECT ~~~ 7"),
        arguments(
            "SELECT 1", "CREATE OPERATOR ~~~ (FUNCTION = computed, RIGHTARG = int); SELECT ~~~ 7"),
        arguments(
            "CREATE FUNCTION wrap(n int) RETURNS cart_order RETURN ROW(computed(n))::cart_order; CREATE CAST (int AS cart_order) WITH FUNCTION wrap",
            "SELECT 7::cart_order"),
        arguments("CREATE DOMAIN amount AS int CHECK (computed(VALUE) > 0)", "SELECT 7::amount"),
        arguments(
            "ALTER TABLE cart_line ADD CHECK (computed(total) > 0)",
            "UPDATE cart_line SET total = 7"),
        arguments(
            "CREATE FUNCTION saved(cart_line) RETURNS int RETURN computed(7)",
            "UPDATE cart_line l SET total = l.saved"),
        arguments(
            "CREATE OR REPLACE FUNCTION look() RETURNS int RETURN computed(7)", "SELECT look()"),
        arguments(
            "CREATE RULE also_save AS ON INSERT TO cart_lot DO ALSO " + SAVE,
            "INSERT INTO cart_lot VALUES (2, 0)"),
        arguments(
            "SELECT 1",
            "CREATE TEMP TABLE made AS WITH one AS (INSERT INTO cart_order VALUES (1) RETURNING *) TABLE one"),
        arguments(LATE_TRIGGER, SAVE_LINES));
  }

  @ParameterizedTest
  @MethodSource("hiddenWriters")
  void aWriterThatTheSiteKnowsIsRefused(String definition, String write) throws Exception {
    try (Visit visit = shop.visit(COMPUTED + definition)) {
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      assertEquals(REFUSED, visit.errorsOf(write, "COMMIT"));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @ParameterizedTest
  @MethodSource("hiddenWriters")
  void aWriterOfWhichTheSiteHasNotHeardIsRefused(String definition, String write) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.commitUnseen(COMPUTED + definition);
      assertEquals(REFUSED, visit.errorsOf(write));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @Test
  void newCodeThatChangesNoStaleRowRuns() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      visit.commitUnseen(COMPUTED + "CREATE VIEW fresh AS SELECT computed(1), * FROM cart");
      assertEquals(
          "", visit.errorsOf("SELECT * FROM fresh WHERE random() < 2", "SELECT cart_log(8)"));
    }
  }

  @Test
  void aMissedMigrationOfAnotherTableMakesNothingStale() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(
          TOTAL, "ALTER TABLE cart_line ADD spare int; CREATE TABLE fresh (id int PRIMARY KEY)");
      assertEquals("", visit.errorsOf(SAVE));
    }
  }

  @Test
  void aCallAfterAReadOfTheNewestRowCommitsBesideANewFunction() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(
          "SELECT id FROM cart_line ORDER BY id DESC LIMIT 1", ADD_LINE + ";" + COMPUTED);
      assertEquals("", visit.errorsOf("SELECT cart_log(8)"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE cart ADD spare int DEFAULT 7",
        "ALTER TABLE cart DROP note",
        "ALTER TABLE cart ALTER version TYPE bigint USING version + 1",
        "TRUNCATE cart; INSERT INTO cart (id, total) VALUES (1, 10)"
      })
  void aMissedMigrationMakesItsTableStaleUntilItIsReadAgain(String migration) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(ROW, migration);
      visit.assertNamesTheMissedCommit(visit.far.run(SAVE));
      assertEquals("", visit.errorsOf(SAVE_LINES), "another table");
      visit.cache(Form.QUERIES, List.of(ROW));
      assertEquals("", visit.errorsOf(ROW, SAVE), "the retry");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE heir () INHERITS (many); INSERT INTO many VALUES (1, 1, 10)",
        "INSERT INTO many SELECT n, 1, 10 FROM generate_series(1, 5000) n"
      })
  void aMissedRowThatComesBackUnnamedByTheLogIsNotDeleted(String comeback) throws Exception {
    String read = "SELECT n FROM many WHERE id = 1";
    try (Visit visit = shop.visit("INSERT INTO many VALUES (1, 1, 0)")) {
      visit.readStaleInTransaction(read, "DELETE FROM many", Form.QUERIES);
      shop.fronted.closeReads();
      assertEquals("", visit.errorsOf(SAVE_LINES), "a write has the read judged");
      visit.atHome(comeback);
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf("DELETE FROM many WHERE id = 1", "COMMIT"));
      assertEquals("10", visit.atHome(read));
    }
  }

  @Test
  void aMissedRowThatComesBackWhileItsDeleteWaitsIsNotDeleted() throws Exception {
    String read = "SELECT n FROM many WHERE id = 1";
    try (Visit visit = shop.visit("INSERT INTO many VALUES (1, 1, 0)")) {
      visit.readStale(read, "DELETE FROM many");
      shop.fronted.closeReads();
      visit.atHome("BEGIN; LOCK many IN SHARE MODE");
      FutureTask<String> error =
          new FutureTask<>(() -> visit.errorsOf("DELETE FROM many WHERE id = 1"));
      Thread.startVirtualThread(error);
      visit.awaitBlocked();
      visit.gate.holdLog();
      visit.atHome("INSERT INTO many VALUES (1, 1, 10); COMMIT");
      assertEquals(REFUSED, error.get());
      assertEquals("10", visit.atHome(read));
    }
  }

  @Test
  void aRetryFreesATableThatHasLeftTheSite() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, "CREATE TABLE heir () INHERITS (cart)");
      String save = "UPDATE cart SET total = 1";
      assertEquals(REFUSED, visit.errorsOf(save));
      assertEquals("", visit.errorsOf(TOTAL, save), "the retry");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE cart DROP note",
        "ALTER TABLE cart ADD spare int DEFAULT 7",
        "ALTER TABLE cart ALTER version TYPE int USING version + 1"
      })
  void aLaterMigrationOfAnotherTableHidesNoneThatWasMissed(String migration) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      visit.readStale(ROW, migration);
      shop.fronted.awaitProof("eu");
      visit.atHome("ALTER TABLE cart_line ADD spare int");
      visit.gate.seal();
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void aMissedRewriteCountsThoughItsTableIsServedAgainBeforeTheLogComes() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      visit.readStale(ROW, "ALTER TABLE cart ALTER version TYPE int USING version + 1");
      shop.fronted.awaitProof("eu");
      visit.gate.seal();
      Eventually.expect(
          "home to have compared the table",
          () ->
              shop.fronted.cluster().metric("db-1", "tidemark_postgres_tables{state=\"copying\"}")
                  == 0);
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ADD + "; ALTER TABLE cart ADD spare int",
        ADD + "; ALTER TABLE cart ALTER version TYPE bigint",
        "TRUNCATE cart; INSERT INTO cart (id, total) VALUES (1, 10)"
      })
  void aMissedMigrationHoldsBackASaveOnAnotherConnection(String migration) throws Exception {
    try (Visit visit = shop.visit()) {
      RawClient mate = visit.connect();
      visit.keepsLogHeld = true;
      visit.readStale(TOTAL, migration);
      assertEquals("", Visit.errorsOf(mate, "UPDATE cart SET total = 1 WHERE id = 2"));
      assertEquals(REFUSED, visit.aheadOfLog(() -> Visit.errorsOf(mate, SAVE)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE many ALTER n TYPE bigint USING n + 10",
        "INSERT INTO many SELECT generate_series(2, 5000); UPDATE many SET n = 10"
      })
  void aWholesaleChangeIsMissedThoughItsSealComesAfterTheWrite(String change) throws Exception {
    String read = "SELECT n FROM many WHERE id = 1";
    try (Visit visit = shop.visit("INSERT INTO many VALUES (1, 1, 0)")) {
      visit.cache(Form.QUERIES, List.of(read));
      // Each proof would close a seal.
      visit.gate.holdProofs();
      try (AutoCloseable _ = visit.stopStream()) {
        visit.atHome(change);
        assertEquals("0", RawClient.valuesIn(visit.far.run(read)));
        assertEquals("", visit.errorsOf(SAVE_LINES));
        visit.atHome(ADD);
      }
      visit.gate.close();
      assertEquals(REFUSED, visit.errorsOf("UPDATE many SET n = 1 WHERE id = 1"));
    }
  }

  @Test
  void aNotificationIsNoMigrationOfTheCachesOwn() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      visit.readStale(ROW, "ALTER TABLE cart ALTER version TYPE bigint USING version + 1");
      assertEquals("", Visit.errorsOf(visit.connect(), "NOTIFY news"));
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @Test
  void theCachesOwnMigrationHidesNoneThatWasMissed() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.keepsLogHeld = true;
      // The rows of a rewrite could reach the log soon enough to count as missed themselves.
      visit.readStale(ROW, "ALTER TABLE cart ADD spare int DEFAULT 7");
      assertEquals("", Visit.errorsOf(visit.connect(), "CREATE TABLE other (n int)"));
      visit.gate.releaseLog();
      assertEquals(REFUSED, visit.errorsOf(SAVE));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE cart ADD spare int DEFAULT 7",
        "ALTER TABLE cart ALTER version TYPE bigint",
        "CREATE INDEX CONCURRENTLY ON cart (total)",
        "VACUUM FULL cart",
        "DO $$ BEGIN ALTER TABLE cart ADD spare int; END $$"
      })
  void aMigrationThatTheCacheSendsAfterAReadIsNotMissed(String migration) throws Exception {
    for (Form form : List.of(Form.QUERIES, Form.PREPARED)) {
      try (Visit visit = shop.visit()) {
        RawClient mate = visit.connect();
        visit.cache(Form.QUERIES, List.of(ROW));
        visit.gate.holdProofs();
        assertEquals("", visit.errorsOf(ROW));
        assertEquals("", firstErrorIn(form.send(mate, List.of(migration))), form.name());
        visit.gate.close();
        assertEquals("", visit.errorsOf(SAVE), form.name());
      }
      shop.rebuild();
    }
  }

  @Test
  void aMigrationThatHasWaitedForTheReadsBeforeItIsStillProbed() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      assertEquals(REFUSED, visit.errorsOf("CREATE TABLE other (n int); " + SAVE));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @Test
  void anAdditionToATableWithoutAKeyCommitsAfterMigrations() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(
          "SELECT * FROM bag", "ALTER TABLE bag ADD spare int; ALTER TABLE bag DROP owner");
      assertEquals("", visit.errorsOf("UPDATE bag SET total = total + 1"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"many", "many_next"})
  void aConnectionMayDropWhatItHasReadAndWriteToANewTable(String name) throws Exception {
    try (Visit visit = shop.visit("INSERT INTO many VALUES (1)")) {
      visit.cache(Form.QUERIES, List.of("SELECT * FROM many WHERE id = 1"));
      visit.gate.holdProofs();
      assertEquals("", visit.errorsOf("SELECT * FROM many WHERE id = 1", "DROP TABLE many"));
      visit.gate.releaseProofs();
      assertEquals(
          "",
          visit.errorsOf(
              "CREATE TABLE " + name + " (id int PRIMARY KEY, n int)",
              "INSERT INTO " + name + " VALUES (1, 0)",
              "UPDATE " + name + " SET n = 2 WHERE id = 1"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE many",
        "ALTER TABLE many RENAME TO few",
        "ALTER TABLE many RENAME id TO number",
        "ALTER TABLE many DROP id",
        "SET LOCAL ROLE pg_monitor"
      })
  void theCheckItselfNeverFailsATransaction(String statement) throws Exception {
    shop.fronted.direct("GRANT pg_monitor TO app");
    try (Visit visit =
        shop.visit(
            "INSERT INTO many VALUES (1, 1, 0)",
            "GRANT ALL ON cart_line TO pg_monitor; GRANT USAGE ON SCHEMA public TO PUBLIC")) {
      visit.readStaleInTransaction(
          "SELECT n FROM many WHERE id = 1", "UPDATE many SET n = 10", Form.QUERIES);
      assertEquals("", visit.errorsOf(statement, SAVE_LINES, "COMMIT"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE cart RENAME TO basket | UPDATE basket SET total = 1
          ALTER TABLE cart RENAME TO basket; CREATE VIEW cart AS TABLE basket | UPDATE cart SET total = 1 WHERE id = 1
          ALTER TABLE cart RENAME total TO amount | UPDATE cart SET amount = 1
          ALTER TABLE cart RENAME id TO number | UPDATE cart SET total = 1
          """)
  void aRowStaysStaleUnderANewName(String migration, String write) throws Exception {
    for (boolean isLogHeld : List.of(false, true)) {
      try (Visit visit = shop.visit()) {
        visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
        visit.commitUnseen(migration);
        if (!isLogHeld) {
          visit.gate.releaseLog();
        }
        assertEquals(REFUSED, visit.errorsOf(write, "COMMIT"));
      }
      shop.rebuild();
    }
  }

  @Test
  void aRowStaysStaleWhenItsPartitionIsDetached() throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(
          "SELECT * FROM shelf", "UPDATE shelf SET total = 10", Form.QUERIES);
      visit.atHome("ALTER TABLE shelf DETACH PARTITION low");
      visit.cache(Form.QUERIES, List.of("SELECT * FROM low"));
      assertEquals(REFUSED, visit.errorsOf("UPDATE low SET total = 1", "COMMIT"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE low SET total = 1", "DELETE FROM low WHERE id = 1", "TRUNCATE low"})
  void aRowStaysStaleInAPartitionThatIsDetachedUnknownToTheSite(String write) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale("SELECT * FROM shelf", "UPDATE shelf SET total = 10");
      visit.commitUnseen("ALTER TABLE shelf DETACH PARTITION low");
      assertEquals(REFUSED, visit.aheadOfLog(() -> visit.errorsOf(write)));
      assertEquals("10", visit.atHome("SELECT total FROM low"));
      assertEquals("", visit.errorsOf(SAVE_LINES), "another table");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK low", "CREATE INDEX ON low (total)"})
  void aLockOnADetachedPartitionIsNoWriteToIt(String lock) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale("SELECT * FROM shelf", "UPDATE shelf SET total = 10");
      visit.atHome("ALTER TABLE shelf DETACH PARTITION low");
      assertEquals("", visit.errorsOf("BEGIN", lock, SAVE_LINES, "COMMIT"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SAVE_LINES,
        SAVE_LINES + " WHERE statement_timestamp() >= now()",
        "BEGIN; " + SAVE_LINES + " RETURNING id; COMMIT;",
        "BEGIN; " + SAVE_LINES + "; COMMIT; SELECT 1",
        "BEGIN; " + SAVE_LINES + "; /* and on */ END AND CHAIN",
        "BEGIN; " + SAVE_LINES + "; COMMIT; NOTIFY saved"
      })
  void aTriggerThatIsMadeWhileTheWriteWaitsIsRefused(String query) throws Exception {
    try (Visit visit = shop.visit()) {
      visit.readStale(TOTAL, ADD);
      assertEquals(REFUSED, migrateDuring(visit, LATE_TRIGGER, Form.QUERIES, query));
      assertEquals("10", visit.atHome(TOTAL));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERIES", "PREPARED"})
  void aTriggerThatIsMadeWhileTheCommitRunsADeferredOneIsRefused(Form form) throws Exception {
    try (Visit visit = shop.visit(DEFERRED_TRIGGER.formatted("cart_line"))) {
      visit.readStaleInTransaction(TOTAL, ADD, Form.QUERIES);
      assertEquals("", visit.errorsOf("UPDATE cart_lot SET net = 1"));
      assertEquals(REFUSED, migrateDuring(visit, LATE_TRIGGER, form, "COMMIT"));
      assertEquals('I', visit.far.status);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"QUERIES", "PREPARED"})
  void aWriteToAnotherRowCommitsBesideAMigration(Form form) throws Exception {
    String unused = LATE_TRIGGER.replace("ON cart_line", "OF owner ON cart");
    try (Visit visit = shop.visit()) {
      visit.readStaleInTransaction(TOTAL, ADD, form);
      assertEquals(
          "",
          migrateDuring(visit, unused, form, "UPDATE cart SET total = 1 WHERE id = 2", "COMMIT"));
    }
  }

  /** Gives the first error of statements that wait for a migration's lock. */
  private static String migrateDuring(
      Visit visit, String migration, Form form, String... statements) throws Exception {
    visit.atHome("BEGIN; " + migration);
    FutureTask<List<String>> replies =
        new FutureTask<>(() -> form.send(visit.far, List.of(statements)));
    Thread.startVirtualThread(replies);
    visit.awaitBlocked();
    visit.atHome("COMMIT");
    return firstErrorIn(replies.get());
  }

  @Test
  void aDeferredTriggerThatChangesAStaleRowFailsTheCommit() throws Exception {
    String save = "UPDATE cart_lot SET net = 1";
    shop.visit(DEFERRED_TRIGGER.formatted("cart")).close();
    for (Form form : Form.values()) {
      try (Visit visit = shop.visit()) {
        visit.readStaleInTransaction(TOTAL, ADD, form);
        assertEquals(REFUSED, firstErrorIn(visit.finish(List.of(save), form)), form.name());
        visit.far.run("ROLLBACK");
        assertEquals(
            REFUSED, firstErrorIn(form.send(visit.far, List.of(save))), "alone, as " + form);
        assertEquals("10", visit.atHome(TOTAL));
      }
    }
  }

  @Test
  void aDeferredTriggerThatLosesNothingActsAsOnADirectConnection() throws Exception {
    shop.visit(DEFERRED_TRIGGER.formatted("cart_line")).close();
    for (Form form : Form.values()) {
      for (int net = 0; net < 2; net++) {
        try (Visit visit = shop.visit()) {
          visit.readStaleInTransaction(TOTAL, ADD, form);
          List<String> replies = visit.finish(List.of("UPDATE cart_lot SET net = " + net), form);
          assertEquals(net == 0 ? "22012" : "", firstErrorIn(replies), form.name());
          assertEquals('I', visit.far.status);
          assertEquals(net == 0 ? "5" : "1", visit.atHome("SELECT max(total) FROM cart_line"));
        }
      }
    }
  }

  @Test
  void deferredChecksStayDeferredUntilTheCommit() throws Exception {
    shop.visit(DEFERRING_TRIGGER).close();
    List<String> writes =
        List.of(
            "INSERT INTO cart_line VALUES (8, 8, 8)",
            "INSERT INTO cart VALUES (8)",
            "UPDATE cart_lot SET net = 1");
    for (Form form : Form.values()) {
      try (Visit visit = shop.visit()) {
        visit.readStaleInTransaction(TOTAL, "SELECT 1", form);
        assertEquals("", firstErrorIn(visit.finish(writes, form)), form.name());
        assertEquals("9", visit.atHome("SELECT max(total) FROM cart_line"));
      }
    }
  }
}
