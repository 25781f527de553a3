package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerNameTest {
  @ParameterizedTest
  @CsvSource({
    "DB.example, db.EXAMPLE, true",
    "*.example, db.example, true",
    "*.example, a.db.example, false",
    "*.example, example, false",
    "*.example, .example, false",
    "d*.example, db.example, false",
    "*, db, false",
    "*., db., false"
  })
  void aStarStandsForOneWholeLabel(String name, String host, boolean isCovered) {
    assertEquals(isCovered, ServerName.covers(name, host));
  }
}
