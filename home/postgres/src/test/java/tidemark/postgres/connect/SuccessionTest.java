package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.Succession.Reign;
import tidemark.postgres.connect.Succession.Role;

/** Which host is used after what a watch has seen. Nothing is dialled. */
class SuccessionTest {
  private static final Host A = new Host("a.invalid", 5432);
  private static final Host B = new Host("b.invalid", 5432);

  @TempDir Path folder;
  private Succession succession;

  @BeforeEach
  void restart() throws IOException {
    PostgresUrl url = PostgresUrl.parse("postgresql://app@a.invalid,b.invalid/shop", _ -> null);
    new TimelineFile(folder, url).keep();
    succession = url.succession();
  }

  private void assertUsed(Host host) {
    assertEquals(List.of(host), List.of(A, B).stream().filter(succession::allows).toList());
  }

  @Test
  void aStandbyThatIsPromotedToTheSameTimelineReplacesThePrimaryForGood() throws IOException {
    succession.onPrimary(A, new Reign(1, 2), 0);
    succession.onLook(B, Role.STANDBY);
    succession.onLook(A, null);
    succession.onPrimary(B, new Reign(1, 2), 0);
    restart();
    succession.onPrimary(A, new Reign(1, 2), 0);
    assertUsed(B);
  }

  @Test
  void aDiskThatMovesBetweenHostsIsFollowedButTwoPrimariesAreNotMixed() {
    succession.onPrimary(A, new Reign(1, 1), 0);
    succession.onPrimary(B, new Reign(1, 1), 0);
    assertUsed(A);
    succession.onLook(A, null);
    succession.onPrimary(A, new Reign(1, 1), 0);
    assertUsed(B);
    succession.onLook(B, null);
    assertUsed(A);
  }

  @Test
  void anUpgradeOfTheSuccessorRevivesNobodyButAPromotionDoes() throws IOException {
    succession.onPrimary(A, new Reign(1, 1), 0);
    succession.onPrimary(B, new Reign(1, 2), 0);
    succession.onPrimary(B, new Reign(7, 1), 0);
    restart();
    succession.onPrimary(A, new Reign(1, 1), 0);
    assertUsed(B);
    succession.onPrimary(A, new Reign(7, 2), 0);
    assertUsed(A);
  }

  @Test
  void aFormerPrimaryThatTurnsUsAwayCastsNoDoubt() {
    succession.onPrimary(A, new Reign(1, 1), 0);
    succession.onPrimary(B, new Reign(1, 2), 0);
    succession.onLook(A, Role.HIDDEN);
    assertUsed(B);
  }

  @Test
  void aHostThatLeadsToAnotherServerLosesItsConnectionsToTheOld() {
    List<String> ended = new ArrayList<>();
    for (String name : List.of("old", "new", "late")) {
      succession.enter(name, A, () -> ended.add(name));
    }
    assertTrue(succession.identify("old", "1", 0));
    assertTrue(succession.identify("new", "2", 0));
    assertFalse(succession.identify("late", "1", 0));
    assertEquals(List.of("old"), ended);
  }
}
