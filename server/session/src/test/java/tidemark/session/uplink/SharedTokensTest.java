package tidemark.session.uplink;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.net.Peer;
import tidemark.testkit.FixedRelay;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/** What the caches of a site learn of each other's writes. The first is the relay. */
class SharedTokensTest {
  private static final Role APP = new Role("app", "shop");
  private static final Role REPORTS = new Role("reports", "shop");

  private final World world = new World(1);
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<SharedTokens> caches = new ArrayList<>();
  private int messages;

  private void start(int count) {
    IntStream.range(0, count).forEach(i -> nodes.add(world.start("eu-" + i, "eu")));
    List<Peer> peers = nodes.stream().map(SimNode::self).toList();
    for (SimNode node : nodes) {
      caches.add(
          new SharedTokens(node, node, new FixedRelay(node.self(), () -> peers, () -> true)));
    }
  }

  private void countMessages() {
    var _ = world.links().cut((_, _) -> ++messages < 0);
  }

  private void write(int cache, Role role, Committed write) {
    caches.get(cache).of(role).share(write, nodes.get(cache).nowNanos());
  }

  private long floorOfReads(int cache, Role role) {
    return caches.get(cache).of(role).forReads(nodes.get(cache).nowNanos());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void everyCacheHearsOfAWriteEvenIfTheRoleIsNewToIt(int writer) {
    start(3);
    write(writer, APP, Committed.ofRows(7));
    assertEquals(7, floorOfReads(writer, APP));

    world.runFor(5 * MILLIS);
    for (int cache = 0; cache < 3; cache++) {
      assertEquals(7, floorOfReads(cache, APP));
      assertEquals(0, floorOfReads(cache, REPORTS));
    }
  }

  @Test
  void aBatchKeepsEachRolesHighestTokenAndAnyChangeOfSchemaOrLogins() {
    start(3);
    write(0, REPORTS, Committed.ofRows(5));
    write(0, APP, new Committed(7, 0, true, true));
    write(0, APP, Committed.ofRows(9));
    write(0, REPORTS, Committed.ofRows(8));

    world.runFor(5 * MILLIS);
    assertEquals(9, floorOfReads(2, APP));
    assertEquals(8, floorOfReads(2, REPORTS));
    assertTrue(caches.get(2).of(APP).forAll(nodes.get(2).nowNanos()) >= 7);
    assertTrue(caches.get(2).loginsAlteredNanos() > Long.MIN_VALUE);
  }

  @Test
  void aPausedCacheKeepsNoOtherFromHearing() {
    start(4);
    nodes.get(2).pause();
    write(1, APP, Committed.ofRows(7));

    world.runFor(5 * MILLIS);
    assertEquals(7, floorOfReads(3, APP));
  }

  @Test
  void anIdleCacheOnlyGreetsItsRelay() {
    start(150);
    countMessages();
    caches.forEach(SharedTokens::keepGreeting);

    world.runFor(SECONDS + 100 * MILLIS);
    assertTrue(messages >= 149 && messages <= 2 * 2 * 149, messages + " messages");
  }

  @Test
  void aLargeSitesNoticesDoNotGrowWithItsWritesTimesItsCaches() {
    start(150);
    countMessages();
    for (int token = 1; token <= 5_000; token++) {
      write(token % 150, APP, Committed.ofRows(token));
      world.runFor(MILLIS / 5);
    }

    world.runFor(20 * MILLIS);
    assertTrue(messages <= 2 * (5_000 + 21_000), messages + " messages");
    IntStream.range(0, 150).forEach(cache -> assertEquals(5_000, floorOfReads(cache, APP)));
  }
}
