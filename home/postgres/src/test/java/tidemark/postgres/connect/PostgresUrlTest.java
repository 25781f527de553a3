package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresUrlTest {
  private static PostgresUrl parse(String text) {
    return PostgresUrl.parse(text, Map.of("PGPASSWORD", "from environment", "PGUSER", "me")::get);
  }

  @Test
  void readsEveryPart() {
    PostgresUrl url =
        parse("postgres://a%20b:se+c@r%2Fet@one,[::1]:6543/my%20db?sslmode=verify-full");
    assertEquals("se+c@r/et", url.password().text());
    assertEquals("verify-full", url.parameters().get("sslmode"));
    assertEquals("postgresql://a b@one:5432,[::1]:6543/my db", url.toString());
  }

  @Test
  void takesWhatIsLeftOutFromTheEnvironment() {
    PostgresUrl url = parse("postgresql://?port=7");
    assertEquals("from environment", url.password().text());
    assertEquals("postgresql://me@localhost:7/me", url.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "host=db password=secret",
        "postgresql://u:secret/x@db/d",
        "postgresql://u:secret%@db/d",
        "postgresql://u:secret",
        "postgresql://u:secret@db:99999/d",
        "postgresql://u:secret@db/d?sslmode=yes",
        "postgresql://u@db/d?passwd=secret",
        "postgresql://u:secret@/d?host=/var/run/postgresql"
      })
  void refusesWithoutShowingThePassword(String text) {
    String message = assertThrows(IllegalArgumentException.class, () -> parse(text)).getMessage();
    assertFalse(message.contains("secret"), message);
  }
}
