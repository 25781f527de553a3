package tidemark.frontend.uplink;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.net.FadingToken;

/**
 * Covers all that PostgreSQL has lately told one role. An application that knows nothing of tokens
 * writes on one connection of its pool and reads on another, before the log can have come. The
 * write ran on rows that others may just have changed, and its reply can tell of those, so no read
 * may pass it, whatever its tables. See journal/no-read-passes-a-write.md. Thread-safe.
 */
public final class SharedToken {
  private final AtomicReference<FadingToken> ofReads = new AtomicReference<>(FadingToken.NONE);
  private final AtomicReference<FadingToken> ofAll = new AtomicReference<>(FadingToken.NONE);
  private final Consumer<Committed> neighbours;
  private final LongUnaryOperator floorOfAllRoles;

  SharedToken(Consumer<Committed> neighbours, LongUnaryOperator floorOfAllRoles) {
    this.neighbours = neighbours;
    this.floorOfAllRoles = floorOfAllRoles;
  }

  /** Notes a write that was made through this node, and sends the site's other caches a notice. */
  public void share(Committed write, long nowNanos) {
    note(write, nowNanos);
    neighbours.accept(write);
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
    return Math.max(floorOfAllRoles.applyAsLong(nowNanos), usefulTs(ofAll, nowNanos));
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
