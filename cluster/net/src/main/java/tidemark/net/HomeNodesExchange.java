package tidemark.net;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tidemark.core.Scheduler;

/** Keeps a node's {@link HomeNodes} current, by asking each of them for its own. */
public final class HomeNodesExchange {
  private static final byte[] QUESTION = {};

  /** A node that has left so many questions unanswered may have moved. */
  private static final int PATIENCE_ROUNDS = 3;

  private final Network network;
  private final HomeNodes nodes;
  private final Map<String, Integer> unanswered = new HashMap<>();

  /** Behind a router that translates addresses, those that nodes give for themselves are no use. */
  private boolean reachesOwnAddresses;

  private Runnable onChange = () -> {};

  /** A home node answers from now on. */
  public HomeNodesExchange(Network network, HomeNodes nodes) {
    this.network = network;
    this.nodes = nodes;
    network.listen(Network.Service.MEMBERS, this::onMessage);
  }

  /** One for a cache's second home, which shares the network with this. */
  public HomeNodesExchange beside(HomeNodes others) {
    HomeNodesExchange second = new HomeNodesExchange(network, others);
    network.listen(
        Network.Service.MEMBERS,
        (from, message) -> {
          onMessage(from, message);
          second.onMessage(from, message);
        });
    return second;
  }

  /** Asks once a second from now on, and runs the task after any change that may have come. */
  public void keepAsking(Scheduler scheduler, Runnable task) {
    onChange = task;
    scheduler.repeat(Scheduler.SECONDS, this::ask);
    ask();
  }

  /** Asks one node, which need not be listed, and passes on its answer. */
  public static void askOnce(Network network, Peer node, Consumer<HomeNodes.Answer> then) {
    network.listen(
        Network.Service.MEMBERS, (_, answer) -> then.accept(HomeNodes.Answer.decode(answer)));
    network.send(node, Network.Service.MEMBERS, Network.Lane.REQUEST, QUESTION);
  }

  /** Whether no other listed node has answered of late. */
  public boolean isLost() {
    return others().allMatch(peer -> unanswered.getOrDefault(peer.name(), 0) > PATIENCE_ROUNDS);
  }

  private void ask() {
    for (Peer peer : others().toList()) {
      int rounds = unanswered.merge(peer.name(), 1, Integer::sum);
      if (reachesOwnAddresses && rounds % (PATIENCE_ROUNDS + 1) == 0) {
        nodes.tryOtherAddress(peer.name());
      }
    }
    onChange.run();
    others()
        .forEach(
            peer -> network.send(peer, Network.Service.MEMBERS, Network.Lane.PERIODIC, QUESTION));
  }

  private void onMessage(Peer from, byte[] message) {
    if (message.length > 0) {
      others()
          .filter(peer -> peer.name().equals(from.name()))
          .forEach(peer -> onAnswer(peer, HomeNodes.Answer.decode(message)));
    } else if (nodes.has(network.self().name())) {
      byte[] answer = nodes.answer(from.name()).encode();
      network.send(from, Network.Service.MEMBERS, Network.Lane.REQUEST, answer);
    }
  }

  private void onAnswer(Peer from, HomeNodes.Answer answer) {
    if (unanswered.replace(from.name(), 0) != null) {
      nodes.onAnswer(from.name(), answer);
      reachesOwnAddresses |= nodes.isDirect(from);
      onChange.run();
    }
  }

  private Stream<Peer> others() {
    return nodes.stream().filter(peer -> !peer.name().equals(network.self().name()));
  }
}
