package tidemark.forward.home;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The one place to which forwarded requests go.
 *
 * @param tls null for plain HTTP
 */
public record AppAddress(String host, int port, @Nullable SslContext tls) {
  /**
   * Throws {@code IllegalArgumentException} with words for the operator.
   *
   * @param authorities the certificates to trust in the place of Java's own
   */
  public static AppAddress parse(String url, @Nullable Path authorities) {
    URI uri = uriOf(url);
    boolean isSecure = uri.getScheme().equals("https");
    if (!isSecure && authorities != null) {
      throw new IllegalArgumentException("--app-ca needs an --app that begins with https://");
    }
    return new AppAddress(
        uri.getHost().replaceAll("[\\[\\]]", ""),
        uri.getPort() > 0 ? uri.getPort() : isSecure ? 443 : 80,
        isSecure ? trusting(authorities) : null);
  }

  private static URI uriOf(String url) {
    String usage = "--app takes http://HOST:PORT or https://HOST:PORT, with no user, path or query";
    try {
      URI uri = new URI(url).parseServerAuthority();
      if (!url.matches("https?://[^/?#@]+/?") || uri.getPort() == 0 || uri.getPort() > 65_535) {
        throw new IllegalArgumentException(usage);
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(usage, e);
    }
  }

  private static SslContext trusting(@Nullable Path authorities) {
    try {
      SslContextBuilder client =
          SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      return (authorities == null ? client : client.trustManager(authorities.toFile())).build();
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "cannot read certificates from --app-ca " + authorities, e);
    }
  }

  /** As a {@code Host} header has it. */
  public String authority() {
    return NetUtil.toSocketAddressString(host, port);
  }
}
