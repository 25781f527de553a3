package tidemark.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.cache.fetch.CacheSettings;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.feed.SiteFeed;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.protocol.HomeProtocol;
import tidemark.testkit.Links;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class UnreadinessTest {
  private final World world = new World(1);
  private final SimNode follower = world.start("db-1", "home");
  private final CacheNode cache = startCache();

  private CacheNode startCache() {
    SimNode node = world.start("ap-1", "ap");
    SiteFeed feed =
        new SiteFeed(node, node, List.of(follower.self()), world.newRandom(), Metrics.NONE);
    CacheSettings settings = new CacheSettings(1 << 24, Set.of(), Set.of(), true);
    return new CacheNode(node, node, node, feed, world.newRandom(), Metrics.NONE, settings, null);
  }

  @Test
  void namesALeaderThatItWasNotToldOf() {
    follower.listen(
        Network.Service.HOME,
        (from, request) -> {
          ByteWriter reply = new ByteWriter().int64(new ByteReader(request).int64());
          reply.int8(HomeProtocol.ELSEWHERE).string("db-2").string("");
          follower.send(from, Network.Service.HOME_REPLY, Network.Lane.REQUEST, reply.toBytes());
        });
    world.runFor(15 * Scheduler.SECONDS);
    assertFalse(cache.isReady());
    assertEquals("The home node db-2 leads, but --db does not list it", cache.obstacle());
  }

  @Test
  void saysSoWhenNobodyAnswers() {
    follower.powerOff();
    world.runFor(15 * Scheduler.SECONDS);
    assertTrue(cache.obstacle().startsWith("No home node in --db answers"), cache.obstacle());
  }

  @Test
  void aCacheThatReachesOnlyItsRelayIsNotReady() {
    Scene scene = Scene.resultsOnly(2);
    scene.pass(30_000);
    int cut = scene.isRelay(0) ? 1 : 0;
    assertTrue(scene.cache(cut).isReady());
    Peer member = scene.process(cut).self();
    scene.world.links().cut((from, to) -> from.equals(member) && to.site().equals(Links.HOME));
    scene.pass(30_000);
    assertTrue(scene.cache(1 - cut).isReady());
    assertFalse(scene.cache(cut).isReady());
    assertTrue(scene.cache(cut).obstacle().contains("can be reached"), scene.cache(cut).obstacle());
    scene.world.links().heal();
    scene.pass(3_000);
    assertTrue(scene.cache(cut).isReady());
  }
}
