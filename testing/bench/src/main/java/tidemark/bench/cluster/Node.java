package tidemark.bench.cluster;

import java.net.InetSocketAddress;

/** A server to drive or watch. {@code httpPort} and {@code pid} are 0 where there is none. */
public record Node(
    String name,
    boolean isDatabase,
    String site,
    String host,
    int sqlPort,
    int httpPort,
    long pid) {
  public InetSocketAddress sqlAddress() {
    return new InetSocketAddress(host, sqlPort);
  }
}
