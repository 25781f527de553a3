package tidemark.session.text;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraitsTest {
  @ParameterizedTest
  @CsvSource({
    "BEGIN; SELECT current_setting($1), true",
    "SHOW ALL, true",
    "SELECT age(born) FROM t ORDER BY random(), true",
    "SELECT nextval($1), false",
    "BEGIN; SELECT f(), false",
    "BEGIN; DELETE FROM t, false",
    "SELECT 1; COMMIT, true",
    "SET ROLE guest; ROLLBACK, true",
    "COMMIT PREPARED 'a', false"
  })
  void onlyWhatCannotWriteIsHarmless(String sql, boolean isHarmless) {
    assertEquals(isHarmless, Traits.of(sql).looksHarmless());
  }
}
