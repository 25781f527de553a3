package tidemark.forward;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.forward.floor.SiteFloors;
import tidemark.forward.home.AppGateway;
import tidemark.forward.home.AppSockets;
import tidemark.forward.site.ForwardPort;
import tidemark.net.FadingToken;
import tidemark.net.Peer;
import tidemark.testkit.FixedRelay;
import tidemark.testkit.Links;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Two gateways and a site of three caches, of which the first is the relay. A token is the count of
 * the database's commits.
 */
final class ForwardWorld {
  static final long ROUND_TRIP_NANOS = 100 * MILLIS;

  final World world;
  final List<Cache> caches = new ArrayList<>();
  final List<Gateway> gateways = new ArrayList<>();

  /** The application's connections, in the order that they were opened. */
  final List<Wire> calls = new ArrayList<>();

  Consumer<Wire> application = _ -> {};
  boolean isApplicationUp = true;
  boolean givesTokens = true;
  boolean hasOneRelay = true;
  long commits = 1;

  ForwardWorld(long seed) {
    world = new World(seed);
    world.links().setRoundTrip("eu", ROUND_TRIP_NANOS);
    List.of("db-1", "db-2").forEach(name -> gateways.add(new Gateway(name)));
    List.of("eu-1", "eu-2", "eu-3").forEach(name -> caches.add(new Cache(name)));
    run(SECONDS);
  }

  void run(long nanos) {
    world.runFor(nanos);
  }

  /** Sends this to the first cache, and lets it reach the application. */
  Wire request(String text) {
    Wire client = caches.getFirst().connect().send(text);
    run(ROUND_TRIP_NANOS);
    return client;
  }

  /** Sends this on the application's last connection, and lets it reach the client. */
  void respond(String text) {
    calls.getLast().send(text);
    run(2 * ROUND_TRIP_NANOS);
  }

  final class Gateway implements AppSockets {
    final SimNode node;
    final AppGateway gateway;

    Gateway(String name) {
      node = world.start(name, Links.HOME);
      gateway = new AppGateway(node, node, this, this::takeToken, world.newRandom(), Metrics.NONE);
    }

    private void takeToken(String site, LongConsumer then) {
      long token = commits;
      if (givesTokens) {
        node.schedule(MILLIS, () -> then.accept(token));
      }
      caches.stream()
          .filter(cache -> cache.node.self().site().equals(site))
          .forEach(cache -> cache.sendLog(token));
    }

    @Override
    public void connect(Consumer<@Nullable Channel> then) {
      if (!isApplicationUp) {
        then.accept(null);
        return;
      }
      Wire call = new Wire(node);
      calls.add(call);
      application.accept(call);
      node.execute(() -> then.accept(call.channel));
    }

    @Override
    public String authority() {
      return "app:80";
    }
  }

  final class Cache {
    final SimNode node;
    final ForwardPort port;
    FadingToken floor = FadingToken.NONE;
    long lagNanos = 4 * MILLIS;
    final long joinedTs = commits;
    long logTs = commits;

    Cache(String name) {
      node = world.start(name, "eu");
      SiteFloors floors =
          new SiteFloors(
              node,
              node,
              new FixedRelay(node.self(), this::peers, () -> hasOneRelay),
              token -> token <= logTs,
              token -> floor = floor.raised(token, node.nowNanos()),
              world.newRandom(),
              Metrics.NONE);
      List<Peer> home = gateways.stream().map(each -> each.node.self()).toList();
      port = new ForwardPort(node, node, home, floors::raise, world.newRandom(), Metrics.NONE);
    }

    private List<Peer> peers() {
      return caches.stream().map(cache -> cache.node.self()).toList();
    }

    private void sendLog(long token) {
      node.schedule(ROUND_TRIP_NANOS / 2 + lagNanos, () -> logTs = Math.max(logTs, token));
    }

    Wire connect() {
      Wire client = new Wire(node);
      node.execute(() -> port.accept(client.channel));
      return client;
    }

    /** Gives the floor that a read finds which is sent now. */
    void read(LongConsumer then) {
      node.execute(() -> then.accept(floor.usefulTs(node.nowNanos())));
    }
  }
}
