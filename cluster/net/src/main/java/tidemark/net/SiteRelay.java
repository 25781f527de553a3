package tidemark.net;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cache knows of its site's relay, through which it reaches all the others at a cost that
 * grows only with their number. Any thread may ask.
 */
public interface SiteRelay {
  /** For a node that is no cache. */
  SiteRelay NONE =
      new SiteRelay() {
        @Override
        public @Nullable Peer relay() {
          return null;
        }

        @Override
        public List<Peer> proofHolders() {
          return List.of();
        }

        @Override
        public boolean knowsAllProofsBelow(long ts) {
          return false;
        }
      };

  /** It may be this node itself. Null while the site has none. */
  @Nullable Peer relay();

  /**
   * The other caches that have a proof of freshness from this one, or are about to get one, even if
   * the site has dropped them. Empty unless this node is the relay.
   */
  List<Peer> proofHolders();

  /**
   * Whether this node and its {@link #proofHolders} are the only caches of the site that can have a
   * proof of freshness below a timestamp, now or later. It errs towards false.
   */
  boolean knowsAllProofsBelow(long ts);
}
