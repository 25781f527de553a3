package tidemark.frontend.http;

import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/**
 * What a node without TLS may be called. Whoever owns any other name can point it at the node, and
 * a browser then takes their page and the node for one site.
 */
final class HostNames {
  private final Set<String> names;

  HostNames(Collection<String> names) {
    this.names = names.stream().map(HostNames::normal).collect(Collectors.toSet());
  }

  /** Only a client that is no browser can leave the header out. */
  void require(@Nullable String hostHeader) {
    if (hostHeader == null) {
      return;
    }
    String host = normal(hostHeader);
    if (!names.contains(host)
        && !host.equals("localhost")
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw new SqlException(
          "42501",
          "this node does not answer to that host name: use its address, or add the name to --http-names");
    }
  }

  /** The port does not count, since a tunnel or a proxy may change it. */
  private static String normal(String host) {
    int colon = host.lastIndexOf(':');
    String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    return (name.endsWith(".") ? name.substring(0, name.length() - 1) : name)
        .strip()
        .toLowerCase(Locale.ROOT);
  }
}
