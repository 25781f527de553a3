package tidemark.frontend.uplink;

import java.util.function.ToLongFunction;
import tidemark.passthrough.wire.Profile;

/**
 * How recent a login has to be.
 *
 * @param asOfNanos its profile must have every change of its defaults that was confirmed before
 * @param graceNanos how much older a profile may be if the session is only provisional, and ends
 *     unless that profile turns out to have held
 */
public record Recency(long asOfNanos, ToLongFunction<Profile> graceNanos) {
  public static Recency exact(long asOfNanos) {
    return new Recency(asOfNanos, _ -> 0);
  }
}
