package tidemark.postgres.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.Reign;
import tidemark.core.ServerRecord;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.PrimaryChoice.Role;

/** Which hosts the cluster's record lets a home node use. Nothing is dialled. */
class MembershipTest {
  private static final Host A = new Host("a.invalid", 5432);
  private static final Host B = new Host("b.invalid", 5432);
  private static final Host STAGING = new Host("staging.invalid", 5432);
  private static final Reign FIRST = new Reign(1, 1);
  private static final ServerRecord OURS =
      ServerRecord.first("a", 0, "shop", PrimaryRecord.names(List.of(A, B)));
  private static final ServerRecord THEIRS =
      ServerRecord.first("staging", 500, "shop", PrimaryRecord.names(List.of(STAGING)));
  private static final PrimaryRecord AT_A = new PrimaryRecord(A.toString(), "a", FIRST).with(OURS);
  private static final PrimaryRecord AT_STAGING =
      new PrimaryRecord(STAGING.toString(), "staging", new Reign(9, 4, 500)).with(THEIRS);

  @TempDir Path folder;
  private PostgresUrl url;
  private PrimaryChoice choice;

  private void start(Host... hosts) throws IOException {
    startFor("shop", hosts);
  }

  private void startFor(String database, Host... hosts) throws IOException {
    String list = String.join(",", PrimaryRecord.names(List.of(hosts)));
    url = PostgresUrl.parse("postgresql://app@%s/%s".formatted(list, database), _ -> null);
    choice = url.primaryChoice();
    new TimelineFile(folder, url).keep();
    choice.serve(url);
  }

  private void see(Host host, String server, Reign reign, @Nullable PrimaryRecord seat) {
    choice.onPrimary(host, new Primary(server, reign, false, seat));
  }

  private void assertRefused(Host host, String words) {
    assertFalse(choice.allows(host));
    assertTrue(String.valueOf(choice.estrangement()).contains(words), choice.estrangement());
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "1, false", "2, false"})
  void aNodeThatKnowsNothingRefusesACopyByItsOwnSeat(long timeline, boolean hasRecord)
      throws IOException {
    start(STAGING);
    see(STAGING, "copy", new Reign(1, timeline), AT_A.with(hasRecord ? OURS : null));
    assertRefused(STAGING, A.toString());
  }

  @Test
  void aNodeWhoseUrlSharesAHostRefusesACopyIfThePromotionIsSeen() throws IOException {
    start(B, STAGING);
    choice.onLook(B, Role.STANDBY);
    choice.onLook(STAGING, Role.STANDBY);
    see(STAGING, "copy", new Reign(1, 2), AT_A);
    assertRefused(STAGING, "lists only a.invalid:5432,b.invalid:5432/shop");
    assertEquals(AT_A, choice.seat());
  }

  @Test
  void aCopyOfTheDatabaseOnTheSameServerIsRefused() throws IOException {
    startFor("shop_copy", A, B);
    see(A, "a", FIRST, AT_A);
    assertRefused(A, "lists only");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aNewNodeLeavesAnotherServerOnceItIsShownTheRecordAndCanBeMended(boolean hasOwnCluster)
      throws IOException {
    PrimaryRecord seat = hasOwnCluster ? AT_STAGING : null;
    start(STAGING);
    see(STAGING, "staging", AT_STAGING.reign(), seat);
    assertNull(choice.keptRecord(), "it would vouch for what only its own server has said");
    choice.onKeptRecord(OURS);
    assertRefused(STAGING, "--id=" + OURS.id());

    start(STAGING);
    see(STAGING, "staging", AT_STAGING.reign(), seat);
    assertRefused(STAGING, "--id=" + OURS.id());

    start(A, B);
    see(A, "a", FIRST, AT_A);
    assertTrue(choice.allows(A));
  }

  @ParameterizedTest
  @CsvSource({"9", "1"})
  void aNewNodeRefusesTheServerOfAClusterThatHasTheSameNamesForItsOwn(long system)
      throws IOException {
    start(STAGING);
    Reign unrelated = new Reign(system, 1);
    ServerRecord alike = ServerRecord.first("staging", 0, "shop", OURS.hosts());
    see(
        STAGING,
        "staging",
        unrelated,
        new PrimaryRecord(A.toString(), "staging", unrelated).with(alike));
    choice.onKeptRecord(OURS);
    assertFalse(choice.allows(STAGING), "it uses the other cluster's server");
  }

  @Test
  void anotherClustersWordMovesNoNodeThatKeepsItsRecord() throws IOException {
    start(A, B);
    see(A, "a", FIRST, AT_A);
    choice.onKeptRecord(OURS);
    choice.onKeptRecord(THEIRS);
    new Failovers(url).add(AT_STAGING.text());
    see(B, "staging", new Reign(1, 2), AT_STAGING);
    assertTrue(choice.allows(A));
    assertFalse(choice.allows(B));
    assertEquals(AT_A, choice.seat());
  }

  @Test
  void aListedStandbyTakesOverWithNoCommand() throws IOException {
    start(A, B);
    choice.onKeptRecord(OURS);
    see(B, "b", new Reign(1, 2), AT_A);
    assertTrue(choice.allows(B));
  }

  @Test
  void anUnlistedNameIsUsedOnlyWhileItLeadsToTheRunThatHasTheSeat() throws IOException {
    start(STAGING);
    see(STAGING, "a", FIRST, AT_A);
    assertTrue(choice.allows(STAGING));
    assertEquals(List.of(STAGING), choice.unlistedHosts());
    see(STAGING, "restarted", FIRST, AT_A);
    assertFalse(choice.allows(STAGING));
    see(
        STAGING,
        "restarted",
        FIRST,
        new PrimaryRecord(A.toString(), "restarted", FIRST).with(OURS));
    assertTrue(choice.allows(STAGING));
  }

  @Test
  void whileAnUnlistedStandbyIsPromotedNeitherIsUsedUntilAnAdoptionListsIt() throws IOException {
    start(A, STAGING);
    see(A, "a", FIRST, AT_A);
    choice.onKeptRecord(OURS);
    see(STAGING, "c", new Reign(1, 2), AT_A);
    assertFalse(choice.allows(A) || choice.allows(STAGING));

    ServerRecord next = new ServerRecord(OURS.id(), 100, "shop", List.of(STAGING.toString()));
    Reign adopted = new Reign(1, 2, 100);
    see(STAGING, "c", adopted, new PrimaryRecord(STAGING.toString(), "c", adopted).with(next));
    assertTrue(choice.allows(STAGING));
    choice.onKeptRecord(OURS);
    start(A, STAGING);
    see(A, "a", FIRST, AT_A);
    assertRefused(A, "lists only staging");
  }

  @Test
  void aListedServerThatHasLostItsSeatIsStillUsed() throws IOException {
    start(A, B);
    see(A, "a", FIRST, AT_A);
    choice.onKeptRecord(OURS);
    start(A, B);
    see(A, "upgraded", new Reign(7, 1), null);
    assertTrue(choice.allows(A));
    assertEquals(OURS, choice.seat().record());
  }

  @Test
  void aSeatReadsBackAsItWasWrittenWhateverItsDatabaseIsCalled() {
    ServerRecord odd =
        ServerRecord.first("17.5", 7, "a b. Record, 'é%\n", List.of("[::1]:5432", "b:1"));
    PrimaryRecord seat =
        new PrimaryRecord("b:1", "17.5", new Reign(-3, 2, 7), 4, 3, List.of("[::1]:5432"), odd);
    assertEquals(seat, Failovers.parse(seat.text()));
  }
}
