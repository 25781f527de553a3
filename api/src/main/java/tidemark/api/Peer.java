package tidemark.api;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A node, as others know it.
 *
 * @param name unique in the cluster
 * @param address the {@code host:port} at which it takes connections from other nodes
 */
public record Peer(String name, String site, String address) {
  public void writeTo(ByteWriter out) {
    out.string(name).string(site).string(address);
  }

  public static Peer readFrom(ByteReader in) {
    return new Peer(in.string(), in.string(), in.string());
  }
}
