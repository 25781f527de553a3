package tidemark.net;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tidemark.core.Scheduler;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;

/** Hands a node's messages to itself over without a socket. */
public final class LoopbackNetwork implements Network {
  private final Scheduler scheduler;
  private final Network network;
  private final Map<Service, Receiver> receivers = new HashMap<>();

  public LoopbackNetwork(Scheduler scheduler, Network network) {
    this.scheduler = scheduler;
    this.network = network;
  }

  @Override
  public Peer self() {
    return network.self();
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    receivers.put(service, receiver);
    network.listen(service, receiver);
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    if (to.name().equals(self().name())) {
      Receiver receiver = Objects.requireNonNull(receivers.get(service));
      scheduler.execute(() -> receiver.onMessage(to, message));
    } else {
      network.send(to, service, lane, message);
    }
  }

  @Override
  public boolean isQueued(byte[] message) {
    return network.isQueued(message);
  }

  @Override
  public void withdraw(byte[] message) {
    network.withdraw(message);
  }

  @Override
  public double carriedBytesPerSecond(String site) {
    return network.carriedBytesPerSecond(site);
  }

  @Override
  public boolean isFull(String site) {
    return network.isFull(site);
  }

  @Override
  public void hurryBulk(String site) {
    network.hurryBulk(site);
  }
}
