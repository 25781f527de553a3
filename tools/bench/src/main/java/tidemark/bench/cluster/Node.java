package tidemark.bench.cluster;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;

/** A server to drive or watch. {@code httpPort} and {@code pid} are 0 where there is none. */
public record Node(
    String name,
    boolean isDatabase,
    String site,
    String host,
    int sqlPort,
    int httpPort,
    long pid) {
  private static final int PROBE_MILLIS = 500;

  /** Whether a health check at this path passes. */
  public boolean passes(String path) {
    try {
      URI uri = URI.create("http://%s:%d%s".formatted(host, httpPort, path));
      var probe = (HttpURLConnection) uri.toURL().openConnection();
      probe.setConnectTimeout(PROBE_MILLIS);
      probe.setReadTimeout(PROBE_MILLIS);
      int status = probe.getResponseCode();
      probe.disconnect();
      return status == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }

  public InetSocketAddress sqlAddress() {
    return new InetSocketAddress(host, sqlPort);
  }
}
