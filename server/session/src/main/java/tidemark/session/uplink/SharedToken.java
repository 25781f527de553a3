package tidemark.session.uplink;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.net.FadingToken;
import tidemark.sql.catalog.Origin;

/**
 * Covers all that PostgreSQL has lately told one role. An application that knows nothing of tokens
 * writes on one connection of its pool and reads on another, before the log can have come. The
 * write ran on rows that others may just have changed, and its reply can tell of those, so a read
 * of any table has to reflect it.
 *
 * <p>A write's token also covers others' WAL that nobody has flushed yet, which the early changes
 * reach only later. So the position of the write's own commit takes its place once they have named
 * that. Thread-safe.
 */
public final class SharedToken {
  private static final int MAX_UNPLACED = 16;

  /** Nearly every commit is named by then, if the early changes are flowing. */
  private static final long NOTICE_GRACE_NANOS = 5 * Scheduler.MILLIS;

  private static final long FLOWING_NANOS = Scheduler.SECONDS;

  /**
   * A write whose commit the early changes have yet to name.
   *
   * @param graceNanos for so long no read waits for it
   */
  private record Unplaced(int xid, FadingToken token, long graceNanos) {
    boolean bindsAt(long nanos) {
      return nanos - token.atNanos() >= graceNanos;
    }
  }

  private final Queue<Unplaced> unplaced = new ConcurrentLinkedQueue<>();
  private final IntToLongFunction commitTsOf;

  /** The last write that the early changes have named. */
  private volatile FadingToken lastNamed = FadingToken.NONE;

  private final AtomicReference<FadingToken> ofReads = new AtomicReference<>(FadingToken.NONE);
  private final AtomicReference<FadingToken> ofAll = new AtomicReference<>(FadingToken.NONE);
  private final Consumer<Committed> neighbours;
  private final LongUnaryOperator floorOfAllRoles;

  SharedToken(
      Consumer<Committed> neighbours,
      LongUnaryOperator floorOfAllRoles,
      IntToLongFunction commitTsOf) {
    this.commitTsOf = commitTsOf;
    this.neighbours = neighbours;
    this.floorOfAllRoles = floorOfAllRoles;
  }

  /** Notes a write that was made through this node, and sends the site's other caches a notice. */
  public void share(Committed write, long nowNanos) {
    note(write, nowNanos, 0);
    neighbours.accept(write);
  }

  /**
   * Takes a neighbour's notice. No promise rests on it, so while the early changes flow, reads
   * reflect the write once those have it, as on a standby, and do not wait for them.
   */
  void note(Committed write, long nowNanos) {
    FadingToken named = lastNamed;
    boolean areFlowing = named.ts() != 0 && nowNanos - named.atNanos() < FLOWING_NANOS;
    note(write, nowNanos, areFlowing ? NOTICE_GRACE_NANOS : 0);
  }

  private void note(Committed write, long nowNanos, long graceNanos) {
    if (write.xid() == 0 && graceNanos == 0) {
      onSeen(write.token(), nowNanos);
    } else {
      unplaced.add(new Unplaced(write.xid(), new FadingToken(write.token(), nowNanos), graceNanos));
      // Two threads may place the same one, so each goes on until there is room.
      for (Unplaced oldest;
          unplaced.size() > MAX_UNPLACED && (oldest = unplaced.peek()) != null; ) {
        place(oldest, oldest.token.ts());
      }
    }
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
    return forReads(nowNanos, /* countsLaterWrites= */ true);
  }

  /** The same for a read that had come by this time, and so need not wait for later writes. */
  public long forReadThatCame(long cameNanos) {
    return forReads(cameNanos, /* countsLaterWrites= */ false);
  }

  private long forReads(long nowNanos, boolean countsLaterWrites) {
    long ts = 0;
    if (!unplaced.isEmpty()) {
      for (Unplaced write : unplaced) {
        long token = write.token.usefulTs(nowNanos);
        long commitTs = write.xid == 0 ? 0 : commitTsOf.applyAsLong(write.xid);
        // An earlier server's commit may have had the same id, under another offset.
        if (token == 0
            || (commitTs != 0 && commitTs <= token && token - commitTs < Origin.LEAP / 2)) {
          lastNamed = write.token;
          place(write, Math.min(token, commitTs));
        } else if (write.bindsAt(nowNanos) || (countsLaterWrites && write.graceNanos == 0)) {
          ts = Math.max(ts, token);
        }
      }
    }
    return Math.max(ts, usefulTs(ofReads, nowNanos));
  }

  /** In this order, so that a reader which no longer finds the write finds its timestamp. */
  private void place(Unplaced write, long ts) {
    onSeen(ts, write.token.atNanos());
    unplaced.remove(write);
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
