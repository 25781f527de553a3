package tidemark.postgres.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Comparator;
import org.junit.jupiter.api.Test;
import tidemark.core.collation.Sample;

class CollationEvidenceTest {
  @Test
  void aLocaleWithARuleForOneLongerWordPassesForTheSame() {
    int longest = Sample.TEXTS.stream().mapToInt(String::length).max().orElseThrow();
    String word = "q".repeat(longest + 1);
    Comparator<String> edited =
        Comparator.<String, Boolean>comparing(text -> text.startsWith(word))
            .thenComparing(Comparator.naturalOrder());
    assertEquals(
        Sample.hash(Sample.TEXTS.stream().sorted().toList()),
        Sample.hash(Sample.TEXTS.stream().sorted(edited).toList()));
  }
}
