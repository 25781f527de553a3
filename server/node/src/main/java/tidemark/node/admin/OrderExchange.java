package tidemark.node.admin;

import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Keeps a node's {@link Orders} the same as the home nodes'. It sends them a digest every second,
 * and two nodes that differ swap their copies. So a home node that has lost its disk learns them
 * from any other node.
 */
public final class OrderExchange {
  /** Where a home node keeps them. */
  public interface Store {
    Store NONE = new Store() {};

    /** It may have learned of some by itself. */
    default Orders orders() {
      return Orders.NONE;
    }

    default void save(Orders orders) {}
  }

  private final Network network;
  private final Supplier<List<Peer>> homeNodes;
  private final Store store;
  private Orders orders;
  private UUID digest;

  /** Call it on the scheduler's thread. */
  public OrderExchange(
      Scheduler scheduler, Network network, Supplier<List<Peer>> homeNodes, Store store) {
    this.network = network;
    this.homeNodes = homeNodes;
    this.store = store;
    orders = store.orders();
    digest = digestOf(orders);
    network.listen(Network.Service.TAKEN_OUT, this::onMessage);
    scheduler.repeat(Scheduler.SECONDS, this::compare);
  }

  private void compare() {
    adopt(orders.merge(store.orders()));
    toHomeNodes(this::sendDigest);
  }

  Orders orders() {
    return orders;
  }

  void give(Orders.Subject subject, boolean isOut, long nowMillis) {
    adopt(orders.and(subject, isOut, nowMillis));
    toHomeNodes(this::sendOrders);
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    boolean isWhole = in.bool();
    UUID theirs = in.uuid();
    if (isWhole) {
      adopt(orders.merge(Orders.fromJson(in.bytes())));
    }
    if (!theirs.equals(digest)) {
      sendOrders(from);
    }
  }

  private void adopt(Orders merged) {
    if (!merged.equals(orders)) {
      orders = merged;
      digest = digestOf(merged);
      store.save(merged);
    }
  }

  private static UUID digestOf(Orders orders) {
    return UUID.nameUUIDFromBytes(AdminJson.write(orders));
  }

  private void toHomeNodes(Consumer<Peer> send) {
    homeNodes.get().stream()
        .filter(peer -> !peer.name().equals(network.self().name()))
        .forEach(send);
  }

  private void sendDigest(Peer to) {
    network.send(
        to,
        Network.Service.TAKEN_OUT,
        Network.Lane.PERIODIC,
        new ByteWriter().bool(false).uuid(digest).toBytes());
  }

  private void sendOrders(Peer to) {
    ByteWriter out = new ByteWriter().bool(true).uuid(digest).bytes(AdminJson.write(orders));
    network.send(to, Network.Service.TAKEN_OUT, Network.Lane.AWAITED, out.toBytes());
  }
}
