package tidemark.postgres.catalog;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Comparator;
import tidemark.core.collation.Sample;
import tidemark.testkit.KnownBug;

class CollationEvidenceTest {
  @KnownBug(failsWith = "the two orders pass for one")
  void aLocaleWithARuleForOneLongerWordIsToldApart() {
    int longest = Sample.TEXTS.stream().mapToInt(String::length).max().orElseThrow();
    String word = "q".repeat(longest + 1);
    Comparator<String> edited =
        Comparator.<String, Boolean>comparing(text -> text.startsWith(word))
            .thenComparing(Comparator.naturalOrder());
    assertNotEquals(
        Sample.hash(Sample.TEXTS.stream().sorted().toList()),
        Sample.hash(Sample.TEXTS.stream().sorted(edited).toList()),
        "the two orders pass for one");
  }
}
