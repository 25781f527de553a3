package tidemark.frontend.routing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraitsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO Log (a) SELECT b FROM other | log",
        "BEGIN; UPDATE ONLY s.\"T\" t SET a = t.b; COMMIT | only s T",
        "WITH d AS (DELETE FROM a RETURNING *) MERGE INTO b USING d ON true | a b",
        "SELECT * FROM a FOR UPDATE OF a | ''",
        "SELECT * FROM a FOR NO KEY UPDATE | ''"
      })
  void theTablesThatAWriteNamesAreFound(String sql, String targets) {
    Traits traits = Traits.of(sql);
    assertEquals(targets, String.join(" ", traits.targets));
    assertFalse(traits.writesUnnamed);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CALL p()",
        "COPY t FROM STDIN",
        "EXECUTE p",
        "SELECT 1 INTO t",
        "TRUNCATE t; SELECT 1",
        "COMMIT PREPARED 'x'"
      })
  void otherWritesMayChangeAnything(String sql) {
    assertTrue(Traits.of(sql).writesUnnamed);
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN; SELECT current_setting($1), true",
    "SHOW ALL, true",
    "BEGIN; SELECT f(), false",
    "BEGIN; DELETE FROM t, false",
    "SELECT 1; COMMIT, false"
  })
  void onlyWhatCannotWriteIsHarmless(String sql, boolean isHarmless) {
    assertEquals(isHarmless, Traits.of(sql).looksHarmless());
  }
}
