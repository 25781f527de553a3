package tidemark.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import tidemark.core.Metrics;
import tidemark.net.Peer;
import tidemark.store.intake.RemoteUpstream;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.Addresses;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** A home node's mirror in this process, on real sockets. */
public record MirrorNode(DiskMirror store, EventLoopScheduler thread, EventLoopScheduler side)
    implements AutoCloseable {
  public static MirrorNode start(
      Path folder,
      Peer self,
      List<Peer> members,
      RemoteUpstream upstream,
      Metrics metrics,
      LongSupplier usableBytes)
      throws IOException {
    EventLoopScheduler thread = new EventLoopScheduler(self.name(), Throwable::printStackTrace);
    EventLoopScheduler side = new EventLoopScheduler("election", Throwable::printStackTrace);
    ClusterNetwork network = new ClusterNetwork(thread, self, Credentials.insecure(), Metrics.NONE);
    DiskMirror store =
        DiskMirror.open(
            new DiskMirror.Settings(folder, 256 << 20, upstream),
            new DiskMirror.Links(side, network.on(side), () -> members),
            thread,
            metrics,
            usableBytes);
    network.start(Addresses.lookUp(self.address()), /* acceptFarSites= */ false);
    return new MirrorNode(store, thread, side);
  }

  @Override
  public void close() {
    store.close();
    side.close();
    thread.close();
  }
}
