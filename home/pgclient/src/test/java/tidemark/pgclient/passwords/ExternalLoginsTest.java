package tidemark.pgclient.passwords;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.SECONDS;

import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.passthrough.wire.PostgresLogin;

class ExternalLoginsTest {
  private final ExternalLogins logins = new ExternalLogins();

  private static PostgresLogin with(String token) {
    return new PostgresLogin("web", "shop", token, Map.of());
  }

  @Test
  void aNewHomeWaitsAWhileForAnotherSessionsToken() {
    logins.onExpired(with("old"), SECONDS);
    assertNull(logins.newestFor(with("old")));
    assertTrue(logins.expectsToken(with("old"), 2 * SECONDS));
    assertFalse(logins.expectsToken(with("old"), 10 * SECONDS));
    logins.onAccepted(with("new"), true);
    assertEquals(with("new"), logins.newestFor(with("old")));
  }

  @Test
  void aHomeThatHasKnownTheRolesTokensWaitsForNone() {
    logins.onAccepted(with("old"), true);
    logins.onExpired(with("old"), SECONDS);
    assertFalse(logins.expectsToken(with("old"), SECONDS));
  }
}
