package tidemark.sql.syntax;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RedactionTest {
  @Test
  void everyKindOfValueAndCommentGoesAndNamesStay() {
    assertEquals(
        "SELECT t1.\"it's\" FROM t1 WHERE a IN (?, ..., -?) AND b = ?",
        Redaction.shapeOf(
            """
            /* for ann@example.com */ SELECT t1."it's" -- 4111
            FROM t1 WHERE a IN ('o''x', E'\\'y', $q$z$q$, -1.5e3) AND b = $1
            """));
  }

  @Test
  void aSettingsValueGoesEvenIfItIsAWord() {
    assertEquals(
        "SET app.who TO ?; SET LOCAL a.b = ?; UPDATE t SET a = b",
        Redaction.shapeOf("SET app.who TO ann; SET LOCAL a.b = \"a;b\"; UPDATE t SET a = b"));
  }

  @Test
  void aZoneOrAWordWithEscapesIsRedacted() {
    assertEquals(
        "SET TIME ZONE ?; SET a.b = ?",
        Redaction.shapeOf("SET TIME ZONE cet; SET a.b = U&\"ann\""));
  }

  @Test
  void listsOfAnyLengthHaveOneShape() {
    assertEquals(
        "INSERT INTO t VALUES (?, ...), ...",
        Redaction.shapeOf("INSERT INTO t VALUES (1,2)" + ", (3, $1)".repeat(5_000) + ";"));
  }

  @Test
  void nothingIsShownOfAStringThatDoesNotEnd() {
    assertEquals("SELECT a = …", Redaction.shapeOf("SELECT a = 'secret"));
    assertEquals(
        "SELECT a = …", Redaction.shapeOf("SELECT a = $$" + "secret ".repeat(20_000) + "$$"));
  }

  @Test
  void longTextsThatDifferInTheMiddleStayApart() {
    String columns = "a, ".repeat(2_000);
    String one = Redaction.shapeOf("SELECT " + columns + "b, " + columns + "z FROM t");
    assertNotEquals(one, Redaction.shapeOf("SELECT " + columns + "c, " + columns + "z FROM t"));
    assertTrue(one.length() <= 2_000 && one.endsWith("z FROM t"), one);
  }
}
