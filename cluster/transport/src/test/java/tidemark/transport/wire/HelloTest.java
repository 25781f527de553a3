package tidemark.transport.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.SqlException;
import tidemark.core.TimeZones;
import tidemark.net.Peer;

class HelloTest {
  @Test
  void aNodeOfAnotherClusterIsRefusedAndStopsNobody() {
    Peer caller = new Peer("db-2", "home", "two.example:7000");
    Peer self = new Peer("db-1", "home", "one.example:7000");
    List<String> reasons = new ArrayList<>();
    Listing own = new Listing();
    own.guard(reasons::add);
    Listing theirs = new Listing();
    theirs.setCluster("green");
    theirs.set(List.of("db-1", "db-2"));
    theirs.noteRunning();
    SqlException refusal =
        assertThrows(
            SqlException.class, () -> Hello.read(Hello.write(caller, self, theirs), self, own));
    assertEquals("db-2 has --cluster 'green', but db-1 has ''", refusal.getMessage());
    assertEquals(List.of(), reasons);
  }

  @Test
  void onlyTheBuiltInDatabaseRefusesANodeWithOtherTimeZoneRules() {
    Peer caller = new Peer("eu-1", "eu", "eu.example:7000");
    Peer self = new Peer("db-1", "home", "home.example:7000");
    Envelope hello = Hello.write(caller, self, new Listing());
    Listing builtIn = new Listing();
    builtIn.demandSameZones();
    assertEquals(caller, Hello.read(hello, self, builtIn));

    byte[] older = hello.body().clone();
    older[older.length - TimeZones.rulesVersion().length()] = '1';
    SqlException refusal =
        assertThrows(
            SqlException.class,
            () -> Hello.read(new Envelope(Envelope.HELLO, older), self, builtIn));
    assertEquals(caller, Hello.read(new Envelope(Envelope.HELLO, older), self, new Listing()));
    assertTrue(refusal.getMessage().contains("eu-1 has time zone rules 1"), refusal.getMessage());
  }

  @Test
  void aHomeNodeRefusesThoseThatListOthersAndStopsOnlyForARunningReplica() {
    Peer caller = new Peer("db-2", "home", "two.example:7000");
    Peer self = new Peer("db-1", "home", "one.example:7000");
    List<String> reasons = new ArrayList<>();
    Listing own = new Listing();
    own.set(List.of("db-1"));
    own.guard(reasons::add);
    Listing theirs = new Listing();
    theirs.set(List.of("db-1"));
    assertEquals(caller, Hello.read(Hello.write(caller, self, theirs), self, own));

    theirs.set(List.of("db-1", "db-2", "db-3"));
    assertThrows(
        SqlException.class, () -> Hello.read(Hello.write(caller, self, theirs), self, own));
    assertEquals(List.of(), reasons);

    theirs.noteRunning();
    assertThrows(
        SqlException.class, () -> Hello.read(Hello.write(caller, self, theirs), self, own));
    assertEquals(1, reasons.size());
  }
}
