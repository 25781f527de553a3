package tidemark.node.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Scheduler;
import tidemark.net.Peer;
import tidemark.node.status.NodeState.State;
import tidemark.testkit.World;

/** A node stays missing until it is forgotten, and forgotten until it reports. */
class RosterTest {
  private static final long SECOND = Scheduler.SECONDS;
  private static final List<Peer> REPLICAS =
      Stream.of("db-1", "db-2", "db-3").map(TestNode::peer).toList();

  private final World world = new World(1);
  private final Map<String, TestNode> nodes = new HashMap<>();
  private Peer leader = REPLICAS.getFirst();

  @BeforeEach
  void loseASite() {
    List.of("db-1", "db-2", "db-3", "eu-1", "ap-1").forEach(this::startEmpty);
    world.runFor(3 * SECOND);
    node("ap-1").sim.kill();
    world.runFor(5 * SECOND);
  }

  @Test
  void cachesThatWentAtDifferentTimesAreNotGivenOneAge() {
    startEmpty("ap-2");
    world.runFor(3_600 * SECOND);
    node("ap-2").sim.kill();
    world.runFor(2 * 3_600 * SECOND + 10 * SECOND);

    assertEquals(
        List.of("Site ap is missing: ap-1 and ap-2 have not reported for 2 h to 3 h."),
        node("eu-1").problems());
  }

  @Test
  void aCacheIsStillMissingAfterHoursAndARestartOfEveryReplica() {
    world.runFor(3 * 3_600 * SECOND);
    List.of("db-1", "db-2", "db-3").forEach(this::restart);
    world.runFor(10 * SECOND);

    assertEquals(
        List.of("Site ap is missing: ap-1 has not reported for 3 h."), node("eu-1").problems());
    assertEquals(1, node("db-1").value("tidemark_nodes_missing", "site", "ap"));
    assertEquals(0, node("db-1").value("tidemark_nodes_missing", "site", "eu"));
    assertEquals(0, node("db-2").value("tidemark_nodes_missing", "site", "ap"));
  }

  @Test
  void aNewLeaderKnowsOfItEvenWithANewDisk() {
    node("db-1").sim.kill();
    node("db-2").sim.kill();
    startEmpty("db-2");
    lead("db-2");

    assertEquals(List.of("db-1", "ap-1"), missing());
  }

  @Test
  void aReplicaThatHasNeverReportedIsMissing() {
    List.of("db-1", "db-2", "db-3").forEach(name -> node(name).sim.kill());
    world.runFor(SECOND);
    List.of("db-1", "db-2").forEach(this::startEmpty);
    world.runFor(10 * SECOND);

    assertEquals(
        List.of("A home node is missing: db-3 has not reported."), node("eu-1").problems());
  }

  @Test
  void aReplicaThatMissedTheForgettingCannotBringItBackWhateverItsClock() {
    node("db-3").sim.kill();
    node("db-1").sim.stepWallClock(-86_400_000_000L);
    assertEquals(Forgetting.DONE, node("eu-1").forget("ap-1"));
    assertEquals(Forgetting.DONE, node("db-2").forget("ap-1"));
    restart("db-3");
    lead("db-3");

    assertEquals(List.of(), missing());
  }

  @Test
  void aForgottenNodeThatReturnsCanGoMissingAgain() {
    assertEquals(Forgetting.DONE, node("db-1").forget("ap-1"));
    startEmpty("ap-1");
    world.runFor(3 * SECOND);
    node("ap-1").sim.kill();
    lead("db-2");

    assertEquals(List.of("ap-1"), missing());
  }

  @Test
  void onlyAMissingCacheCanBeForgottenAndOnlyByALeader() {
    node("db-3").sim.kill();
    world.runFor(5 * SECOND);
    assertEquals(Forgetting.STILL_REPORTS, node("eu-1").forget("eu-1"));
    assertEquals(Forgetting.IS_A_REPLICA, node("eu-1").forget("db-3"));
    assertEquals(Forgetting.UNKNOWN, node("eu-1").forget("mars-1"));
    world.links().cutSite("eu");
    assertEquals(Forgetting.NO_LEADER, node("eu-1").forget("ap-1"));
  }

  @Test
  void withNoLeaderACacheStillListsEverySite() {
    node("db-1").sim.kill();
    world.runFor(5 * SECOND);

    assertEquals(
        List.of("db-1", "db-2", "db-3", "ap-1", "eu-1"),
        node("eu-1").overview().nodes().stream().map(NodeState::name).toList());
  }

  @Test
  void aNewLeaderCallsNoNodeMissingThatHasHadNoTimeToReport() {
    leader = TestNode.peer("db-2");
    assertEquals(List.of(), missingAt("db-2"));
    assertTrue(node("db-2").problems().getFirst().startsWith("The leader is new"));
    for (int tenth = 0; tenth < 100; tenth++) {
      world.runFor(SECOND / 10);
      assertTrue(List.of("ap-1").containsAll(missingAt("db-2")));
    }
    assertEquals(List.of("ap-1"), missingAt("db-2"));
    assertEquals(1, node("db-2").problems().size());
    assertEquals(
        List.of("db-2 took the lead at home."),
        node("eu-1").overview().events().stream().map(Event::text).toList());
  }

  /** Caches learn who leads from proofs, of which there are none while PostgreSQL is down. */
  @Test
  void aCacheThatGetsNoProofsFindsTheNewLeader() {
    node("eu-1").isReady = false;
    node("eu-1").supposedLeader = leader;
    node("db-1").sim.kill();
    lead("db-2");
    assertEquals(List.of("db-1", "ap-1"), missing());

    node("db-2").sim.kill();
    lead("db-3");
    assertEquals(List.of("db-1", "db-2", "ap-1"), missing());
    assertEquals(Forgetting.DONE, node("eu-1").forget("ap-1"));
  }

  /** The one that is left may go on taking a dead one for its leader. */
  @ParameterizedTest
  @ValueSource(strings = {"db-1", "db-3"})
  void theHomeNodesAreNamedForWantOfWhichNoneLeads(String supposedLeader) {
    node("db-1").sim.kill();
    node("db-2").sim.kill();
    node("db-3").supposedLeader = TestNode.peer(supposedLeader);
    world.runFor(10 * SECOND);

    for (String viewer : List.of("eu-1", "db-3")) {
      assertEquals(List.of("db-1", "db-2"), missingAt(viewer));
      assertEquals(
          "No home node leads, and db-1 and db-2 are missing.", node(viewer).problems().getFirst());
    }
  }

  @Test
  void aFullRosterDropsOnlyWhatIsForgotten() {
    Roster roster = new Roster();
    for (int i = 0; i < Roster.MAX_NODES; i++) {
      roster.onReport("n" + i, "eu", false, 1);
    }
    roster.onReport("late", "eu", false, 2);
    assertNull(roster.find("late"));
    roster.forget(Objects.requireNonNull(roster.find("n7")), 3);
    roster.onReport("late", "eu", false, 4);
    assertNotNull(roster.find("late"));
    assertNull(roster.find("n7"));
  }

  @Test
  void theFileKeepsItsEntriesAndMayBeAbsentOrDamaged(@TempDir Path dir) throws IOException {
    RosterFile file = new RosterFile(dir, Runnable::run);
    assertEquals(List.of(), file.found());
    List<Roster.Entry> entries = node("db-1").disk.found();
    assertEquals(5, entries.size());
    file.save(entries);
    assertEquals(entries, new RosterFile(dir, Runnable::run).found());

    for (String damaged : List.of("{\"name\": \"eu", "{}", "null", "\n")) {
      Files.writeString(dir.resolve("ROSTER"), damaged);
      assertEquals(List.of(), new RosterFile(dir, Runnable::run).found(), damaged);
    }
  }

  private List<String> missing() {
    return missingAt("eu-1");
  }

  private List<String> missingAt(String viewer) {
    return node(viewer).overview().nodes().stream()
        .filter(node -> node.state() == State.MISSING)
        .map(NodeState::name)
        .toList();
  }

  private void lead(String name) {
    leader = TestNode.peer(name);
    world.runFor(10 * SECOND);
  }

  private void startEmpty(String name) {
    start(name, new TestNode.Disk());
  }

  private void restart(String name) {
    node(name).sim.kill();
    start(name, node(name).disk);
  }

  private void start(String name, TestNode.Disk disk) {
    nodes.put(name, new TestNode(world, TestNode.peer(name), REPLICAS, () -> leader, disk));
  }

  private TestNode node(String name) {
    return Objects.requireNonNull(nodes.get(name));
  }
}
