package tidemark.simulator.routed;

import tidemark.net.HomeChoice;
import tidemark.net.Network;
import tidemark.net.Peer;

/** A cache's network, which passes only what its choice of a home allows, as the real one does. */
record ChosenNetwork(Network whole, HomeChoice choice) implements Network {
  @Override
  public Peer self() {
    return whole.self();
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    whole.listen(
        service,
        new Receiver() {
          @Override
          public void onMessage(Peer from, byte[] message) {
            if (!choice.bars(from, service)) {
              receiver.onMessage(from, message);
            }
          }

          @Override
          public void onUnreachable(Peer peer) {
            receiver.onUnreachable(peer);
          }
        });
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    if (!choice.bars(to, service)) {
      whole.send(to, service, lane, message);
    }
  }
}
