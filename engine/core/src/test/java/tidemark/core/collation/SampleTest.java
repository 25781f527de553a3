package tidemark.core.collation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.Comparator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SampleTest {
  @ParameterizedTest
  @ValueSource(strings = {"ב", "ก", "ệ", "ア", "Ａ", "qx", "Dz"})
  void aLocaleThatPutsOneLetterOrPairElsewhereIsToldApart(String moved) {
    Comparator<byte[]> edited =
        Comparator.<byte[], Boolean>comparing(text -> new String(text, UTF_8).startsWith(moved))
            .thenComparing(Collation.BYTE_ORDER);
    assertNotEquals(Sample.hashIn(Collation.BYTE_ORDER), Sample.hashIn(edited));
  }
}
