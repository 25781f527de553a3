package tidemark.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.net.Peer;

/** Reads the settings that say where other nodes are. */
final class NodeAddresses {
  private static final Pattern NODE = Pattern.compile("(?:([^=]+)=)?([^\\s=]+):(\\d{1,5})");

  private NodeAddresses() {}

  static List<Peer> parse(String flag, List<String> texts, String site) {
    Map<String, Peer> peers = new LinkedHashMap<>();
    for (String text : texts) {
      Matcher node = NODE.matcher(text.strip());
      if (!node.matches()) {
        throw new UserError("%s takes NAME=HOST:PORT or HOST:PORT, which '%s' is not", flag, text);
      }
      String address = node.group(2) + ":" + checkPort(Integer.parseInt(node.group(3)));
      Peer peer =
          node.group(1) == null
              ? Peer.unnamed(site, address)
              : new Peer(NodeNames.check(node.group(1)), site, address);
      if (peers.put(peer.name(), peer) != null) {
        throw new UserError("%s names %s twice", flag, peer.name());
      }
    }
    return List.copyOf(peers.values());
  }

  static int checkPort(int port) {
    if (port < 1 || port > 65_535) {
      throw new UserError("%d is not a port", port);
    }
    return port;
  }
}
