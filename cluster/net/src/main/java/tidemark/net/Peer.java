package tidemark.net;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A node, as others know it.
 *
 * @param name unique in the cluster
 * @param address the {@code host:port} at which it takes connections from other nodes
 */
public record Peer(String name, String site, String address) {
  /** No node's name begins with it. */
  private static final String UNNAMED = "@";

  /** Whichever home node is at an address. */
  public static Peer unnamed(String site, String address) {
    return new Peer(UNNAMED + address, site, address);
  }

  public static boolean isUnnamed(String name) {
    return name.startsWith(UNNAMED);
  }

  /** Nodes with the same host are taken to fail together. */
  public String host() {
    int colon = address.lastIndexOf(':');
    return colon < 0 ? address : address.substring(0, colon);
  }

  public void writeTo(ByteWriter out) {
    out.string(name).string(site).string(address);
  }

  public static Peer readFrom(ByteReader in) {
    return new Peer(in.string(), in.string(), in.string());
  }
}
