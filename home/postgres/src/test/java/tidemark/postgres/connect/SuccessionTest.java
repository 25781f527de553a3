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
import tidemark.testkit.KnownBug;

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
    succession.onPrimary(A, "a", new Reign(1, 2), 0);
    succession.onLook(B, Role.STANDBY);
    succession.onLook(A, null);
    succession.onPrimary(B, "b", new Reign(1, 2), 0);
    restart();
    succession.onPrimary(A, "a", new Reign(1, 2), 0);
    assertUsed(B);
  }

  @Test
  void aDiskThatMovesBetweenHostsIsFollowedButTwoPrimariesAreNotMixed() {
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    succession.onPrimary(B, "b", new Reign(1, 1), 0);
    assertUsed(A);
    succession.onLook(A, null);
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    assertUsed(B);
    succession.onLook(B, null);
    assertUsed(A);
  }

  @Test
  void anUpgradeOfTheSuccessorRevivesNobodyButAPromotionDoes() throws IOException {
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    succession.onPrimary(B, "b", new Reign(1, 2), 0);
    succession.onPrimary(B, "b", new Reign(7, 1), 0);
    restart();
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    assertUsed(B);
    succession.onPrimary(A, "a", new Reign(7, 2), 0);
    assertUsed(A);
  }

  @Test
  void aFormerPrimaryThatTurnsUsAwayCastsNoDoubt() {
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    succession.onPrimary(B, "b", new Reign(1, 2), 0);
    succession.onLook(A, Role.HIDDEN);
    assertUsed(B);
  }

  @Test
  void twoHostsThatLeadToOneServerAreOnePrimary() {
    succession.onLook(B, Role.STANDBY);
    succession.onPrimary(A, "same", new Reign(1, 2), 0);
    succession.onPrimary(B, "same", new Reign(1, 2), 0);
    assertTrue(succession.allows(A) && succession.allows(B));
    assertEquals(1, succession.primaries().size());
  }

  @Test
  @KnownBug(failsWith = "but was: <\\[a.invalid")
  void aFormerPrimaryThatWasOnlyRewoundStaysReplaced() throws IOException {
    succession.onPrimary(A, "a", new Reign(1, 1), 0);
    succession.onPrimary(B, "b", new Reign(1, 2), 0);
    restart();
    succession.onPrimary(A, "a", new Reign(1, 2), 0);
    assertUsed(B);
  }

  private final List<String> ended = new ArrayList<>();

  private boolean dial(String server, long timeline) {
    Object connection = new Object();
    succession.enter(connection, A, () -> ended.add(server));
    succession.onDialled(A, server, timeline, 0);
    return succession.identify(connection, server, 0);
  }

  @Test
  void aHostThatLeadsToAnotherServerLosesItsConnectionsToTheOld() {
    assertTrue(dial("old", 1) && dial("new", 2));
    assertFalse(dial("old", 1));
    assertEquals(List.of("old"), ended);
  }

  @Test
  void aHostThatStraysToAFormerPrimaryKeepsItsServer() {
    assertTrue(dial("real", 2));
    assertFalse(dial("former", 1));
    assertTrue(dial("real", 2));
    assertEquals(List.of(), ended);
  }

  @Test
  void aHostThatGoesToAndFroOnOneTimelineHasNeitherServerUsed() {
    assertTrue(dial("one", 1) && dial("other", 1));
    assertFalse(dial("one", 1));
    assertEquals(List.of("one", "other"), ended);
  }
}
