package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tidemark.core.Reign;

class FailoversTest {
  /** A gateway adds whatever a cache's ping holds. */
  @Test
  void aFailoverThatACacheHasMadeUpIsBelieved() {
    Failovers known = new Failovers(PostgresUrl.parse("postgresql://app@a:1,b:1/shop", _ -> null));
    String madeUp = new PrimaryRecord("b:1", "b", new Reign(7, 2)).text();
    known.add(madeUp);
    assertEquals(madeUp, known.text());
  }
}
