package tidemark.postgres.accord;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.postgres.connect.Machine;
import tidemark.sql.catalog.Origin;
import tidemark.testkit.KnownBug;

/**
 * Three nodes with wrong clocks are paused, cut off from each other and from the board, and started
 * again with no memory, while their server restarts. No cache tells them anything.
 */
class OffsetsTest {

  private static final List<String> NAMES = List.of("a", "b", "c");

  private final Map<String, Node> nodes = new TreeMap<>();

  /** When each offset was last good for a seal. */
  private final TreeMap<Long, Long> sealedNanos = new TreeMap<>();

  private final Map<Node, Long> board = new HashMap<>();
  private final List<Runnable> onTheirWay = new ArrayList<>();
  private Random random = new Random(0);
  private long nowNanos;
  private int run;

  /** The nodes of a second cluster, which meet the others only on the board. */
  private List<String> apart = List.of();

  private boolean isSecondSetUp = true;

  @Test
  void noTokenIsMadeBelowASealOfAnotherCluster() {
    apart = List.of("c");
    playHistories();
  }

  @Test
  void noTokenIsMadeBelowASealThatASiteMayStillTrust() {
    playHistories();
  }

  private void playHistories() {
    for (int seed = 0; seed < 300; seed++) {
      random = new Random(seed);
      sealedNanos.clear();
      board.clear();
      onTheirWay.clear();
      NAMES.forEach(name -> nodes.put(name, new Node(name, Claim.NONE)));
      for (int step = 0; step < 1_500; step++) {
        if (random.nextInt(15) == 0) {
          strike(nodes.get(NAMES.get(random.nextInt(NAMES.size()))));
        }
        step("seed " + seed);
      }
      nodes.values().forEach(Node::heal);
      for (int step = 0; step < 100; step++) {
        step("seed " + seed);
      }
      long agreed = nodes.get("a").offsets.agreed(server());
      assertNotEquals(0, agreed);
      nodes.values().forEach(node -> assertEquals(agreed, node.offsets.agreed(server())));
    }
  }

  @Test
  void aClusterThatHasNeverLoggedInStillAgreesWithTheOther() {
    apart = List.of("c");
    NAMES.forEach(name -> nodes.put(name, new Node(name, Claim.NONE)));
    nodes.values().forEach(node -> node.isLockedOut = !apart.contains(node.name));
    while (nowNanos < 5 * SECONDS) {
      step("two clusters use different offsets");
    }
  }

  @Test
  void aClusterThatIsLockedOutBeforeTheOtherIsSetUpStillAgreesWithIt() {
    for (int seed = 0; seed < 100; seed++) {
      random = new Random(seed);
      sealedNanos.clear();
      board.clear();
      nodes.clear();
      apart = List.of("c");
      isSecondSetUp = false;
      List.of("a", "b").forEach(name -> nodes.put(name, new Node(name, Claim.NONE)));
      stepFor(3 * SECONDS, "alone");
      nodes.values().forEach(node -> node.isLockedOut = true);
      stepFor(3 * SECONDS, "locked out");
      assertNotEquals(0, nodes.get("a").offsets.agreed(server()));
      nodes.put("c", new Node("c", Claim.NONE));
      stepFor(random.nextLong(5 * SECONDS), "started");
      isSecondSetUp = true;
      stepFor(5 * SECONDS, "seed " + seed);
      assertTrue(nodes.get("c").offsets.maySeal());
    }
  }

  @Test
  void aNodeThatTheOtherClusterCannotSeeStopsSealing() {
    apart = List.of("c");
    Node node = new Node("c", Claim.NONE);
    nodes.put("c", node);
    stepFor(3 * SECONDS, "seen");
    assertTrue(node.offsets.maySeal());
    node.isLockedOut = true;
    stepFor(2 * SECONDS, "unseen");
    assertFalse(node.offsets.maySeal());
  }

  private void stepFor(long nanos, String seed) {
    for (long endNanos = nowNanos + nanos; nowNanos < endNanos; ) {
      step(seed);
    }
  }

  @Test
  void aLoneSurvivorWaitsOnlyOnceForANewServer() {
    Node survivor = new Node("a", Claim.NONE);
    nodes.put("a", survivor);
    for (int step = 1; step <= 400; step++) {
      step("alone");
      boolean isAgreed = survivor.offsets.agreed(server()) != 0;
      assertTrue(isAgreed ? nowNanos > 2_100 * MILLIS : nowNanos < 2_300 * MILLIS, "step " + step);
    }
  }

  @Test
  void aMemberThatHasJustStartedCannotAnswerForItsLastProcessesProofs() {
    NAMES.forEach(name -> nodes.put(name, new Node(name, Claim.NONE)));
    nowNanos = 10 * SECONDS;
    nodes.put("c", new Node("c", Claim.NONE));
    nodes.values().forEach(node -> node.isLockedOut = true);
    while (nowNanos < 13 * SECONDS) {
      assertTrue(nowNanos > 12 * SECONDS || nodes.get("a").offsets.agreed(server()) == 0);
      step("restarted");
    }
    assertNotEquals(0, nodes.get("a").offsets.agreed(server()));
  }

  @Test
  void aNodeThatWakesGoesByItsClockThoughASessionIsQuickerThanItsBoard() {
    Node sleeper = new Node("a", Claim.NONE);
    nodes.put("a", sleeper);
    while (nowNanos < 5 * SECONDS) {
      step("before the pause");
    }
    long before = sleeper.offsets.agreed(server());
    assertNotEquals(0, before);
    run += 2;
    nowNanos += 9 * SECONDS;
    sleeper.wallClock = sleeper.wallClock.plusSeconds(9);
    assertTrue(sleeper.offsets.propose(server(), 0) >= before + 2 * Origin.LEAP);
  }

  @KnownBug(failsWith = "a valid token is ahead of the log")
  void aNodeThatHasLostItsDiskOutdoesTheTokensOfQuickRestarts() {
    Node first = new Node("a", Claim.NONE);
    nodes.put("a", first);
    for (; run < 5; run++) {
      board.clear();
      stepFor(2_500 * MILLIS, "restarting");
    }
    long token = first.offsets.used().offset();
    board.clear();
    Node empty = new Node("a", Claim.NONE);
    empty.wallClock = first.wallClock.plusNanos(nowNanos);
    empty.attend();
    assertTrue(empty.offsets.latest().offset() > token, "a valid token is ahead of the log");
  }

  private String server() {
    return "run " + run;
  }

  private void strike(Node node) {
    switch (random.nextInt(8)) {
      case 0 -> node.isPaused = true;
      case 1 -> node.isCutOff = true;
      case 2 -> node.isLockedOut = true;
      case 3 -> {
        board.remove(node);
        nodes.put(
            node.name,
            new Node(node.name, random.nextBoolean() ? Claim.NONE : node.offsets.used()));
      }
      case 4 -> {
        run++;
        board.clear();
      }
      default -> node.heal();
    }
  }

  private void step(String seed) {
    nowNanos += 50 * MILLIS;
    List<Runnable> due = new ArrayList<>();
    onTheirWay.removeIf(message -> random.nextBoolean() && due.add(message));
    due.forEach(Runnable::run);
    for (Node node : nodes.values()) {
      if (!node.isPaused) {
        node.attend();
        nodes.values().forEach(node::ask);
        long offset = node.offsets.agreed(server());
        if (offset != 0) {
          sealedNanos
              .tailMap(offset, false)
              .values()
              .forEach(nanos -> assertTrue(nowNanos - nanos > 2 * SECONDS, seed));
          if (node.offsets.maySeal() || apart.isEmpty()) {
            sealedNanos.put(offset, nowNanos);
          }
        }
      }
    }
  }

  private final class Node {
    final String name;
    final Offsets offsets;
    Instant wallClock;
    long postedNanos;
    boolean isPaused;
    boolean isCutOff;
    boolean isLockedOut;

    Node(String name, Claim used) {
      this.name = name;
      wallClock = Instant.parse("2027-01-01T00:00:00Z").plusSeconds(random.nextInt(9_999));
      Machine clocks =
          (Machine)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Machine.class},
                  (_, method, _) -> method.getName().equals("now") ? wallClock : (Object) nowNanos);
      List<String> others = NAMES.stream().filter(this::talksTo).toList();
      offsets = new Offsets(clocks, () -> others, used, Duration.ZERO);
    }

    boolean talksTo(String other) {
      return !other.equals(name) && apart.contains(other) == apart.contains(name);
    }

    boolean isShared() {
      return apart.contains(name) || (!apart.isEmpty() && isSecondSetUp);
    }

    void heal() {
      isPaused = false;
      isCutOff = false;
      isLockedOut = false;
    }

    void attend() {
      if (isLockedOut) {
        board.remove(this);
        offsets.onBoardLost();
        offsets.propose(server(), 0);
        if (offsets.lacksSighting(server())) {
          offsets.onSighting(server(), nowNanos, isShared());
        }
        return;
      }
      long posted = board.getOrDefault(this, 0L);
      board.remove(this);
      offsets.onReading(
          new Offsets.Reading(
              server(),
              nowNanos,
              0,
              0,
              List.copyOf(board.values()),
              posted,
              postedNanos,
              isShared(),
              isSecondSetUp || !apart.contains(name)));
      board.put(this, offsets.latest().offset());
      postedNanos = posted == offsets.latest().offset() ? postedNanos : nowNanos;
    }

    void ask(Node other) {
      if (talksTo(other.name) && !isCutOff && !other.isCutOff && !other.isPaused) {
        other.offsets.raise(offsets.word().claim());
        Offsets.Word answer = other.offsets.word();
        long askedNanos = nowNanos;
        onTheirWay.add(() -> offsets.onAnswer(other.name, answer, askedNanos));
      }
    }
  }
}
