package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import tidemark.testkit.KnownBug;

/** What a far cache takes for {@code now()} in the built-in database. */
class NowTest {
  private final Scene scene = Scene.resultsOnly(1);

  NowTest() {
    scene.write("CREATE TABLE item (id int PRIMARY KEY)");
  }

  @Test
  void itIsNeverBeforeHomesOwnTime() {
    assertFollowsHome();
  }

  @Test
  void norAfterAPause() {
    scene.process(0).pause();
    scene.pass(5_000);
    scene.process(0).resume();
    assertFollowsHome();
  }

  @Test
  void norSoonAfterItsMachineWasFrozen() {
    freeze();
    scene.pass(1_000);
    assertFollowsHome();
  }

  @Test
  @KnownBug(failsWith = "-\\d+ ahead")
  void norRightAfterThat() {
    freeze();
    assertFollowsHome();
  }

  private void freeze() {
    scene.process(0).freeze();
    scene.pass(5_000);
    scene.process(0).resume();
  }

  /** It is also ahead of home by no more than the way there. */
  private void assertFollowsHome() {
    for (int i = 0; i < 100; i++) {
      long leadMicros = scene.cache(0).nowMicros() - scene.homeMicros();
      assertTrue(leadMicros >= 0 && leadMicros < Scene.ROUND_TRIP / 1_000, leadMicros + " ahead");
      scene.pass(7);
    }
  }
}
