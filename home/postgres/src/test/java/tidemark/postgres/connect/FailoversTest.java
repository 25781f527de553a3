package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;

import tidemark.testkit.KnownBug;

class FailoversTest {
  /** A gateway adds whatever a cache's ping holds. */
  @KnownBug(failsWith = "home believes it")
  void aFailoverThatACacheHasMadeUpIsIgnored() {
    Failovers known = new Failovers(PostgresUrl.parse("postgresql://app@a:1,b:1/shop", _ -> null));
    known.add("a:1 7 1 b:1\nb:1 7 2\n");
    assertEquals("", known.text(), "home believes it");
  }
}
