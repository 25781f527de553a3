package tidemark.session.uplink;

import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import tidemark.passthrough.wire.Profile;

/**
 * How recent a login has to be.
 *
 * @param asOfNanos its profile must have every change of its defaults that was confirmed before
 * @param graceNanos how much older a profile may be if the session is only provisional, and ends
 *     unless that profile turns out to have held
 * @param queryCameNanos when the query came that waits for it, whose time for an answer it shares
 */
public record Recency(
    long asOfNanos, ToLongFunction<Profile> graceNanos, OptionalLong queryCameNanos) {
  public Recency(long asOfNanos, ToLongFunction<Profile> graceNanos) {
    this(asOfNanos, graceNanos, OptionalLong.empty());
  }

  public static Recency ofQuery(long asOfNanos, long cameNanos) {
    return new Recency(asOfNanos, _ -> 0, OptionalLong.of(cameNanos));
  }

  public static Recency exact(long asOfNanos) {
    return new Recency(asOfNanos, _ -> 0);
  }
}
