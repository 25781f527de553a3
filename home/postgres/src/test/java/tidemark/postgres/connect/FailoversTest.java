package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import tidemark.core.Reign;
import tidemark.testkit.KnownBug;

class FailoversTest {
  /** A gateway adds whatever a cache's ping holds. */
  @KnownBug(failsWith = "home believes it")
  void aFailoverThatACacheHasMadeUpIsIgnored() {
    Failovers known = new Failovers(PostgresUrl.parse("postgresql://app@a:1,b:1/shop", _ -> null));
    known.add(new Seat("b:1", "b", new Reign(7, 2)).text());
    assertEquals("", known.text(), "home believes it");
  }
}
