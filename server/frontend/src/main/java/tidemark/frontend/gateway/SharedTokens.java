package tidemark.frontend.gateway;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.sql.catalog.Catalog;

/**
 * Each role's {@link SharedToken}. The nodes of a site tell each other of their writes, so that an
 * application behind a load balancer reads its own too. Nothing waits for those messages to arrive,
 * so a read can be quicker than one. They come and go on one thread, and any may ask for a token.
 */
public final class SharedTokens {
  private final Scheduler scheduler;
  private final Network network;
  private final Supplier<List<Peer>> neighbours;
  private final Supplier<@Nullable Catalog> catalog;
  private final Map<Role, SharedToken> tokens = new ConcurrentHashMap<>();
  private volatile @Nullable SharedToken echo;

  /** Any thread may call the suppliers. */
  public SharedTokens(
      Scheduler scheduler,
      Network network,
      Supplier<List<Peer>> neighbours,
      Supplier<@Nullable Catalog> catalog) {
    this.scheduler = scheduler;
    this.network = network;
    this.neighbours = neighbours;
    this.catalog = catalog;
    network.listen(Network.Service.WRITES, this::onMessage);
  }

  SharedToken of(Role role) {
    return tokens.computeIfAbsent(
        role, _ -> new SharedToken((write, onSent) -> tell(role, write, onSent)));
  }

  /** Has a rehearsal's token note the writes of all roles at other nodes, or null for no more. */
  public void echoTo(@Nullable SharedToken token) {
    echo = token;
  }

  /** Forgets the other roles, once their writes no longer matter. */
  void keep(Set<Role> roles) {
    long nowNanos = scheduler.nowNanos();
    tokens
        .entrySet()
        .removeIf(
            token -> !roles.contains(token.getKey()) && token.getValue().forAny(nowNanos) == 0);
  }

  private boolean tell(Role role, Committed write, Runnable onSent) {
    List<Peer> peers = neighbours.get();
    if (peers.isEmpty()) {
      return false;
    }
    ByteWriter out = new ByteWriter().string(role.user()).string(role.database());
    write.writeTo(out);
    byte[] message = out.toBytes();
    scheduler.execute(
        () -> {
          peers.forEach(to -> network.send(to, Network.Service.WRITES, Network.Lane.LIVE, message));
          // The network writes in tasks of its own, which are queued by now.
          scheduler.execute(onSent);
        });
    return true;
  }

  private void onMessage(Peer from, byte[] message) {
    ByteReader in = new ByteReader(message);
    SharedToken token = tokens.get(new Role(in.string(), in.string()));
    List<SharedToken> told = Stream.of(token, echo).filter(Objects::nonNull).toList();
    if (!told.isEmpty() && from.site().equals(network.self().site())) {
      Committed write = Committed.readFrom(in, catalog.get());
      told.forEach(each -> each.note(write, scheduler.nowNanos()));
    }
  }
}
