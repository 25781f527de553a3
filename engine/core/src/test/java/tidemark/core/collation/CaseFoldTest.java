package tidemark.core.collation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class CaseFoldTest {
  @Test
  void everyMappingOfUnicodeStaysWithinIt() {
    Locale turkish = Locale.of("tr");
    List<IntFunction<String>> mappings =
        List.of(
            each -> Character.toString(Character.toLowerCase(each)),
            each -> Character.toString(Character.toUpperCase(each)),
            each -> Character.toString(each).toLowerCase(Locale.ROOT),
            each -> Character.toString(each).toUpperCase(Locale.ROOT),
            each -> Character.toString(each).toLowerCase(turkish),
            each -> Character.toString(each).toUpperCase(turkish));
    for (IntFunction<String> mapping : mappings) {
      Map<Integer, String> changes = new HashMap<>();
      for (int each = 1; each <= CaseMap.LAST_CHARACTER; each++) {
        changes.put(each, mapping.apply(each));
      }
      assertTrue(new CaseMap(changes).staysWithinFold(), "mapping " + mappings.indexOf(mapping));
    }
  }

  @Test
  void aMappingThatDropsAnAccentOrGoesByContextDoesNot() {
    assertFalse(new CaseMap(Map.of((int) 'ά', "Α")).staysWithinFold());
    assertFalse(new CaseMap(Map.of((int) 'I', CaseMap.BY_CONTEXT)).staysWithinFold());
  }

  @Test
  void theFoldTellsWordsOfCommonScriptsApart() {
    assertEquals("é-иван-οδόσ-東京-ss", CaseFold.of("É-Иван-ΟΔΌΣ-東京-ß", 99));
    assertEquals("as", CaseFold.of("Aßb", 2));
  }
}
