package tidemark.cache.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShareTest {
  @Test
  void everyNodeHoldsEverythingWhenItFits() {
    assertEquals(List.of(Share.ALL, Share.ALL), Share.divide(List.of(400L, 600L), 1_000, 10));
  }

  @Test
  void theSiteGetsOneCopyOfEachBeforeASecondOfAny() {
    assertEquals(
        List.of(Share.ALL, new Share(2, 1), new Share(1, 1)),
        Share.divide(List.of(10L, 2_000L, 3_000L), 1_000, 10));
  }

  @Test
  void whatRepaysLeastGetsWhatIsLeft() {
    assertEquals(
        List.of(new Share(1, 1), new Share(1, 0.25), Share.NONE),
        Share.divide(List.of(1_500L, 3_000L, 3_000L), 1_000, 3));
  }
}
