package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.LongConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class LikeTest {
  @Property(tries = 5000, seed = "1")
  void matchesAsTheEquivalentRegularExpression(
      @ForAll @Chars({'a', 'b', '%', '_'}) @StringLength(max = 6) String pattern,
      @ForAll @Chars({'a', 'b'}) @StringLength(max = 6) String letters) {
    String text = letters.replace("b", "😀");
    String wide = pattern.replace("b", "😀");
    Like like = Like.compile(wide, "\\");
    assertEquals(text.matches(wide.replace("_", ".").replace("%", ".*")), like.matches(text));
    assertTrue(!like.matches(text) || text.startsWith(like.prefix()));
  }

  @Test
  void aDanglingEscapeFailsOnlyWhenItIsReached() {
    Like like = Like.compile("a#", "#");
    assertFalse(like.matches("a"));
    assertFalse(like.matches("ba"));
    assertEquals("22025", assertThrows(SqlException.class, () -> like.matches("ab")).state());
  }

  @Test
  void aMatchThatWouldTakeMinutesCanBeStopped() {
    String text = "a".repeat(1_000_000);
    assertFalse(Like.compile("%aaaaaaaaaz%", "").matches(text));
    Like endless = Like.compile("%" + "a_".repeat(100_000) + "z%", "");
    LongConsumer cancel =
        _ -> {
          throw SqlException.cancelled();
        };
    assertEquals(
        "57014", assertThrows(SqlException.class, () -> endless.matches(text, cancel)).state());
  }

  @Test
  void anEscapedWildcardIsALiteral() {
    Like like = Like.compile("100#%", "#");
    assertTrue(like.isExact());
    assertEquals("100%", like.prefix());
    assertFalse(like.matches("1000"));
  }
}
