package tidemark.session.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.passthrough.wire.FramedMessage;

/** PgBouncer skips a parameter whose {@code SET} would take 128 bytes or more. */
class PooledTokenTest {
  static List<String> names() {
    return List.of("n".repeat(63), "n".repeat(200), "\\xe6".repeat(24), "'".repeat(63));
  }

  private static String setOf(String name) {
    return "SET application_name=%s'%s';"
        .formatted(name.contains("\\") ? "E" : "", name.replaceAll("['\\\\]", "$0$0"));
  }

  @ParameterizedTest
  @MethodSource("names")
  void aPoolerCanRestoreTheTokenBehindAnyName(String name) {
    String set = setOf(PooledToken.nameWith(name, Long.MAX_VALUE, 9_999_999_999L));
    assertTrue(set.length() < 128, set);

    FramedMessage handOver = PooledToken.unpack(FramedMessage.query(set), name);
    String sql = FramedMessage.string(Objects.requireNonNull(handOver).body());
    assertTrue(
        sql.startsWith("RESET tidemark.token;SET tidemark.token = '" + Long.MAX_VALUE + "'"), sql);
  }

  @Test
  void aPlainNameOfFullLengthStaysWhole() {
    assertEquals("n".repeat(63) + " tidemark:7", PooledToken.nameWith("n".repeat(63), 7, 0));
  }

  @Test
  void aNameIsNotCutWithinACharacter() {
    assertEquals(
        FramedMessage.fromText("é".repeat(31)) + " tidemark:7",
        PooledToken.nameWith(FramedMessage.fromText("é".repeat(40)), 7, 0));
  }
}
