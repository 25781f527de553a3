package tidemark.net;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ServerRecord;

/**
 * The {@link ServerRecord} that a node shows to every gateway, and the home nodes that answer with
 * another cluster's. Thread-safe.
 */
public final class KnownServers {
  private final Supplier<@Nullable ServerRecord> kept;
  private final Consumer<ServerRecord> onShown;
  private final Set<String> strangers = ConcurrentHashMap.newKeySet();

  private KnownServers(Supplier<@Nullable ServerRecord> kept, Consumer<ServerRecord> onShown) {
    this.kept = kept;
    this.onShown = onShown;
  }

  /** A cache keeps the first record that it is shown, and then its later generations. */
  public static KnownServers ofCache(@Nullable ServerRecord earlier) {
    AtomicReference<@Nullable ServerRecord> kept = new AtomicReference<>(earlier);
    return new KnownServers(
        kept::get, shown -> kept.updateAndGet(own -> shown.replaces(own) ? shown : own));
  }

  /** A home node must not vouch for what only its own gateway has shown it. */
  public static KnownServers ofHomeNode(Supplier<@Nullable ServerRecord> kept) {
    return new KnownServers(kept, _ -> {});
  }

  public @Nullable ServerRecord record() {
    return kept.get();
  }

  /** Takes what a home node shows, and gives whether that node may be used. */
  public boolean admits(Peer node, @Nullable ServerRecord shown) {
    if (shown != null) {
      onShown.accept(shown);
    }
    boolean isStranger = shown != null && shown.isOfAnotherClusterThan(record());
    var _ = isStranger ? strangers.add(node.name()) : strangers.remove(node.name());
    return !isStranger;
  }

  /** Whether a message to or from a peer must be dropped. Pings go on, to see if it is mended. */
  public boolean bars(Peer peer, Network.Service service) {
    return strangers.contains(peer.name())
        && service != Network.Service.POSTGRES
        && service != Network.Service.POSTGRES_REPLY
        && service != Network.Service.MEMBERS;
  }

  public List<String> strangers() {
    return strangers.stream().sorted().toList();
  }
}
