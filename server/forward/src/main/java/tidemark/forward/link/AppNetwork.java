package tidemark.forward.link;

import tidemark.net.Network;
import tidemark.net.Peer;

/** Gives a tunnel the services of forwarded requests, so that it shares nothing with SQL's. */
public record AppNetwork(Network network) implements Network {
  @Override
  public Peer self() {
    return network.self();
  }

  @Override
  public void listen(Network.Service service, Network.Receiver receiver) {
    network.listen(inPlaceOf(service), receiver);
  }

  @Override
  public void send(Peer to, Network.Service service, Network.Lane lane, byte[] message) {
    network.send(to, inPlaceOf(service), lane, message);
  }

  @Override
  public boolean isQueued(byte[] message) {
    return network.isQueued(message);
  }

  private static Network.Service inPlaceOf(Network.Service service) {
    return service == Network.Service.POSTGRES ? Network.Service.APP : Network.Service.APP_REPLY;
  }
}
