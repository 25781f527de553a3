package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.SqlException;
import tidemark.origin.Backend;
import tidemark.testkit.SimNode;

/** What a far cache takes for {@code now()} in the built-in database. */
class NowTest {
  private final Scene scene = Scene.resultsOnly(1);

  NowTest() {
    scene.write("CREATE TABLE item (id int PRIMARY KEY)");
  }

  @Test
  void nowIsNeverBeforeHomesOwnTime() {
    assertFollowsHome();
  }

  @Test
  void nowIsNotBeforeHomesOwnTimeAfterAPause() {
    scene.process(0).pause();
    scene.pass(5_000);
    scene.process(0).resume();
    assertFollowsHome();
  }

  @Test
  void nowIsNotBeforeHomesOwnTimeSoonAfterItsMachineWasFrozen() {
    freeze(scene.process(0), 5_000);
    scene.pass(1_000);
    assertFollowsHome();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 5_000, 100_000})
  void rightAfterThatItIsInDoubtUntilHomeHasAnswered(long millis) {
    freeze(scene.process(0), millis);
    assertTrue(scene.cache(0).isTimeInDoubt());
    scene.await(askTheTime(scene.cache(0)));
    assertFalse(scene.cache(0).isTimeInDoubt());
    assertFollowsHome();
  }

  @Test
  void aCacheThatIsCutOffThenGivesUp() {
    scene.world.links().cutSite(Scene.SITE);
    freeze(scene.process(0), 5_000);
    Scene.Pending<Boolean> time = askTheTime(scene.cache(0));
    assertEquals("72000", assertThrows(SqlException.class, () -> scene.await(time)).state());
  }

  @Test
  void aHomeNodeDoubtsItsTimeToo() {
    freeze(scene.db, 3_000);
    long wokeMicros = scene.homeMicros();
    assertTrue(scene.direct.isTimeInDoubt());
    scene.await(askTheTime(scene.direct));
    assertFalse(scene.direct.isTimeInDoubt());
    assertTrue(scene.direct.nowMicros() >= wokeMicros);
  }

  @Test
  void nowComesBackWithAClockThatWasAnHourAhead() {
    for (long stepMicros : new long[] {3_600_000_000L, -3_600_000_000L}) {
      scene.db.stepWallClock(stepMicros);
      scene.pass(2_000);
    }
    assertFollowsHome();
    assertEquals(scene.homeMicros(), scene.direct.nowMicros());
  }

  private static Scene.Pending<Boolean> askTheTime(Backend node) {
    Scene.Pending<Boolean> time = new Scene.Pending<>();
    node.awaitTime(0, time);
    return time;
  }

  private void freeze(SimNode machine, long millis) {
    machine.freeze();
    scene.pass(millis);
    machine.resume();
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
