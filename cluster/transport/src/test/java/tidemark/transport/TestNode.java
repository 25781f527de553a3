package tidemark.transport;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;
import tidemark.testkit.FreePorts;
import tidemark.transport.emulator.EmulatedLink;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** A node on loopback that records what its network tells it. */
public final class TestNode implements AutoCloseable {
  private static final long PATIENCE_SECONDS = 30;

  public record Received(Peer from, byte[] message) {}

  public final Peer peer;
  final InetSocketAddress address;
  final EventLoopScheduler scheduler;
  final ClusterNetwork network;
  public final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
  public final BlockingQueue<Peer> unreachable = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> bugs = new LinkedBlockingQueue<>();
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();

  /** Nodes whose name starts with "db" take connections from other sites. */
  TestNode(String name, String site, InetSocketAddress address, Credentials credentials)
      throws IOException {
    this.address = address;
    // One that listens everywhere is known by an address that is not the first.
    String host = address.getAddress().isAnyLocalAddress() ? "127.0.0.2:" : "127.0.0.1:";
    peer = new Peer(name, site, host + address.getPort());
    scheduler = new EventLoopScheduler(name, bugs::add);
    network = new ClusterNetwork(scheduler, peer, credentials, new Counters());
    network.listen(
        Service.HOME,
        new Network.Receiver() {
          @Override
          public void onMessage(Peer from, byte[] message) {
            received.add(new Received(from, message));
          }

          @Override
          public void onUnreachable(Peer other) {
            unreachable.add(other);
          }
        });
    network.start(address, name.startsWith("db"));
  }

  public static InetSocketAddress freeAddress() throws IOException {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), FreePorts.one());
  }

  public static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(PATIENCE_SECONDS, TimeUnit.SECONDS);
    assertNotNull(item, "nothing came");
    return item;
  }

  public static void await(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE_SECONDS * Scheduler.SECONDS;
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadlineNanos, "it never happened");
      Thread.sleep(10);
    }
  }

  /** This node as it is reached over an emulated link. */
  Peer behind(EmulatedLink link) throws IOException {
    InetSocketAddress entrance = freeAddress();
    link.forward(entrance, address);
    return new Peer(peer.name(), peer.site(), "127.0.0.1:" + entrance.getPort());
  }

  void run(Runnable task) {
    scheduler.call(
        () -> {
          task.run();
          return true;
        });
  }

  void listen(Service service, Network.Receiver receiver) {
    run(() -> network.listen(service, receiver));
  }

  public void send(Peer to, Lane lane, byte[] message) {
    run(() -> network.send(to, Service.HOME, lane, message));
  }

  public Received receive() throws InterruptedException {
    return next(received);
  }

  /** The name and the labels' names and values, joined by spaces. */
  long counter(String key) {
    return counters.getOrDefault(key, new LongAdder()).sum();
  }

  @Override
  public void close() {
    network.close();
    scheduler.close();
  }

  private final class Counters implements Metrics {
    @Override
    public LongAdder counter(String name, String help, String... labels) {
      return counters.computeIfAbsent(name + " " + String.join(" ", labels), _ -> new LongAdder());
    }

    @Override
    public void gauge(String name, String help, DoubleSupplier value, String... labels) {}
  }
}
