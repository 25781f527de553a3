package tidemark.node;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.net.Peer;

/**
 * How a cache gets by without its own link, or without its first home.
 *
 * @param transits the addresses of other sites' caches that carry its packets
 * @param transitPort where it carries those of others; 0 if it does not
 * @param dataDir where it remembers which home it uses; null if nowhere
 */
public record Ways(
    List<String> transits, int transitPort, List<Peer> secondHome, @Nullable Path dataDir) {
  public static final Ways NONE = new Ways(List.of(), 0, List.of(), null);
}
