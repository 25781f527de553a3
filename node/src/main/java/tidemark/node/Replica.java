package tidemark.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.api.Backend;
import tidemark.api.Peer;
import tidemark.feed.FeedServer;
import tidemark.frontend.Frontend;
import tidemark.home.HomeLimits;
import tidemark.home.HomeServer;
import tidemark.store.DiskDatabase;
import tidemark.store.StoreSettings;
import tidemark.transport.Credentials;
import tidemark.transport.EventLoopScheduler;

/** A database replica: the store, and the servers through which caches reach it. */
public final class Replica {
  private static final int MAX_SQL_LOOPS = 4;

  private final Path dataDir;
  private final HomeLimits limits;
  private volatile @Nullable DiskDatabase store;

  public Replica(Path dataDir, HomeLimits limits) {
    this.dataDir = dataDir;
    this.limits = limits;
  }

  Role open(Wiring wiring) throws IOException {
    DiskDatabase opened =
        DiskDatabase.open(storeSettings(wiring), wiring.scheduler(), wiring.metrics());
    store = opened;
    return wiring.scheduler().call(() -> new Serving(wiring, opened));
  }

  /** Copies the running database into a new folder, and gives the copy's timestamp. */
  public long backUp(Path dir) throws IOException {
    return Objects.requireNonNull(store).backup(dir);
  }

  private StoreSettings storeSettings(Wiring wiring) {
    NodeSettings node = wiring.settings();
    Credentials credentials = wiring.network().credentials();
    return new StoreSettings(
        dataDir,
        node.self().name(),
        node.replicas().stream().map(Replica::member).toList(),
        node.bind(),
        credentials.isSecure()
            ? new StoreSettings.Tls(credentials.keyManager(), credentials::replicaOf)
            : null,
        node.memoryBytes());
  }

  /** Raft takes the port after the node port. */
  private static StoreSettings.Member member(Peer replica) {
    int port = replica.address().lastIndexOf(':') + 1;
    String host = replica.address().substring(0, port);
    return new StoreSettings.Member(
        replica.name(), host + (Integer.parseInt(replica.address().substring(port)) + 1));
  }

  private final class Serving implements Role {
    private final NodeSettings settings;
    private final EventLoopScheduler scheduler;
    private final DiskDatabase store;
    private final FeedServer feed;
    private final Backend backend;

    Serving(Wiring wiring, DiskDatabase store) {
      this.store = store;
      settings = wiring.settings();
      scheduler = wiring.scheduler();
      feed =
          new FeedServer(wiring.scheduler(), wiring.network(), store.database(), wiring.metrics());
      backend =
          new HomeServer(
                  wiring.scheduler(),
                  wiring.network(),
                  store.database(),
                  wiring.metrics(),
                  limits,
                  feed::hurry)
              .backend(settings.replicas(), wiring.random());
    }

    @Override
    public Backend backend() {
      return backend;
    }

    /**
     * Most of what a commit costs here is its client's socket, which one thread cannot keep up
     * with.
     */
    @Override
    public Frontend.SqlLoops sqlLoops() {
      int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_SQL_LOOPS);
      return new Frontend.SqlLoops(
          scheduler.newLoops("sql", count),
          loop -> new HandedOverBackend(backend, scheduler, scheduler.guarding(loop)));
    }

    @Override
    public boolean isReplica() {
      return true;
    }

    @Override
    public boolean hasDuty() {
      return settings.self().name().equals(store.database().leader());
    }

    @Override
    public Peer leader() {
      String leader = store.database().leader();
      return settings.replicas().stream()
          .filter(peer -> peer.name().equals(leader))
          .findFirst()
          .orElse(settings.self());
    }

    @Override
    public void suffer(NodeFaults faults) {
      feed.heal();
      faults.feedBySite().forEach(feed::setFault);
      boolean isCut = faults.cutNodes().contains(settings.self().name());
      store.setUnreachable(
          settings.replicas().stream()
              .map(Peer::name)
              .filter(name -> !name.equals(settings.self().name()))
              .filter(name -> isCut || faults.cutNodes().contains(name))
              .collect(Collectors.toSet()));
    }

    @Override
    public void close() {
      store.close();
    }
  }
}
