package tidemark.node;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.feed.FeedServer;
import tidemark.net.Network;
import tidemark.net.Peer;

/** Has a site sent the log at once, which may come from the leader whichever gateway asks. */
final class FeedHurrier {

  private final Scheduler scheduler;
  private final Network network;
  private final FeedServer feed;
  private final Supplier<Peer> leader;
  private final Set<String> untold = new HashSet<>();

  FeedHurrier(Scheduler scheduler, Network network, FeedServer feed, Supplier<Peer> leader) {
    this.scheduler = scheduler;
    this.network = network;
    this.feed = feed;
    this.leader = leader;
    network.listen(
        Network.Service.HURRY, (_, message) -> feed.hurry(new ByteReader(message).string()));
  }

  void hurry(String site) {
    feed.hurry(site);
    if (untold.add(site)) {
      scheduler.execute(() -> tellLeader(site));
    }
  }

  private void tellLeader(String site) {
    untold.remove(site);
    Peer to = leader.get();
    if (!to.name().equals(network.self().name())) {
      network.send(
          to, Network.Service.HURRY, Network.Lane.LIVE, new ByteWriter().string(site).toBytes());
    }
  }
}
