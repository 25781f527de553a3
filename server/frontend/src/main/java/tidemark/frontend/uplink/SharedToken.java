package tidemark.frontend.uplink;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/**
 * Covers all that PostgreSQL has lately told one role. An application that knows nothing of tokens
 * writes on one connection of its pool and reads on another, before the log can have come. The
 * write ran on rows that others may just have changed, and its reply can tell of those, so no read
 * may pass it, whatever its tables. See journal/no-read-passes-a-write.md. Thread-safe.
 */
public final class SharedToken {
  /** By then the bound on staleness covers the write, which PostgreSQL may even have lost. */
  private static final long USEFUL_NANOS = 3 * Scheduler.SECONDS;

  private record Mark(long ts, long atNanos) {
    static final Mark NONE = new Mark(0, 0);

    long usefulTs(long nowNanos) {
      return nowNanos - atNanos < USEFUL_NANOS ? ts : 0;
    }

    Mark raised(long token, long nowNanos) {
      return token < usefulTs(nowNanos) ? this : new Mark(token, nowNanos);
    }
  }

  /** The site's other nodes. */
  interface Neighbours {
    /**
     * Gives false if there are none. Otherwise another thread runs {@code onHeard} once they have
     * noted it, or have had their time to.
     */
    boolean tell(Committed write, Runnable onHeard);
  }

  private final AtomicReference<Mark> ofReads = new AtomicReference<>(Mark.NONE);
  private final AtomicReference<Mark> ofAll = new AtomicReference<>(Mark.NONE);
  private final Neighbours neighbours;
  private final LongUnaryOperator siteFloor;

  SharedToken(Neighbours neighbours, LongUnaryOperator siteFloor) {
    this.siteFloor = siteFloor;
    this.neighbours = neighbours;
  }

  /** Notes a write that was made through this node, and {@linkplain Neighbours#tell tells}. */
  public boolean share(Committed write, long nowNanos, Runnable onHeard) {
    note(write, nowNanos);
    return neighbours.tell(write, onHeard);
  }

  void note(Committed write, long nowNanos) {
    onSeen(write.token(), nowNanos);
    if (write.mayBeAnything()) {
      ofAll.updateAndGet(mark -> mark.raised(write.token(), nowNanos));
    }
  }

  /** Takes the token of a reply that one of the role's sessions is about to get. */
  public void onSeen(long token, long nowNanos) {
    ofReads.updateAndGet(mark -> mark.raised(token, nowNanos));
  }

  /** What every statement has to reflect, since the schema may have changed; 0 if nothing. */
  public long forAll(long nowNanos) {
    return Math.max(siteFloor.applyAsLong(nowNanos), usefulTs(ofAll, nowNanos));
  }

  /** What a read has to reflect besides {@link #forAll}; 0 if nothing. */
  public long forReads(long nowNanos) {
    return usefulTs(ofReads, nowNanos);
  }

  /**
   * The same, but a query of no table shows no write.
   *
   * @param tables null if they are not known
   */
  public long forReadOf(@Nullable List<Integer> tables, long nowNanos) {
    return tables != null && tables.isEmpty() ? 0 : forReads(nowNanos);
  }

  private static long usefulTs(AtomicReference<Mark> mark, long nowNanos) {
    return Objects.requireNonNull(mark.get()).usefulTs(nowNanos);
  }
}
