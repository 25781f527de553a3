package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.PrimaryChoice.Role;

/** Which host is used after what a watch has seen. Nothing is dialled. */
class PrimaryChoiceTest {
  private static final Host A = new Host("a.invalid", 5432);
  private static final Host B = new Host("b.invalid", 5432);

  @TempDir Path folder;
  private PrimaryChoice choice;
  private PostgresUrl url;
  private Failovers failovers;

  @BeforeEach
  void restart() throws IOException {
    url = PostgresUrl.parse("postgresql://app@a.invalid,b.invalid/shop", _ -> null);
    new TimelineFile(folder, url).keep();
    failovers = new Failovers(url);
    choice = url.primaryChoice();
  }

  private void see(Host host, String server, long system, long timeline) {
    choice.onPrimary(host, new Primary(server, new Reign(system, timeline), false, null));
  }

  private void seeWithSlot(Host host, String server, long system, long timeline) {
    choice.onPrimary(host, new Primary(server, new Reign(system, timeline), true, null));
  }

  private void seeAdopted(Host host, String server, long timeline, long adoption) {
    Reign reign = new Reign(1, timeline, adoption);
    choice.onPrimary(host, new Primary(server, reign, true, seat(host, server, reign)));
  }

  private void seeCopy(Host host, Host original, long timeline) {
    Reign reign = new Reign(1, timeline);
    choice.onPrimary(host, new Primary("copy", reign, true, seat(original, "original", reign)));
  }

  private static PrimaryRecord seat(Host host, String server, Reign reign) {
    return new PrimaryRecord(host.toString(), server, reign);
  }

  private void assertNeitherIsUsed() {
    assertFalse(choice.allows(A) || choice.allows(B));
    assertTrue(choice.objection().contains("postgres adopt"), choice.objection());
  }

  private void assertUsed(Host host) {
    assertEquals(List.of(host), List.of(A, B).stream().filter(choice::allows).toList());
  }

  @Test
  void aStandbyThatIsPromotedToTheSameTimelineReplacesThePrimaryForGood() throws IOException {
    see(A, "a", 1, 2);
    choice.onLook(B, Role.STANDBY);
    choice.onLook(A, null);
    see(B, "b", 1, 2);
    restart();
    see(A, "a", 1, 2);
    assertUsed(B);
  }

  @Test
  void aDiskThatMovesBetweenHostsIsFollowedOnceItIsAdopted() throws IOException {
    seeWithSlot(A, "a", 1, 1);
    // The watch has yet to notice that the first has died.
    seeWithSlot(B, "b", 1, 1);
    assertUsed(A);
    choice.onLook(A, null);
    seeWithSlot(B, "b", 1, 1);
    assertUsed(A);
    assertTrue(choice.objection().contains("postgres adopt"), choice.objection());
    seeAdopted(B, "b", 1, 100);
    assertUsed(B);
    restart();
    seeWithSlot(A, "a-as-it-was", 1, 1);
    assertUsed(B);
    seeAdopted(A, "a-again", 1, 200);
    assertUsed(A);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aNodeThatKnowsNothingOrTooLittleTakesACopysOwnWord(boolean knowsAnEarlierReign)
      throws IOException {
    if (knowsAnEarlierReign) {
      seeWithSlot(B, "b", 1, 1);
      restart();
    }
    choice.serve(url);
    assertFalse(choice.allows(A));
    seeCopy(B, A, 2);
    assertUsed(A);
  }

  @Test
  void theVeryRunThatWasInUseIsFollowedToAnotherAddress() throws IOException {
    seeWithSlot(A, "a", 1, 1);
    restart();
    choice.onPrimary(B, new Primary("a", new Reign(1, 1), true, seat(A, "a", new Reign(1, 1))));
    assertTrue(choice.allows(B));
  }

  @Test
  void aNameThatHasLeftThePrimaryKeepsNoRightForACopy() {
    seeWithSlot(A, "a", 1, 1);
    seeWithSlot(B, "a", 1, 1);
    choice.onLook(B, Role.STANDBY);
    seeWithSlot(A, "a", 1, 1);
    choice.onLook(A, null);
    choice.onLook(B, null);
    seeCopy(B, A, 1);
    assertUsed(A);
  }

  @Test
  void anAdoptionOutlastsItsPublication() {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    seeAdopted(A, "a", 1, 100);
    seeWithSlot(A, "a", 1, 1);
    assertUsed(A);
    assertEquals(100, choice.seat().reign().adoption());
  }

  @Test
  void anErasedAdoptionKeepsNoStandbyFromTakingOver() throws IOException {
    seeAdopted(A, "a", 1, 100);
    restart();
    see(B, "b", 1, 2);
    see(A, "a", 1, 1);
    assertUsed(B);
    assertEquals(100, choice.seat().reign().adoption());
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aPrimaryThatAnAdoptionHasSetAsideStaysSo(boolean isKnown) throws IOException {
    Reign reign = new Reign(1, 2);
    Primary abandoned = new Primary("b", reign, true, isKnown ? null : seat(B, "b", reign));
    if (isKnown) {
      choice.onPrimary(B, abandoned);
    }
    seeAdopted(A, "a", 1, 100);
    restart();
    choice.beginFirstLooks();
    choice.onPrimary(B, abandoned);
    choice.endFirstLooks();
    assertUsed(A);
    seeAdopted(A, "a", 1, 100);
    assertUsed(A);
  }

  private void seeBPromotedWithoutTheAdoption(boolean hasSeat) {
    PrimaryRecord inherited = hasSeat ? seat(A, "a", new Reign(1, 1)) : null;
    choice.onPrimary(B, new Primary("b", new Reign(1, 2), false, inherited));
  }

  @Test
  void aStandbyThatIsSeenToBePromotedAfterAnAdoptionNeedNotReplayIt() throws IOException {
    seeAdopted(A, "a", 1, 100);
    choice.onLook(B, Role.STANDBY);
    seeBPromotedWithoutTheAdoption(true);
    assertUsed(B);
    restart();
    seeAdopted(A, "a", 1, 100);
    seeBPromotedWithoutTheAdoption(true);
    assertUsed(B);

    seeAdopted(A, "a", 1, 200);
    assertUsed(A);
  }

  /** It shows just what a primary does that the adoption was made to set aside. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void afterAPromotionThatNoNodeSawNeitherServerIsUsedUntilTheNextAdoption(boolean hasSeat)
      throws IOException {
    seeWithSlot(A, "a", 1, 1);
    choice.onLook(B, Role.STANDBY);
    restart();
    choice.beginFirstLooks();
    seeAdopted(A, "a", 1, 100);
    seeBPromotedWithoutTheAdoption(hasSeat);
    choice.endFirstLooks();
    assertNeitherIsUsed();
    choice.onLook(B, null);
    assertNeitherIsUsed();

    seeAdopted(A, "a", 1, 200);
    restart();
    seeAdopted(A, "a", 1, 200);
    seeBPromotedWithoutTheAdoption(hasSeat);
    assertUsed(A);
  }

  @Test
  void aFormerPrimaryDoesNotTakeOverFromOneThatIsRestoredToAnEarlierTimeline() {
    see(B, "b", 1, 2);
    Primary former = new Primary("b", new Reign(1, 2), true, choice.seat());
    see(A, "a", 1, 3);
    see(A, "restored", 1, 1);
    choice.onLook(B, null);
    choice.onPrimary(B, former);
    assertNeitherIsUsed();
    choice.onLook(B, Role.STANDBY);
    assertUsed(A);
  }

  @Test
  void anAdoptionDecidesBetweenTwins() throws IOException {
    restartAndSeeACopyFirst(1);
    seeAdopted(B, "b", 1, 100);
    seeWithSlot(A, "a", 1, 1);
    assertUsed(B);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, false", "1, 1, true", "9, 2, false"})
  void aCopyThatHasRunBesideThePrimaryNeverTakesOver(long system, long timeline, boolean hasSlot)
      throws IOException {
    Primary copy = new Primary("b", new Reign(system, timeline), hasSlot, null);
    seeWithSlot(A, "a", 1, 1);
    choice.onPrimary(B, copy);
    assertUsed(A);
    assertEquals(2, choice.primaries().size());
    seeWithSlot(A, "a", 1, 1);
    restart();
    choice.onLook(A, Role.STANDBY);
    choice.onPrimary(B, copy);
    assertUsed(A);
    choice.onLook(B, Role.STANDBY);
    see(B, "rebuilt", 1, 2);
    assertUsed(B);
  }

  private void restartAndSeeACopyFirst(long timelineOfA) throws IOException {
    restart();
    choice.beginFirstLooks();
    seeWithSlot(B, "b", 1, 1);
    seeWithSlot(A, "a", 1, timelineOfA);
    choice.endFirstLooks();
    seeWithSlot(B, "b", 1, 1);
    seeWithSlot(A, "a", 1, timelineOfA);
  }

  @Test
  void aCopyThatAnswersFirstAsHomeStartsDoesNotTakeOver() throws IOException {
    seeWithSlot(A, "a", 1, 1);
    restartAndSeeACopyFirst(1);
    assertUsed(A);
  }

  @Test
  void aCopyWhosePrimaryAnswersOnlyAfterTheFirstLooksDoesNotTakeOver() throws IOException {
    seeWithSlot(A, "a", 1, 1);
    restart();
    choice.beginFirstLooks();
    seeWithSlot(B, "b", 1, 1);
    choice.endFirstLooks();
    seeWithSlot(B, "b", 1, 1);
    seeWithSlot(A, "a", 1, 1);
    assertFalse(choice.allows(B), "the copy has taken over");
  }

  @Test
  void aHomeThatKnowsNeitherOfTwoPrimariesUsesNoneUntilOneIsAStandby() throws IOException {
    for (int starts = 0; starts < 2; starts++) {
      restartAndSeeACopyFirst(1);
      assertFalse(choice.allows(A) || choice.allows(B));
      assertTrue(choice.objection().contains("one is a copy"), choice.objection());
    }
    choice.onLook(A, null);
    seeWithSlot(B, "b", 1, 1);
    assertFalse(choice.allows(B));
    choice.onLook(B, Role.STANDBY);
    seeWithSlot(A, "a", 1, 1);
    assertUsed(A);
  }

  private void restartAndSeeTheSlotOnlyOnB(long timelineOfA, long timelineOfB) throws IOException {
    restart();
    choice.beginFirstLooks();
    see(A, "a", 1, timelineOfA);
    seeWithSlot(B, "b", 1, timelineOfB);
    choice.endFirstLooks();
    seeWithSlot(B, "b", 1, timelineOfB);
    see(A, "a", 1, timelineOfA);
  }

  @Test
  void homeUsesNeitherOfTwoPrimariesIfTheOneThatItKnowsHasLostItsSlot() throws IOException {
    seeWithSlot(A, "a", 1, 1);
    for (int starts = 0; starts < 2; starts++) {
      restartAndSeeTheSlotOnlyOnB(1, 1);
      assertFalse(choice.allows(A) || choice.allows(B));
    }
    choice.onLook(B, Role.STANDBY);
    see(A, "a", 1, 1);
    assertUsed(A);
  }

  /** With the later timeline too, the former primary has been rewound. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void homeUsesAPromotedServerIfTheOneThatItKnowsHasLostItsSlot(long timelineOfA)
      throws IOException {
    seeWithSlot(A, "a", 1, 1);
    restartAndSeeTheSlotOnlyOnB(timelineOfA, 2);
    assertUsed(B);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aCopyThatWasMendedKeepsNoRightToTakeOver(boolean whileHomeIsDown) throws IOException {
    restartAndSeeACopyFirst(1);
    if (whileHomeIsDown) {
      restart();
    }
    choice.onLook(B, Role.STANDBY);
    seeWithSlot(A, "a", 1, 1);
    choice.onLook(B, null);
    choice.onLook(A, null);
    see(B, "base backup", 1, 1);
    assertUsed(A);
  }

  @Test
  void aLaterTimelineStillDecidesBetweenThem() throws IOException {
    restartAndSeeACopyFirst(2);
    assertUsed(A);
  }

  @Test
  void aCopyThatStartsWhileThePrimaryIsDownIsNotUsedEvenIfThatComesBackAsAStandby() {
    see(A, "a", 1, 1);
    choice.onLook(A, null);
    see(B, "b", 1, 1);
    assertUsed(A);
    assertTrue(choice.objection().contains("nothing shows"), choice.objection());
    choice.onLook(A, Role.STANDBY);
    see(B, "b", 1, 1);
    assertUsed(A);
    see(B, "upgraded", 7, 1);
    assertUsed(A);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 2"})
  void aHomeNodeThatMissedAFailoverLearnsOfItFromAnother(boolean isReplacement, long timeline)
      throws IOException {
    see(A, "a", 1, 1);
    String stale = failovers.text();
    see(B, "b", 1, 2);
    String known = failovers.text();
    Files.writeString(folder.resolve("TIMELINES"), isReplacement ? "" : stale);
    restart();
    see(A, "a", 1, timeline);
    failovers.add(known);
    failovers.add(stale);
    see(A, "a", 1, timeline);
    restart();
    assertUsed(B);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "5"})
  void aHomeNodeThatKnewTheSuccessorBeforeAnUpgradeLearnsOfTheFailoverFromAnother(long oldTimeline)
      throws IOException {
    see(B, "b", 1, oldTimeline);
    see(A, "a", 1, oldTimeline + 1);
    choice.onLook(B, Role.STANDBY);
    see(A, "upgraded", 7, 1);
    String stale = failovers.text();
    see(B, "promoted", 7, 2);
    String known = failovers.text();
    Files.writeString(folder.resolve("TIMELINES"), stale);
    restart();
    see(A, "upgraded", 7, 1);
    failovers.add(known);
    failovers.add(stale);
    see(A, "upgraded", 7, 1);
    assertUsed(B);
  }

  /** Gives what a node knows that has seen both. */
  private String missAFailoverAndAnUpgrade(boolean knewB) throws IOException {
    if (knewB) {
      see(B, "b", 1, 1);
    }
    see(A, "a", 1, 2);
    String stale = failovers.text();
    see(B, "promoted", 1, 3);
    see(B, "upgraded", 7, 1);
    String known = failovers.text();
    Files.writeString(folder.resolve("TIMELINES"), stale);
    restart();
    return known;
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aHomeNodeThatMissedTheSuccessorsUpgradeTooLearnsFromACache(boolean knewB)
      throws IOException {
    String known = missAFailoverAndAnUpgrade(knewB);
    String stale = failovers.text();
    seeWithSlot(A, "a-again", 1, 2);
    failovers.add(known);
    failovers.add(stale);
    failovers.add(stale);
    seeWithSlot(A, "a-again", 1, 2);
    assertUsed(B);
  }

  private static Primary upgraded(String known, String server) {
    return new Primary(server, new Reign(7, 1), true, Failovers.parse(known));
  }

  private static Primary former(String server) {
    return new Primary(server, new Reign(1, 2), true, seat(A, "a-again", new Reign(1, 2)));
  }

  @ParameterizedTest
  @CsvSource({"false, upgraded", "false, restarted", "true, upgraded"})
  void aHomeNodeThatMissedTheSuccessorsUpgradeLearnsFromTheSuccessorItself(
      boolean knewB, String server) throws IOException {
    String known = missAFailoverAndAnUpgrade(knewB);
    choice.beginFirstLooks();
    choice.onPrimary(A, former("a-again"));
    choice.onPrimary(B, upgraded(known, server));
    choice.endFirstLooks();
    assertUsed(B);
  }

  @Test
  void aHomeNodeLearnsOfAFailoverEvenIfItHasUsedTheFormerPrimaryMeanwhile() throws IOException {
    String known = missAFailoverAndAnUpgrade(false);
    choice.onPrimary(A, former("a-again"));
    choice.onPrimary(B, upgraded(known, "restarted"));
    choice.onPrimary(A, former("a-again"));
    assertUsed(B);
  }

  /** Gives what a node knows that has seen the successor before it had a seat. */
  private String setTheSuccessorAside() throws IOException {
    choice.onPrimary(A, former("a-again"));
    see(B, "b", 7, 1);
    restart();
    choice.onPrimary(A, former("a-again"));
    assertUsed(A);
    return failovers.text();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aHomeNodeLearnsOfAFailoverEvenIfItHasSetTheSuccessorAside(boolean knewB) throws IOException {
    String known = missAFailoverAndAnUpgrade(knewB);
    String mistaken = setTheSuccessorAside();
    failovers.add(known);
    assertUsed(B);
    failovers.add(mistaken);
    restart();
    assertUsed(B);
  }

  @Test
  void aNodeThatHasKnownOnlyTheSuccessorCorrectsThatMistakeAndIsNotMovedByIt() throws IOException {
    String known = missAFailoverAndAnUpgrade(false);
    String mistaken = setTheSuccessorAside();
    Files.delete(folder.resolve("TIMELINES"));
    restart();
    choice.onPrimary(B, upgraded(known, "upgraded"));
    choice.onPrimary(A, former("a-again"));
    failovers.add(mistaken);
    choice.onPrimary(B, upgraded(known, "restarted"));
    choice.onPrimary(A, former("a-once-more"));
    assertUsed(B);

    String ofNewDisk = failovers.text();
    Files.writeString(folder.resolve("TIMELINES"), mistaken);
    restart();
    choice.onPrimary(A, former("a-again"));
    failovers.add(ofNewDisk);
    assertUsed(B);
  }

  @Test
  void anUnknownFormerPrimaryThatRestartsCastsNoDoubtOnTheRunInUse() {
    choice.onPrimary(B, new Primary("b", new Reign(7, 1), true, seat(B, "b", new Reign(7, 1))));
    choice.onPrimary(A, former("a-once-more"));
    assertUsed(B);
  }

  @Test
  void theFolderOfAnEarlierReleaseStillSaysWhichHostWasReplaced() throws IOException {
    Files.writeString(
        folder.resolve("TIMELINES"),
        "%s 1 2@100 %s\n%s 1 2@100\n%s standby 100\n".formatted(A, B, B, A));
    for (int starts = 0; starts < 2; starts++) {
      restart();
      seeAdopted(A, "a", 2, 100);
      assertUsed(B);
      choice.onRefused(A, "no entry");
      assertUsed(B);
    }
  }

  @Test
  void aRunningHomeNodeLearnsOfASuccessorOnTheSameTimeline() throws IOException {
    see(A, "a", 1, 2);
    String stale = failovers.text();
    choice.onLook(B, Role.STANDBY);
    see(B, "b", 1, 2);
    String known = failovers.text();
    Files.writeString(folder.resolve("TIMELINES"), stale);
    restart();
    see(A, "a", 1, 2);
    failovers.add(known);
    failovers.add(stale);
    see(A, "a", 1, 2);
    assertUsed(B);
  }

  @Test
  void aHomeNodeThatMissedTheWayBackBringsNoOldFailoverWithIt() throws IOException {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    String undone = failovers.text();
    seeAdopted(A, "a", 1, 100);
    choice.onLook(B, Role.STANDBY);
    failovers.add(undone);
    assertTrue(choice.allows(A), "the undone promotion counts again");

    Files.writeString(folder.resolve("TIMELINES"), undone);
    restart();
    seeAdopted(A, "a", 1, 100);
    assertUsed(A);
  }

  @Test
  void aNewHomeTakesThePrimaryThatHasTheSlot() {
    choice.beginFirstLooks();
    see(B, "b", 1, 1);
    seeWithSlot(A, "a", 1, 1);
    choice.endFirstLooks();
    assertUsed(A);
  }

  @Test
  void aStandbyThatMissedAnUpgradeReplacesThePrimaryWhenItIsPromoted() throws IOException {
    seeWithSlot(A, "a", 7, 1);
    choice.onLook(B, Role.STANDBY);
    choice.onLook(A, null);
    see(B, "b", 1, 2);
    restart();
    seeWithSlot(A, "a", 7, 1);
    see(B, "b", 1, 2);
    assertUsed(B);
  }

  @Test
  void aNameThatMovesToTheSuccessorIsFollowedEvenAfterARestartOfBoth() throws IOException {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    see(A, "b", 1, 2);
    assertTrue(choice.allows(A));
    see(B, "c", 1, 3);
    restart();
    seeWithSlot(A, "c-again", 1, 3);
    assertFalse(choice.allows(A), "it could be a copy");
    seeWithSlot(B, "c-again", 1, 3);
    seeWithSlot(A, "c-again", 1, 3);
    assertTrue(choice.allows(A));
  }

  @Test
  void twoNamesOfOneServerOutlastItsRestart() {
    see(A, "first", 1, 1);
    see(B, "first", 1, 1);
    choice.onLook(B, null);
    see(B, "second", 1, 1);
    choice.onLook(A, null);
    see(A, "second", 1, 1);
    see(B, "second", 1, 1);
    assertTrue(choice.allows(A) && choice.allows(B));
  }

  @Test
  void noOtherHostIsUsedWhileOneTurnsUsAway() {
    choice.onLook(B, Role.STANDBY);
    seeWithSlot(A, "a", 1, 1);
    choice.onRefused(A, "too many connections");
    assertUsed(A);
    choice.onRefused(B, "wrong password");
    assertFalse(choice.allows(A) || choice.allows(B));
    assertTrue(choice.objection().contains("wrong password"), choice.objection());
    seeWithSlot(A, "a", 1, 1);
    assertFalse(choice.allows(A));
    choice.onLook(B, Role.STANDBY);
    assertUsed(A);
  }

  @Test
  void anUpgradeOfTheSuccessorRevivesNobodyButAPromotionDoes() throws IOException {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    see(B, "b", 7, 1);
    restart();
    see(A, "a", 1, 1);
    assertUsed(B);
    see(A, "a", 7, 2);
    assertUsed(A);
  }

  @Test
  void aFormerPrimaryThatTurnsUsAwayCastsNoDoubt() {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    choice.onRefused(A, "no entry");
    assertUsed(B);
  }

  @Test
  void twoHostsThatLeadToOneServerAreOnePrimary() {
    choice.onLook(B, Role.STANDBY);
    see(A, "same", 1, 2);
    see(B, "same", 1, 2);
    assertTrue(choice.allows(A) && choice.allows(B));
    assertEquals(1, choice.primaries().size());
  }

  @Test
  void aFormerPrimaryThatWasOnlyRewoundStaysReplaced() throws IOException {
    see(A, "a", 1, 1);
    see(B, "b", 1, 2);
    restart();
    see(A, "a", 1, 2);
    assertUsed(B);
  }

  private final List<String> ended = new ArrayList<>();

  private boolean dial(String server, long timeline) {
    return dial(server, new Reign(1, timeline));
  }

  private boolean dial(String server, Reign reign) {
    Object connection = new Object();
    choice.connections.enter(connection, A, () -> ended.add(server));
    choice.connections.onDialled(A, server, reign, 0);
    return choice.connections.identify(connection, server, 0);
  }

  @Test
  void aHostThatLeadsToAnotherServerLosesItsConnectionsToTheOld() {
    assertTrue(dial("old", 1) && dial("new", 2));
    assertFalse(dial("old", 1));
    assertEquals(List.of("old"), ended);
  }

  @Test
  void aHostThatLeadsToALowerTimelineKeepsItsServerOnlyIfItLeadsThereAgain() {
    assertTrue(dial("real", 2));
    assertFalse(dial("former", 1));
    assertEquals(List.of("real", "former"), ended);
    assertTrue(dial("real", 2));
    assertFalse(dial("former", 1));
    assertEquals(List.of("real", "former"), ended);
  }

  @Test
  void aHostThatMovesToAnotherSystemIsFollowedWhateverItsTimeline() {
    assertTrue(dial("blue", new Reign(1, 2)) && dial("green", new Reign(7, 1)));
    assertEquals(List.of("blue"), ended);
  }

  @Test
  void aHostThatGoesToAndFroOnOneTimelineHasNeitherServerUsed() {
    assertTrue(dial("one", 1) && dial("other", 1));
    assertFalse(dial("one", 1));
    assertEquals(List.of("one", "other"), ended);
  }
}
