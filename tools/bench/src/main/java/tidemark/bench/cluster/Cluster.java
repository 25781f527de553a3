package tidemark.bench.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The servers under test. */
public record Cluster(List<Node> nodes) {
  public static final String HOME = "home";

  public Cluster {
    if (nodes.stream().noneMatch(node -> node.site().equals(HOME))) {
      throw new IllegalArgumentException("the site named home needs at least one node");
    }
  }

  /**
   * Reads a development cluster's {@code cluster.json}, in which a node may also have a {@code
   * host}.
   */
  public static Cluster read(Path file) throws IOException {
    try {
      return parse(Files.readString(file));
    } catch (JacksonException e) {
      throw new IOException(file + " does not describe a cluster: " + e.getOriginalMessage(), e);
    }
  }

  private static Cluster parse(String json) {
    List<Node> nodes = new ArrayList<>();
    for (JsonNode node : JsonMapper.shared().readTree(json).required("nodes")) {
      String role = node.required("role").asString();
      if (role.equals("db") || role.equals("cache")) {
        nodes.add(
            new Node(
                node.required("name").asString(),
                role.equals("db"),
                node.required("site").asString(),
                node.path("host").asString("127.0.0.1"),
                node.required("sql_port").asInt(),
                node.path("http_port").asInt(0),
                node.path("pid").asLong(0)));
      }
    }
    return new Cluster(nodes);
  }

  /** From each site's comma-separated {@code host:port} list. */
  public static Cluster of(Map<String, String> endpointsBySite) {
    List<Node> nodes = new ArrayList<>();
    endpointsBySite.forEach(
        (site, endpoints) -> {
          for (String endpoint : endpoints.split(",", -1)) {
            InetSocketAddress address = parseAddress(endpoint);
            nodes.add(
                new Node(endpoint, false, site, address.getHostString(), address.getPort(), 0, 0));
          }
        });
    return new Cluster(nodes);
  }

  public static InetSocketAddress parseAddress(String hostAndPort) {
    URI uri = URI.create("tcp://" + hostAndPort);
    if (uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("expected HOST:PORT, not " + hostAndPort);
    }
    return new InetSocketAddress(uri.getHost(), uri.getPort());
  }

  public List<String> sites() {
    return nodes.stream().map(Node::site).distinct().toList();
  }

  /** Where users are: the far sites, or home if there are none. */
  public List<String> userSites() {
    List<String> far = sites().stream().filter(site -> !site.equals(HOME)).toList();
    return far.isEmpty() ? List.of(HOME) : far;
  }

  /**
   * The nodes that a site's applications connect to: its caches, or the database where it has none.
   */
  public List<Node> entrances(String site) {
    List<Node> inSite = nodes.stream().filter(node -> node.site().equals(site)).toList();
    List<Node> caches = inSite.stream().filter(node -> !node.isDatabase()).toList();
    return caches.isEmpty() ? inSite : caches;
  }

  public Node database() {
    return nodes.stream().filter(Node::isDatabase).findFirst().orElse(entrances(HOME).getFirst());
  }
}
