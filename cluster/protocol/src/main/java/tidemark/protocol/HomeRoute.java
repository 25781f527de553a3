package tidemark.protocol;

import java.util.List;
import tidemark.net.Peer;

/** What a cache knows about the way home. */
public interface HomeRoute {
  /** The database replicas. */
  List<Peer> replicas();

  /** The replica that last proved that it leads; before any has, the first. */
  Peer leader();

  /** The smoothed round trip to home; 0 before the first answer. */
  long roundTripNanos();

  /** How long ago home was last heard from, by way of the site; very long if never. */
  long silenceNanos();

  /** How long ago home's proofs began to come again after a lull; very long if they had none. */
  default long nanosSinceLull() {
    return Long.MAX_VALUE;
  }

  /** Whether a read with the default staleness could be proved fresh here now. */
  boolean hasFreshProof();

  /**
   * The time at home: its last closed timestamp, plus what has elapsed here since. 0 if unknown.
   */
  long homeMicros();

  /** The log that home last proved to be its own. */
  Branch branch();

  /** The time that passed at home between two timestamps, which in a mirror count bytes of WAL. */
  default long microsBetween(long fromTs, long toTs) {
    return toTs - fromTs;
  }

  /** False for a timestamp so far ahead that it must be a mistake, which only home can confirm. */
  default boolean isPlausible(long ts) {
    return ts <= homeMicros() + 2_000_000;
  }
}
