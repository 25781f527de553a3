package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.gateway.tokens.Timeline;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class LeadersTimelineTest {
  @Test
  void aFollowersGatewayHasTheLeaderSeal() {
    World world = new World(1);
    SimNode leader = world.start("db-1", "home");
    SimNode follower = world.start("db-2", "home");
    Asked atLeader = new Asked(true, new ArrayList<>());
    var _ = new LeadersTimeline(leader, leader, atLeader, leader::self);
    Timeline gateways =
        new LeadersTimeline(follower, follower, new Asked(false, new ArrayList<>()), leader::self);

    gateways.hurryTo("eu", 7);
    gateways.hurryTo("eu", 5);
    world.runFor(MILLIS);
    gateways.hurry("ap");
    world.runFor(MILLIS);

    assertEquals(List.of("eu to 7", "ap"), atLeader.calls);
  }

  private record Asked(boolean leads, List<String> calls) implements Timeline {
    @Override
    public void hurry(String site) {
      calls.add(site);
    }

    @Override
    public void hurryTo(String site, long token) {
      calls.add(site + " to " + token);
    }

    @Override
    public long closedTs() {
      return 0;
    }

    @Override
    public long lagNanos() {
      return 0;
    }

    @Override
    public void expectWrites() {}
  }
}
