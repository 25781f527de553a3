package tidemark.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import org.junit.jupiter.api.Test;

class UserTokenTest {
  @Test
  void aTokenOnlyRises() {
    try (UserToken token = UserToken.open("20")) {
      token.raise(30, null);
      token.raise(10, null);
      assertEquals("30", token.value());
    }
  }

  @Test
  void closingRestoresTheEnclosingToken() {
    try (UserToken outer = UserToken.open(null)) {
      try (UserToken inner = UserToken.open("7")) {
        assertSame(inner, UserToken.current());
      }
      assertSame(outer, UserToken.current());
    }
    assertNull(UserToken.current());
  }

  @Test
  void aDirectWritersPositionStandsUntilATimestampCoversIt() {
    try (UserToken token = UserToken.open("16/B374D848@1767225600.123456")) {
      assertEquals("16/B374D848@1767225600.123456", token.value());
      token.raise(30, token.demand());
      assertEquals("30", token.value());
    }
  }

  @Test
  void tokensThatCannotBeComparedAreSavedAsEverything() {
    for (String other : List.of("16/A", "20")) {
      try (UserToken token = UserToken.openAll(List.of("16/B", other))) {
        assertEquals("0/0@0.000000", token.value());
      }
    }
  }

  @Test
  void aRefreshStandsUntilAConnectionThatWasHandedItHasRisen() {
    try (UserToken token = UserToken.open(null)) {
      token.refresh();
      UserToken.Demand earlier = token.demand();
      token.refresh();
      token.raise(30, earlier);
      assertEquals(List.of("0/0@0.000000"), token.demand().positions());
      token.raise(40, token.demand());
      assertEquals(List.of(), token.demand().positions());
    }
  }

  @Test
  void aMalformedTokenIsRefused() {
    assertThrows(IllegalArgumentException.class, () -> UserToken.open("1; drop table t"));
    assertNull(UserToken.current());
  }
}
