package tidemark.postgres.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequirementsTest {
  @ParameterizedTest
  @CsvSource({"150020, 15.20", "160016, 16.16", "170012, 17.12", "180007, 18.7"})
  void onlyAReleaseBeforeTheFixOfDecodingIsAdvisedToUpdate(int mended, String name) {
    assertTrue(Requirements.adviceOnRelease(mended - 1).orElseThrow().contains(name + " or later"));
    assertEquals(Optional.empty(), Requirements.adviceOnRelease(mended));
  }
}
