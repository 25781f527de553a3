package tidemark.gateway;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.gateway.lending.PoolSettings;
import tidemark.gateway.tokens.Timeline;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.passthrough.tunnel.SiteEnd;
import tidemark.passthrough.tunnel.Stream;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Splitter;
import tidemark.pgclient.connection.GatewayLoop;
import tidemark.postgres.accord.Accord;
import tidemark.postgres.accord.Claim;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.loop.SocketTypes;
import tidemark.transport.tls.Credentials;

/** A gateway with no mirror, and a site's end of the tunnel to it. */
final class LoneGateway implements AutoCloseable {
  private static final Peer SELF = new Peer("db-1", "home", "127.0.0.1:1");

  private final EventLoopScheduler loop = new EventLoopScheduler("pool");
  private final EventLoopGroup sockets = loop.newLoops("pool-sockets", 1);
  private final Random random = new Random(1);
  private final String database;
  private final Accord accord;
  private final GatewayService service;
  private final SiteEnd site;

  LoneGateway(PostgresUrl url) {
    database = url.database();
    accord = new Accord(url, List::of, Claim.NONE, Duration.ofMinutes(1));
    Network network = new Loopback();
    service =
        loop.call(
            () ->
                new GatewayService(
                    new GatewayLoop(loop, sockets),
                    network,
                    url,
                    new NoMirror(),
                    accord,
                    () -> false,
                    PoolSettings.ofSize(4),
                    Credentials.insecure(),
                    Metrics.NONE));
    CompletableFuture<Boolean> reachable = new CompletableFuture<>();
    site =
        loop.call(
            () ->
                new SiteEnd(
                    loop,
                    network,
                    List.of(SELF),
                    () -> SELF,
                    random,
                    () -> reachable.complete(true)));
    loop.execute(() -> site.setWanted(true));
    reachable.join();
  }

  Session open(String user, String password) {
    return new Session(new PostgresLogin(user, database, password, Map.of()));
  }

  @Override
  public void close() {
    loop.execute(service.pool.retirement::closeAll);
    loop.close();
    SocketTypes.stop(sockets);
    service.pool.watches.close();
    service.roles.close();
    service.probe.close();
    accord.close();
  }

  /** Speaks for a site. */
  final class Session implements Stream.Listener, AutoCloseable {
    private final Splitter input = new Splitter("", 1 << 20);
    private final BlockingQueue<FramedMessage> replies = new LinkedBlockingQueue<>();
    private final Stream stream = loop.call(() -> Objects.requireNonNull(site.open(this)));

    private Session(PostgresLogin login) {
      send(
          List.of(
              new Note.Open(
                      login,
                      new byte[0],
                      loop.call(random::nextLong),
                      Hidden.NOTHING,
                      Map.of(),
                      Map.of(),
                      "",
                      Note.Need.WRITE,
                      Note.Readers.SOME,
                      0,
                      0,
                      0)
                  .message()));
    }

    private void send(List<FramedMessage> messages) {
      ByteWriter bytes = new ByteWriter();
      messages.forEach(message -> bytes.raw(message.bytes()));
      loop.execute(() -> stream.write(bytes.toBytes()));
    }

    /** Gives the replies to a group, with their notes. */
    List<FramedMessage> exchange(List<FramedMessage> group) throws InterruptedException {
      send(group);
      List<FramedMessage> answer = new ArrayList<>();
      do {
        answer.add(replies.take());
      } while (answer.getLast().type() != 'Z');
      return answer;
    }

    @Override
    public void onBytes(byte[] bytes) {
      input.add(bytes);
      for (FramedMessage reply; (reply = input.next()) != null; ) {
        replies.add(reply);
      }
    }

    @Override
    public void onConsumed(long totalBytes) {}

    @Override
    public void onEnd() {}

    @Override
    public void close() {
      loop.execute(stream::close);
    }
  }

  private final class Loopback implements Network {
    private final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);

    @Override
    public Peer self() {
      return SELF;
    }

    @Override
    public void listen(Service served, Receiver receiver) {
      receivers.put(served, receiver);
    }

    @Override
    public void send(Peer to, Service served, Lane lane, byte[] message) {
      loop.execute(() -> Objects.requireNonNull(receivers.get(served)).onMessage(to, message));
    }
  }

  private static final class NoMirror implements Timeline {
    @Override
    public long closedTs() {
      return 0;
    }

    @Override
    public boolean leads() {
      return true;
    }

    @Override
    public long lagNanos() {
      return 0;
    }

    @Override
    public void hurry(String waiting) {}

    @Override
    public void expectWrites() {}

    @Override
    public void hurryTo(String waiting, long token) {}
  }
}
