package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.origin.Write;

/** The node still knows the table {@code t} as it was before home made it anew. */
class OldSchemaTest extends WireTest {
  private static final String NOON = "2027-03-01 12:30:00";
  private static final String BY_X = "SELECT id FROM t WHERE x = $1";

  private void create(String columns) {
    backend.commit("CREATE TABLE t (id int PRIMARY KEY, " + columns + ")");
  }

  private void redefine(String columns) {
    backend.freezeCatalog();
    backend.commit("DROP TABLE t");
    create(columns);
  }

  private void dateBecomesTimestamp() {
    create("x date");
    redefine("x timestamp");
    backend.commit("INSERT INTO t VALUES (1, '" + NOON + "')");
  }

  private void integerBecomesText() {
    create("x int");
    redefine("x text");
  }

  private String rows() {
    String all = Wire.connect(port, "tidemark.token", "" + backend.lastTs()).ask("SELECT * FROM t");
    return all.replaceAll("T\\(.*?\\) | ?C\\(.*", "");
  }

  @Test
  void aLiteralIsReadAsTheTypeThatItsColumnNowHas() {
    dateBecomesTimestamp();
    assertEquals("1", client.value("SELECT id FROM t WHERE x = '" + NOON + "'"));
    assertEquals(
        "C(DELETE 0) Z(I)", Wire.connect(port).ask("DELETE FROM t WHERE x > '2027-03-01 13:00'"));
    assertEquals(
        "H d(1\n) c C(COPY 1) Z(I)",
        Wire.connect(port).ask("COPY (SELECT id FROM t WHERE x = '" + NOON + "') TO STDOUT"));
  }

  @Test
  void aParameterIsReadAsTheTypeThatItsColumnNowHasThoughItsReadWaits() {
    dateBecomesTimestamp();
    assertEquals("1 2 D(1) C(SELECT 1) Z(I)", Wire.connect(port).run(BY_X, NOON).sync().send());
    client.parse("s", BY_X).sync().send();
    Wire other = Wire.connect(port);
    other.parse("s", BY_ID).sync().send();
    backend.holding = true;
    client.call("s", NOON).call("s", "2027-03-01").sync().send();
    other.call("s", "0000000000000000000001").sync().send();
    backend.release();
    assertEquals("2 D(1) C(SELECT 1) 2 C(SELECT 0) Z(I)", client.receive());
  }

  @Test
  void aParameterOfAReadThatWasDescribedWithTheOldTypeIsNotReadAsTheNew() {
    dateBecomesTimestamp();
    client.parse("s", BY_X).describe('S', "s").sync().send();
    backend.holding = true;
    String early = client.call("s", NOON).call("s", "2027-03-01").sync().send();
    backend.release();
    assertEquals("2 E(0A000) Z(I)", (early + " " + client.receive()).strip());
  }

  @Test
  void aWholeTransactionGoesAgainAndCommitsOnce() {
    integerBecomesText();
    assertEquals(
        "1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) Z(I)",
        client.run(INSERT, "4", "a").run("INSERT INTO t VALUES (1, $1)", "007").sync().send());
    assertEquals("2:COMMIT 2:COMMIT", backend.parts());
    assertEquals("D(1,007)", rows());
    assertEquals("4", hotelCount());
  }

  @Test
  void aTransactionsEarlierReadsGoAgainWithIt() {
    integerBecomesText();
    client.ask("BEGIN; SELECT name FROM hotels");
    client.ask("RESET tidemark.token");
    assertEquals("C(INSERT 0 1) Z(T)", client.ask("INSERT INTO t VALUES (1, '007')"));
    assertEquals(
        List.of(1, 1), backend.writes.stream().map(Write::earlierReads).map(List::size).toList());
  }

  @Test
  void aLaterPartGoesOnFromTheStatementThatWasMisread() {
    create("x int");
    redefine("x text");
    client.parse("s", "INSERT INTO t VALUES (1, $1)").sync().send();
    client.ask("BEGIN; INSERT INTO hotels VALUES (4, 'a')");
    assertEquals(
        "1 2 C(INSERT 0 1) 2 C(INSERT 0 1) 1 2 C(COMMIT) Z(I)",
        client.run(INSERT, "5", "b").call("s", "007").run("COMMIT").sync().send());
    assertEquals("1:STAY_OPEN 2:COMMIT 1:COMMIT", backend.parts());
    assertEquals("D(1,007)", rows());
    assertEquals("5", hotelCount());
  }

  @Test
  void aValueThatOnlyTheOldTypeRefusesIsNoError() {
    integerBecomesText();
    assertEquals("C(INSERT 0 1) Z(I)", client.ask("INSERT INTO t VALUES (1, 'one')"));
    Wire other = Wire.connect(port);
    other.parse("s", BY_X).sync().send();
    assertEquals("2 D(1) C(SELECT 1) Z(I)", other.call("s", "one").sync().send());
  }

  @Test
  void aValueThatOnlyTheNewTypeRefusesIsOneAndNothingCommits() {
    create("x text");
    redefine("x int");
    assertEquals(
        "C(DELETE 3) E(22P02) Z(I)",
        client.ask("DELETE FROM hotels; INSERT INTO t VALUES (1, 'one')"));
    assertEquals("3", hotelCount());
  }

  @Test
  void aBinaryValueIsNeverTakenForAnotherTypeThanTheClientWasTold() {
    create("x int");
    client.parse("", "INSERT INTO t VALUES (1, $1)").describe('S', "").sync().send();
    redefine("x date");
    byte[] one = new ByteWriter().bigEndian(1, 4).toBytes();
    assertEquals("2 E(0A000) Z(I)", client.bindBinary("", one).execute("", 0).sync().send());
    assertEquals("", rows());
    Wire untold = Wire.connect(port).parse("", "INSERT INTO t VALUES (1, $1)");
    untold.bindBinary("", one).execute("", 0).sync().send();
    assertEquals("D(1,2000-01-02)", rows());
  }

  @Test
  void aTextThatWasFittedToOneTypeIsNeverTakenForAnother() {
    create("x date");
    redefine("x timestamp");
    client.parse("s", "INSERT INTO t VALUES (1, $1)").describe('S', "s").sync().send();
    assertEquals("2 E(0A000) Z(I)", client.call("s", "2027-03-01").sync().send());
    assertEquals("", rows());
    client.parse("again", "INSERT INTO t VALUES (1, $1)").describe('S', "again").sync().send();
    client.call("again", NOON).sync().send();
    assertEquals("D(1," + NOON + ")", rows());
  }

  @Test
  void aWriteWhoseRowsTheClientWouldMisreadDoesNotCommit() {
    create("x int");
    String insert = "INSERT INTO t (id) VALUES (1) RETURNING *";
    client.parse("s", insert).describe('S', "s").sync().send();
    redefine("y text DEFAULT 'new'");
    assertEquals("2 E(0A000) Z(I)", client.call("s").sync().send());
    assertEquals("", rows());
    assertEquals(
        "1 t T(id,y) 2 D(1,new) C(INSERT 0 1) Z(I)",
        client.parse("", insert).describe('S', "").call("").sync().send());
  }

  @Test
  void aPortalIsDescribedWithTheColumnsThatItsRowsHave() {
    dateBecomesTimestamp();
    backend.commit("ALTER TABLE t ADD COLUMN n int DEFAULT 3");
    client.parse("", "SELECT * FROM t").bind("", "").describe('P', "").execute("", 0);
    assertEquals("1 2 T(id,x,n) D(1," + NOON + ",3) C(SELECT 1) Z(I)", client.sync().send());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a text, b text | b text, a text         | 1,p,q   | D(1,p,q)
          a text         | a text, b text         | 1,p,q   | D(1,p,q)
          a text, b text | a text                 | 1,p     | D(1,p)
          a int          | a text                 | 1,007   | D(1,007)
          a int          | a text                 | 1,seven | D(1,seven)
          """)
  void aLoadFillsTheColumnsThatTheTableNowHas(String old, String now, String line, String row) {
    create(old);
    redefine(now);
    client.query("COPY t FROM STDIN CSV").copyData(line + "\n").copyDone();
    assertEquals("G C(COPY 1) Z(I)", client.send());
    assertEquals(row, rows());
  }

  @Test
  void aLoadThatOnlyFitsTheOldTableFails() {
    create("a text");
    redefine("a text, b text");
    client.query("COPY t FROM STDIN CSV").copyData("1,p\n").copyDone();
    assertEquals("G E(22P04) Z(I)", client.send());
    backend.commit("DROP TABLE t");
    assertEquals(
        "G E(42P01) Z(I)", Wire.connect(port).query("COPY t FROM STDIN").copyDone().send());
  }

  @Test
  void aLongLoadIsReadAgainFromItsFirstLine() {
    create("x int, pad text");
    redefine("x text, pad text");
    backend.holding = true;
    client.ask("COPY t FROM STDIN CSV");
    for (int id = 1; id <= 120; id++) {
      client.copyData(id + (id == 60 ? ",sixty," : ",007,") + "p".repeat(50_000) + "\n");
    }
    client.copyDone().send();
    backend.release();
    assertEquals("C(COPY 120) Z(I)", client.receive());
    assertEquals("119", client.value("SELECT count(*) FROM t WHERE x = '007'"));
  }

  @Test
  void theSchemaIsShownOnlyAsFreshAsARead() {
    integerBecomesText();
    String type = "SELECT data_type FROM information_schema.columns WHERE column_name = 'x'";
    assertEquals("text", client.value(type));
    assertEquals("E(22023) Z(I)", Wire.connect(port).ask("/* tidemark.token=999 */ " + type));
    backend.cutOff = true;
    assertEquals("E(72000) Z(I)", Wire.connect(port).ask(type));
    assertEquals("E(72000) Z(I)", Wire.connect(port).ask("EXPLAIN SELECT * FROM t"));
  }

  @Test
  void aCatalogQueryInAWholeTransactionSeesOnlyWhatCameBeforeIt() {
    String answers =
        client
            .run("CREATE TABLE a (id int PRIMARY KEY)")
            .run("SELECT tablename FROM pg_tables WHERE tablename IN ('a', 'b')")
            .run("CREATE TABLE b (id int PRIMARY KEY)")
            .sync()
            .send();
    assertTrue(answers.contains("2 D(a) C(SELECT 1)"), answers);
    assertEquals("2:COMMIT", backend.parts());
  }

  @Test
  void anEarlyErrorBelowTheTokenIsAskedForAgain() {
    client.parse("s", "SELECT 6 / (id - 1) FROM hotels WHERE id < $1").sync().send();
    backend.holding = true;
    client.call("s", "0").call("s", "3").sync().send();
    backend.held.removeLast().run();
    backend.commit("DELETE FROM hotels WHERE id = 1");
    backend.release();
    assertEquals("2 C(SELECT 0) 2 D(6) C(SELECT 1) Z(I)", client.receive());
  }

  @ParameterizedTest
  @CsvSource({"SELECT, C(SELECT 1)", "DELETE, C(DELETE 1)"})
  void aRestoreOfTheOldTableRefusesNoClientThatHadNoToken(String verb, String tag) {
    backend.freezeCatalog();
    backend.commit("DROP TABLE hotels");
    backend.commit("CREATE TABLE hotels (id text PRIMARY KEY)");
    backend.holding = true;
    client.ask(verb.replace("SELECT", "SELECT *") + " FROM hotels WHERE id = '01'");
    backend.held.removeFirst().run();
    backend.restore();
    backend.release();
    String answer = client.receive();
    assertTrue(answer.endsWith(tag + " Z(I)"), answer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWholeTransactionGoesAgainIfTheErrorThatSplitItHasGone(boolean simple) {
    backend.holding = true;
    if (simple) {
      client.ask("DELETE FROM hotels; DELETE FROM t");
    } else {
      client.run("DELETE FROM hotels").run("DELETE FROM t").sync().send();
    }
    backend.held.removeFirst().run();
    client.receive();
    create("x int");
    backend.release();
    String answer = client.receive();
    assertTrue(answer.endsWith("C(DELETE 0) Z(I)"), answer);
    assertEquals("1:STAY_OPEN 0:ROLL_BACK 2:COMMIT", backend.parts());
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t", "SELECT id FROM t"})
  void aWholeTransactionGoesAgainIfOnlyReadsCameBeforeTheErrorThatSplitIt(String failing) {
    backend.holding = true;
    client.ask("SELECT name FROM hotels; " + failing + "; DELETE FROM hotels");
    backend.held.removeFirst().run();
    client.receive();
    create("x int");
    backend.release();
    String answer = client.receive();
    assertTrue(answer.endsWith("C(DELETE 3) Z(I)"), answer);
    assertEquals(List.of(), backend.writes.getLast().earlierReads(), "reads that could conflict");
  }

  @Test
  void theTriesOfALoadShareOneAllowance() {
    integerBecomesText();
    backend.holding = true;
    client.query("COPY t FROM STDIN CSV").copyData("1,007\n").copyDone().send();
    backend.releaseAll(
        () -> {
          nowNanos += Scheduler.SECONDS;
          client.receive();
        });
    assertEquals(2 * Scheduler.SECONDS, backend.lastWaitedNanos);
  }

  @Test
  void aChangeThatLeavesTheTypesAloneCostsNoTrip() {
    create("x int");
    backend.freezeCatalog();
    backend.commit("ALTER TABLE t ADD COLUMN y int");
    assertEquals("C(INSERT 0 1) Z(I)", client.ask("INSERT INTO t VALUES (1, '7')"));
    assertEquals("7", Wire.connect(port).value("SELECT x FROM t WHERE x = '7'"));
    assertEquals(
        List.of(1, 1, 0),
        List.of(backend.writes.size(), backend.reads.size(), backend.catalogRequests));
  }
}
