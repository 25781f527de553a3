package tidemark.passthrough.tunnel;

import java.util.List;

/**
 * One end's part in rationing, which rides on the pings. For each kind of work, a site says how
 * much of it a second it would like to send, and home how much it may.
 */
public interface Rationer {
  /** The site's. */
  interface Wishing {
    /** Empty while it has nothing to send, and then it pings less often. */
    List<Long> wishes();

    void onGrants(List<Long> perSecond);
  }

  /** Home's: gives one grant for each wish. */
  List<Long> grant(String node, List<Long> wishes);
}
