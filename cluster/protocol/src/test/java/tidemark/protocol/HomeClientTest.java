package tidemark.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

class HomeClientTest {
  private final World world = new World(1);
  private final SimNode cache = world.start("eu-1", "eu");
  private final SimNode leader = world.start("db-1", "home");
  private final SimNode follower = world.start("db-2", "home");
  private final HomeClient client =
      new HomeClient(cache, cache, new Route(), () -> 1, new Random(1));
  private final List<String> errors = new ArrayList<>();

  private void fetchFromFollower() {
    client.fetch(
        follower.self(),
        new FetchRequest(List.of(), 1, 0, false),
        Reply.of(_ -> {}, error -> errors.add(error.state())));
  }

  /** Has a replica keep saying for a while that it is running what it is asked. */
  private void reassureFrom(SimNode replica, long nanos) {
    long untilNanos = replica.nowNanos() + nanos;
    replica.listen(
        Network.Service.HOME,
        (from, request) -> {
          byte[] notice =
              new ByteWriter()
                  .int64(new ByteReader(request).int64())
                  .int8(HomeProtocol.RUNNING)
                  .toBytes();
          replica.repeat(
              HomeProtocol.RUNNING_PERIOD_NANOS,
              () -> {
                if (replica.nowNanos() < untilNanos) {
                  replica.send(from, Network.Service.HOME_REPLY, Network.Lane.REQUEST, notice);
                }
              });
          replica.listen(Network.Service.HOME, (_, _) -> {});
        });
  }

  @Test
  void aFetchFromASilentFollowerIsSoonGivenUp() {
    fetchFromFollower();
    world.runFor(1_500 * MILLIS);
    assertEquals(List.of("72000"), errors);
  }

  @Test
  void oneFromASlowFollowerIsWaitedFor() {
    reassureFrom(follower, 10 * SECONDS);
    fetchFromFollower();
    world.runFor(6 * SECONDS);
    assertEquals(List.of(), errors);
  }

  private final class Route implements HomeRoute {
    @Override
    public List<Peer> replicas() {
      return List.of(leader.self(), follower.self());
    }

    @Override
    public Peer leader() {
      return leader.self();
    }

    @Override
    public long roundTripNanos() {
      return 80 * MILLIS;
    }

    @Override
    public long silenceNanos() {
      return 0;
    }

    @Override
    public boolean hasFreshProof() {
      return true;
    }

    @Override
    public long homeMicros() {
      return 1;
    }

    @Override
    public Branch branch() {
      throw new UnsupportedOperationException();
    }
  }
}
