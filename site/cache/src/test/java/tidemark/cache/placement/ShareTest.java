package tidemark.cache.placement;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class ShareTest {
  private static SiteSize apart(int nodes) {
    return new SiteSize(nodes, nodes, 1);
  }

  @Test
  void eachMachineGetsACopyWhenItsNodesHaveRoomTogether() {
    SiteSize site = new SiteSize(150, 15, 10);
    assertEquals(
        List.of(new Share(15, 1), new Share(15, 1)),
        Share.divide(List.of(3_000L, 4_000L), 1_000, site));
    assertEquals(
        List.of(new Share(15, 1), new Share(2, 1)),
        Share.divide(List.of(3_000L, 6_000L), 1_000, site));
  }

  @Test
  void aMachineWithMoreNodesNeedsLessOfEach() {
    assertEquals(
        List.of(new Share(12, 1)), Share.divide(List.of(9_700L), 1_000, new SiteSize(150, 12, 13)));
    assertEquals(
        List.of(new Share(2, 1)), Share.divide(List.of(9_700L), 1_000, new SiteSize(150, 12, 12)));
  }

  @Test
  void everyNodeHoldsEverythingWhenItFits() {
    assertEquals(
        List.of(Share.ALL, Share.ALL), Share.divide(List.of(400L, 600L), 1_000, apart(10)));
  }

  @Test
  void theSiteGetsOneCopyOfEachBeforeASecondOfAny() {
    assertEquals(
        List.of(Share.ALL, new Share(2, 1), new Share(1, 1)),
        Share.divide(List.of(10L, 2_000L, 3_000L), 1_000, apart(10)));
  }

  @Test
  void whatRepaysLeastGetsWhatIsLeft() {
    assertEquals(
        List.of(new Share(1, 1), new Share(1, 0.25), Share.NONE),
        Share.divide(List.of(1_500L, 3_000L, 3_000L), 1_000, apart(3)));
  }
}
