package tidemark.transport.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.core.SqlException;
import tidemark.core.TimeZones;
import tidemark.net.Peer;

class HelloTest {
  @Test
  void aNodeWithOtherTimeZoneRulesIsRefused() {
    Peer caller = new Peer("eu-1", "eu", "eu.example:7000");
    Peer self = new Peer("db-1", "home", "home.example:7000");
    Envelope hello = Hello.write(caller, self);
    assertEquals(caller, Hello.read(hello, self));

    byte[] older = hello.body().clone();
    older[older.length - TimeZones.rulesVersion().length()] = '1';
    SqlException refusal =
        assertThrows(
            SqlException.class, () -> Hello.read(new Envelope(Envelope.HELLO, older), self));
    assertTrue(refusal.getMessage().contains("eu-1 has time zone rules 1"), refusal.getMessage());
  }
}
