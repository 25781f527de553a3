package tidemark.frontend.uplink;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.net.FadingToken;
import tidemark.net.NeighbourLease;

/**
 * Covers all that PostgreSQL has lately told one role. An application that knows nothing of tokens
 * writes on one connection of its pool and reads on another, before the log can have come. The
 * write ran on rows that others may just have changed, and its reply can tell of those, so no read
 * may pass it, whatever its tables. See journal/no-read-passes-a-write.md. Thread-safe.
 */
public final class SharedToken {
  /** The site's other nodes. */
  interface Neighbours {
    /**
     * Gives false if there are none. Otherwise another thread runs {@code onHeard} once they have
     * noted it, or have had their time to.
     */
    boolean tell(Committed write, Runnable onHeard);
  }

  private final AtomicReference<FadingToken> ofReads = new AtomicReference<>(FadingToken.NONE);
  private final AtomicReference<FadingToken> ofAll = new AtomicReference<>(FadingToken.NONE);
  private final Neighbours neighbours;
  private final LongUnaryOperator siteFloor;
  private final NeighbourLease lease;
  private final Standing standing;

  SharedToken(
      Neighbours neighbours, NeighbourLease lease, Standing standing, LongUnaryOperator siteFloor) {
    this.lease = lease;
    this.standing = standing;
    this.siteFloor = siteFloor;
    this.neighbours = neighbours;
  }

  /** Notes a write that was made through this node, and {@linkplain Neighbours#tell tells}. */
  public boolean share(Committed write, long nowNanos, Runnable onHeard) {
    note(write, nowNanos);
    return neighbours.tell(write, onHeard);
  }

  /** Whether a reply that has waited {@link SharedTokens#PATIENCE_NANOS} may leave unheard. */
  public boolean mayLeaveUnheard() {
    return standing.isKnown();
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

  /**
   * Whether it covers all that the site's other nodes had confirmed when a read came. Ask this
   * before taking the read's tokens.
   */
  public boolean isCompleteAt(long arrivalNanos) {
    return lease.covers(arrivalNanos);
  }

  /** Has another thread run a task once it {@link #isCompleteAt} a time. */
  public void whenCompleteAt(long arrivalNanos, Runnable task) {
    lease.await(arrivalNanos, task);
  }

  /** What every statement has to reflect, since the schema may have changed; 0 if nothing. */
  public long forAll(long nowNanos) {
    long floorTs = Math.max(siteFloor.applyAsLong(nowNanos), lease.floorAt(nowNanos));
    return Math.max(floorTs, usefulTs(ofAll, nowNanos));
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

  private static long usefulTs(AtomicReference<FadingToken> mark, long nowNanos) {
    return Objects.requireNonNull(mark.get()).usefulTs(nowNanos);
  }
}
