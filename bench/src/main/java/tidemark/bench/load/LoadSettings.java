package tidemark.bench.load;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import tidemark.bench.pg.PoolSettings;

/**
 * What one generator sends.
 *
 * @param shares the part of each site's load that falls to this generator
 * @param peers every generator of the run, in the same order for all; empty if this is the only one
 * @param shard this generator's place in {@code peers}
 * @param threads for each site with users; 0 to choose from the rate
 */
public record LoadSettings(
    double readsPerSite,
    double writes,
    Map<String, Double> shares,
    Tokens tokens,
    int threads,
    PoolSettings pools,
    boolean check,
    List<InetSocketAddress> peers,
    int shard) {
  public int generators() {
    return Math.max(1, peers.size());
  }
}
