package tidemark.cli;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.net.Peer;
import tidemark.node.NodeSettings;
import tidemark.node.Ways;

/** A cache's settings for the loss of its link, or of the home region. */
final class WayOptions {
  private static final int MAX_TRANSITS = 4;

  /**
   * Keeps a site in service when its own link to home is cut. It is off because it needs a port
   * open between sites. Turn it on wherever two sites have independent links. See
   * journal/through-another-site.md.
   */
  @Option(
      names = "--transit",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "Up to four caches of other sites, with their --transit-port, through which to reach home while this site's own link is lost.")
  private List<String> transits = List.of();

  @Option(
      names = "--transit-port",
      paramLabel = "PORT",
      description = "Carry other sites' packets to home from this UDP port. Default: carry none.")
  private @Nullable Integer transitPort;

  @Option(
      names = "--second-home",
      paramLabel = "NAME=HOST:PORT",
      split = ",",
      description =
          "Home nodes beside a standby in another region, to which the cache moves once that is promoted.")
  private List<String> secondHome = List.of();

  /** Throws if one of them is bad. */
  Ways ways(NodeSettings node, String homeSite, @Nullable Path dataDir) {
    List<Peer> carriers = NodeAddresses.parse("--transit", transits, homeSite);
    if (carriers.size() > MAX_TRANSITS) {
      throw new UserError("--transit takes at most %d addresses", MAX_TRANSITS);
    }
    List<Peer> second = NodeAddresses.parse("--second-home", secondHome, homeSite);
    for (Peer peer : second) {
      for (Peer first : node.replicas()) {
        if (Peer.isUnnamed(peer.name()) || Peer.isUnnamed(first.name())) {
          throw new UserError("with --second-home, both it and --db take NAME=HOST:PORT");
        }
        if (first.name().equals(peer.name()) || first.address().equals(peer.address())) {
          throw new UserError(
              "%s of --second-home has a name or an address that is in --db", peer.name());
        }
      }
    }
    return new Ways(
        carriers.stream().map(Peer::address).toList(),
        transitPort == null ? 0 : NodeAddresses.checkPort(transitPort),
        second,
        dataDir);
  }
}
