package tidemark.transport.tls;

import io.netty.channel.Channel;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.X509TrustManager;

/**
 * The open connections with other nodes. A key that is lost may be in use, so it is not shut out
 * until those that it has opened are closed. Safe for any thread.
 */
final class ProvenChannels {
  private final Map<Channel, X509Certificate[]> chains = new ConcurrentHashMap<>();

  void add(Channel channel, X509Certificate[] chain) {
    chains.put(channel, chain);
    channel.closeFuture().addListener(_ -> chains.remove(channel));
  }

  void closeUnlessTrustedBy(X509TrustManager trust) {
    chains.forEach(
        (channel, chain) -> {
          try {
            trust.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
          } catch (CertificateException distrusted) {
            var _ = channel.close();
          }
        });
  }
}
