package tidemark.gateway.effects;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.sql.syntax.Lexemes;

class EscapedNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          U&"P\\0075t"(u&"\\+000061") | Put a
          U&"a\\\\0062\\0022"\"" | a\\0062""
          U&"$0061$$\\0062" UESCAPE '$' | a$\\0062
          U&"\\D83D\\DE00" | 😀
          U&"\\+110000\\00" | \\+110000\\00
          U&"a" UESCAPE | ``
          U&"" | ``
          """)
  void escapesGiveTheNamesThatPostgresWouldAndBadOnesDoNoHarm(String sql, String names) {
    assertEquals(names, String.join(" ", EscapedNames.in(Lexemes.of(sql, _ -> {}))));
  }
}
