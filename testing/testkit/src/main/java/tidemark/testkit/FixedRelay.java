package tidemark.testkit;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tidemark.net.Peer;
import tidemark.net.SiteRelay;

/**
 * One cache's view of a site whose first cache is always the relay.
 *
 * @param isSole whether home vouches that the site has no other relay
 */
public record FixedRelay(Peer self, Supplier<List<Peer>> caches, BooleanSupplier isSole)
    implements SiteRelay {
  @Override
  public Peer relay() {
    return caches.get().getFirst();
  }

  @Override
  public List<Peer> proofHolders() {
    return relay().equals(self) ? caches.get().stream().skip(1).toList() : List.of();
  }

  @Override
  public boolean knowsAllProofsBelow(long ts) {
    return relay().equals(self) && isSole.getAsBoolean();
  }
}
