package tidemark.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.net.HomeChoice;
import tidemark.net.HomeNodes;
import tidemark.net.HomeNodesExchange;
import tidemark.net.HomeStanding;
import tidemark.net.KnownServers;
import tidemark.net.Peer;
import tidemark.net.Precedence;
import tidemark.node.status.Notice;
import tidemark.postgres.connect.PrimaryChoice;
import tidemark.transport.ClusterNetwork;
import tidemark.transport.loop.EventLoopScheduler;
import tidemark.transport.tls.Credentials;

/** Which home nodes a node knows, and its connections to them. */
final class HomeLinks {
  private static final Logger LOG = LoggerFactory.getLogger(HomeLinks.class);

  /** Those that its {@code db} setting leads to. */
  final HomeNodes first;

  private final Ways ways;
  private final HomeSearch search;

  /** Empty unless it is a cache with a second home. */
  private final HomeNodes second;

  private final @Nullable HomeChoice choice;

  private KnownServers servers;
  private volatile @Nullable PrimaryChoice primaryChoice;

  // On the node's thread.
  private @Nullable HomeStanding standing;
  private List<Peer> connected = List.of();

  /** If no home node is given by name, it blocks until one has answered. */
  HomeLinks(NodeSettings given, Ways ways, Credentials credentials) {
    this.ways = ways;
    first = listOf(given, given.replicas());
    second = listOf(given, ways.secondHome());
    credentials.followHomeNodes(name -> first.trusts(name) || second.trusts(name));
    search = new HomeSearch(given, ways.transits(), credentials);
    if (first.isEmpty()) {
      search.await(first);
    }
    HomeFiles files = ways.dataDir() == null ? null : new HomeFiles(ways.dataDir());
    servers = files == null ? KnownServers.ofCache(null) : files.keepServers();
    choice = second.isEmpty() ? null : new HomeChoice(first, second, servers);
    if (choice != null && files != null) {
      files.keep(choice);
    }
  }

  KnownServers servers() {
    return servers;
  }

  private static HomeNodes listOf(NodeSettings node, List<Peer> given) {
    return new HomeNodes(
        node.self(),
        given,
        node.secrets() == null ? HomeNodes.Admission.ANYONE : HomeNodes.Admission.LISTED,
        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  /** The list follows every change. */
  List<Peer> inUse() {
    return choice == null ? first : choice;
  }

  /** Call it before anything is sent. */
  void prepare(ClusterNetwork network) {

    network.useTransits(ways.transits());
    if (choice == null) {
      // With two homes, a lone node of one would take this list for a sign that it has strayed.
      network.listing().set(first.stream().map(Peer::name).toList());
    }
    KnownServers ofCache = servers;
    network.setAside(
        (peer, service) ->
            ofCache.bars(peer, service) || (choice != null && choice.bars(peer, service)));
  }

  /**
   * Has a home node go by its own record, and tell the caches that have two homes which primary it
   * reaches. Unlike a cache it goes on hearing strangers, since the election needs their word.
   */
  void standFor(Wiring wiring, PrimaryChoice own) {
    primaryChoice = own;
    servers = KnownServers.ofHomeNode(own::keptRecord);
    wiring
        .scheduler()
        .execute(
            () ->
                standing =
                    new HomeStanding(
                        wiring.scheduler(), wiring.network(), own::standing, own::onKeptRecord));
  }

  /** Opens the ports for other nodes, and dials the home nodes from then on. */
  void start(Wiring wiring, Role role) throws IOException {
    EventLoopScheduler scheduler = wiring.scheduler();
    ClusterNetwork network = wiring.network();
    NodeSettings settings = wiring.settings();
    HomeNodesExchange exchange = scheduler.call(() -> new HomeNodesExchange(network, first));
    network.start(new InetSocketAddress(settings.bind(), settings.nodePort()), role.isReplica());
    if (ways.transitPort() != 0) {
      network.offerTransit(new InetSocketAddress(settings.bind(), ways.transitPort()));
    }
    Runnable connect = () -> connect(network);
    scheduler.execute(
        () -> {
          connect.run();
          if (!role.hasFixedReplicas()) {
            exchange.keepAsking(scheduler, connect);
          }
          if (choice != null) {
            exchange.beside(second).keepAsking(scheduler, connect);
            choice.start(scheduler, network);
          }
        });
    if (!search.seeds().isEmpty()) {
      search.repeat(scheduler, exchange, first);
    }
  }

  private void connect(ClusterNetwork network) {
    List<Peer> now = Stream.concat(first.stream(), second.stream()).toList();
    if (!now.equals(connected)) {
      connected = now;
      LOG.info(
          "The home nodes are {}",
          now.stream().map(peer -> peer.name() + "=" + peer.address()).toList());
      network.keepConnected(now);
    }
  }

  /** False if the addresses that have no names have changed, which takes a restart. */
  boolean relist(List<Peer> listed) {
    boolean isLive = HomeSearch.seedsAmong(listed).equals(search.seeds());
    if (isLive) {
      first.configure(listed);
    }
    return isLive;
  }

  /** On the node's thread. */
  List<Notice> notices(ClusterNetwork network) {
    List<Notice> found = new ArrayList<>();
    Peer namesake = network.namesake();
    if (namesake != null) {
      found.add(
          new Notice(Notice.Kind.NAMESAKE, namesake.name() + " runs at " + namesake.address()));
    }
    network.transitSites().forEach(site -> found.add(new Notice(Notice.Kind.IN_TRANSIT, site)));
    network
        .silentTransits()
        .forEach(address -> found.add(new Notice(Notice.Kind.TRANSIT_SILENT, address)));
    if (choice != null) {
      found.add(new Notice(Notice.Kind.HOME_SILENT, String.join(", ", choice.silentHome())));
      found.add(
          new Notice(Notice.Kind.HOME_PASSED_OVER, String.join(", ", choice.passedOverHome())));
    }
    Precedence.Use use = standing == null ? null : standing.use();
    if (use == Precedence.Use.OTHER_HOME) {
      found.add(new Notice(Notice.Kind.HOME_UNUSED, "another home"));
    } else if (use == Precedence.Use.NEITHER) {
      found.add(new Notice(Notice.Kind.HOMES_TIED, "neither home"));
    }
    found.add(new Notice(Notice.Kind.STRANGER, String.join(", ", servers.strangers())));
    PrimaryChoice own = primaryChoice;
    if (own != null) {
      own.unlistedHosts()
          .forEach(host -> found.add(new Notice(Notice.Kind.UNLISTED_HOST, host.toString())));
    }
    found.removeIf(notice -> notice.detail().isEmpty());
    return found;
  }
}
