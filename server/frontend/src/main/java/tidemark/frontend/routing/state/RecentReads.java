package tidemark.frontend.routing.state;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;

/**
 * Lets a write find, in a few steps, who else on its node has just read the same row. It has a
 * fixed number of places, so it forgets. Thread-safe.
 */
public final class RecentReads {
  private static final int PLACES = 1 << 15;

  /** A read, as the guard against overwrites knows it. */
  public interface Mark {}

  private final AtomicReferenceArray<@Nullable Mark> last = new AtomicReferenceArray<>(PLACES);
  private final AtomicReferenceArray<@Nullable Mark> outdated = new AtomicReferenceArray<>(PLACES);

  /** Gives the one that it replaces. */
  public @Nullable Mark putLast(int hash, Mark read) {
    return last.getAndSet(placeOf(hash), read);
  }

  /** For a read whose row is known to have changed. Later reads leave it in its place. */
  public void putOutdated(int hash, Mark read) {
    outdated.set(placeOf(hash), read);
  }

  public @Nullable Mark last(int hash) {
    return last.get(placeOf(hash));
  }

  public @Nullable Mark outdated(int hash) {
    return outdated.get(placeOf(hash));
  }

  private static int placeOf(int hash) {
    return (int) Keys.mix(hash) & (PLACES - 1);
  }
}
