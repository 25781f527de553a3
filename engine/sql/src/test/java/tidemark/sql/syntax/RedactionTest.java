package tidemark.sql.syntax;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RedactionTest {
  @Test
  void everyKindOfValueAndCommentGoesAndNamesStay() {
    assertEquals(
        "SELECT t1.\"it's\" FROM t1 WHERE a IN (?, ?, ?, -?) AND b = $1",
        Redaction.withoutValues(
            """
            /* for ann@example.com */ SELECT t1."it's" -- 4111
            FROM t1 WHERE a IN ('o''x', E'\\'y', $q$z$q$, -1.5e3) AND b = $1
            """));
  }
}
