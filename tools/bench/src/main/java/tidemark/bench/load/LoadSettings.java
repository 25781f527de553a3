package tidemark.bench.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.bench.cluster.Node;
import tidemark.bench.pg.Login;
import tidemark.bench.pg.PoolSettings;

/**
 * What one generator sends.
 *
 * @param shareAtSites of the writes that home would make, the part that the sites with users make
 * @param direct where home's writes go, if not through Tidemark
 * @param shares the part of each site's load that falls to this generator
 * @param entrances the nodes that it connects to at each of those sites
 * @param threads for each site with users; 0 to choose from the rate
 * @param tick operations that fall due within this of each other share a wake-up
 * @param spins whether threads that read poll their sockets without sleeping
 */
public record LoadSettings(
    double readsPerSite,
    double writes,
    double shareAtSites,
    @Nullable Direct direct,
    WriteMix mix,
    int rampSeconds,
    Map<String, Double> shares,
    Map<String, List<Node>> entrances,
    Tokens tokens,
    int threads,
    Duration tick,
    boolean spins,
    PoolSettings pools,
    boolean check) {
  public record Direct(Node postgres, Login login) {}
}
