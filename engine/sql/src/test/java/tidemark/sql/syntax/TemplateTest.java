package tidemark.sql.syntax;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.sql.plan.Parsed;
import tidemark.sql.planner.Statements;

class TemplateTest {
  private static final List<String> PIECES =
      List.of(
          "",
          "0",
          "7",
          "21",
          "2147483648",
          "9223372036854775808",
          "99999999999",
          ".",
          ".5",
          "e",
          "E",
          "x",
          "_",
          "'",
          "''",
          "' '",
          "'\n'",
          "\\",
          "ü",
          "$1",
          "$$",
          "--",
          "/*",
          "*/",
          ";",
          " ",
          "-",
          "\"",
          "tidemark.token=5");

  private static List<Object> literalsIn(Template template, String text) {
    byte[] bytes = ("((" + text + "5'").getBytes(StandardCharsets.UTF_8);
    return template.literalsIn(bytes, 2, bytes.length - 2);
  }

  private static int hashOf(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Template.hashOf(bytes, 0, bytes.length);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a FROM t1 WHERE id = 5",
        "SELECT 'ü', -3000000000 FROM t WHERE a LIKE'b' AND c IN (1,2.5) LIMIT 21;",
        "/* it's 1 */ SELECT j->>'k' FROM t WHERE d > date '2020-01-01' ORDER BY 1 -- 2",
        "SELECT a + 1, b::numeric(4, 2) FROM t GROUP BY a + 1, b HAVING sum(c) > 10 OFFSET 3",
        "SELECT a FROM t WHERE b = 1.5 OR c = 'x'"
      })
  void aTextThatFitsIsReadAsTheScannerReadsIt(String model) {
    Template template = Template.of(model);
    assertNotNull(template);
    Parsed parsed = Statements.simple(model).getFirst();
    assertEquals(parsed.literals(), literalsIn(template, model));
    SplittableRandom random = new SplittableRandom(1);
    int[] places =
        IntStream.range(1, model.length())
            .filter(at -> model.charAt(at) == '\'' || Character.isDigit(model.charAt(at)))
            .toArray();
    int fitted = 0;
    for (int round = 0; round < 100_000; round++) {
      StringBuilder text = new StringBuilder(model);
      int place = places[random.nextInt(places.length)] + random.nextInt(-1, 2);
      for (int edits = 1 + random.nextInt(3); edits > 0 && place <= text.length(); edits--) {
        text.replace(place, place + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
      }
      String other = text.toString();
      List<Object> literals = literalsIn(template, other);
      if (literals != null && !other.equals(model)) {
        fitted++;
        assertEquals(
            List.of(new Parsed(parsed.statement(), literals, 0)), Statements.simple(other), other);
      }
    }
    assertTrue(fitted > 100, "only " + fitted + " texts fitted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"E'a'", "$$a$$", "'a\\'", "1e5", ".5", "5."})
  void aLiteralThatIsNotPlainGivesNoTemplate(String literal) {
    assertNull(Template.of("SELECT a FROM t WHERE b = " + literal));
  }

  @Test
  void aStringWithAZeroOrOfAnotherEncodingDoesNotFit() {
    Template template = Template.of("SELECT 'a'");
    for (String text : List.of("SELECT '\0'", "SELECT 'ü'")) {
      byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
      assertNull(template.literalsIn(bytes, 0, bytes.length));
    }
  }

  @Test
  void theHashLeavesOutLiteralsButNotTheDigitsOfNames() {
    int hash = hashOf("SELECT a FROM t1 WHERE b = 1 AND c = 'x'");
    assertEquals(hash, hashOf("SELECT a FROM t1 WHERE b = 234 AND c = 'it''s 5'"));
    assertNotEquals(hash, hashOf("SELECT a FROM t2 WHERE b = 1 AND c = 'x'"));
  }
}
