package tidemark.frontend.postgres;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.ByteWriter;

class CopyTest extends WireTest {
  private static final String COPY = "COPY hotels FROM STDIN (FORMAT csv)";

  @Test
  void aSmallCopyIsOneWriteInEitherProtocol() {
    assertEquals("G", client.ask(COPY));
    assertEquals(
        "S(snapshot) S(token) C(COPY 2) Z(I)",
        client.showLabels().copyData("4,a\n5,").copyData("b").copyDone().send());
    assertEquals("1 2 G", client.run(COPY).sync().send());
    assertEquals("", client.copyData("6,c\n").copyDone().send());
    assertEquals("S(snapshot) S(token) C(COPY 1) Z(I)", client.sync().send());
    assertEquals("1:COMMIT 1:COMMIT", backend.parts());
  }

  @Test
  void anEmptyCopyWritesNothing() {
    assertEquals("G C(COPY 0) Z(I)", client.query(COPY).copyDone().send());
    assertEquals("", backend.parts());
  }

  @Test
  void aLargeCopyGoesInPartsAndHoldsTheClientBack() {
    backend.holding = true;
    client.ask(COPY);
    int rows = 0;
    while (client.channel.config().isAutoRead()) {
      assertTrue(rows < 1000, "the node reads without bound");
      client.copyData((100 + rows++) + "," + "x".repeat(50_000) + "\n").send();
    }
    assertEquals("1:STAY_OPEN", backend.parts());
    backend.release();
    client.receive();
    assertEquals("C(COPY " + rows + ") Z(I)", client.copyDone().send());
    assertTrue(backend.parts().matches("(1:STAY_OPEN ){3,}1:COMMIT"), backend.parts());
    assertEquals("" + (rows + 3), hotelCount());
  }

  @Test
  void aBadLineUndoesTheEarlierParts() {
    client.ask(COPY);
    for (int id = 100; id < 200; id++) {
      client.copyData(id + "," + "x".repeat(50_000) + "\n");
    }
    assertEquals(
        "E(22P02) Z(I)", client.copyData("oops,x\n").copyData("300,y\n").copyDone().send());
    assertTrue(client.lastError.startsWith("COPY hotels, line 101, column id: "), client.lastError);
    assertTrue(backend.parts().endsWith("0:ROLL_BACK"), backend.parts());
    assertEquals("3", hotelCount());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,b,1 | 23505 | duplicate key
          2,,1 | 23502 | null value in column "code"
          2,b,-1 | 23514 | violates check constraint
          2,long,1 | 22001 | value too long
          """)
  void aBrokenConstraintNamesItsLine(String line, String state, String cause) {
    client.ask(
        "CREATE TABLE c (id int PRIMARY KEY, code varchar(3) NOT NULL, n int CHECK (n > 0))");
    client.query("COPY c FROM STDIN CSV HEADER");
    client.copyData("id,code,n\n1,\"a\nb\",1\n" + line + "\n3,c,1\n").copyDone();
    assertEquals("G E(" + state + ") Z(I)", client.send());
    assertTrue(client.lastError.startsWith("COPY c, line 4: "), client.lastError);
    assertTrue(client.lastError.contains(cause), client.lastError);
  }

  /** A part ends after 41 or 42 of these lines. */
  @ParameterizedTest
  @ValueSource(ints = {1, 41, 42, 43, 100})
  void aDuplicateIsNamedInWhicheverPartItTravels(int duplicate) {
    client.ask(COPY);
    for (int line = 1; line <= 100; line++) {
      client.copyData((line == duplicate ? 1 : 100 + line) + "," + "x".repeat(50_000) + "\n");
    }
    assertEquals("E(23505) Z(I)", client.copyDone().send());
    assertTrue(
        client.lastError.startsWith("COPY hotels, line " + duplicate + ": "), client.lastError);
    assertEquals("3", hotelCount());
  }

  @Test
  void inCsvTheEndMarkerNeedsItsLineEnding() {
    client.ask("CREATE TABLE words (word text PRIMARY KEY)");
    String copy = "COPY words FROM STDIN CSV";
    assertEquals("G C(COPY 1) Z(I)", client.query(copy).copyData("a\n\\.\n").copyDone().send());
    assertEquals("G C(COPY 2) Z(I)", client.query(copy).copyData("b\n\\.").copyDone().send());
    assertEquals("\\.", client.value("SELECT min(word) FROM words"));
  }

  @Test
  void copyFailAborts() {
    client.query(COPY).copyData("4,a\n").message('f', Wire.string(new ByteWriter(), "no file"));
    assertEquals("G E(57014) Z(I)", client.send());
    assertEquals("3", hotelCount());
  }

  @Test
  void copiesATableOrAQueryOut() {
    assertEquals(
        "H d(1\tRitz\n) d(2\tSavoy\n) d(3\tAdlon\n) c C(COPY 3) Z(I)",
        client.ask("COPY hotels TO STDOUT"));
    assertEquals(
        "H d(a,b\n) d(\"\",\n) c C(COPY 1) Z(I)",
        client.ask("COPY (SELECT '' AS a, NULL AS b) TO STDOUT CSV HEADER"));
  }
}
