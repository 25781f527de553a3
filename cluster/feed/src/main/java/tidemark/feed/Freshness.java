package tidemark.feed;

import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import tidemark.feed.FeedMessage.Proof;
import tidemark.origin.Read;
import tidemark.protocol.Branch;
import tidemark.protocol.ProbeClock;

/**
 * What home's answers prove to one cache. An answer covers the writes confirmed before its probe
 * was sent, however long it took to come. Probes and reads are timed by this process's {@link
 * ProbeClock}. Home's clock can make a proof older, but never younger.
 */
final class Freshness {
  /** No proof serves a read for this long after its probe was sent, even by a slower clock. */
  static final long LIFE_NANOS = Read.MAX_STALENESS_NANOS * 11 / 10;

  /** Enough for the longest staleness bound plus the longest that a read waits. */
  private static final int CAPACITY = 256;

  private final long incarnation;
  private final LongSupplier probeClock;
  private final long[] sentNanos = new long[CAPACITY];
  private final long[] closedTs = new long[CAPACITY];
  private final long[] homeWallMicros = new long[CAPACITY];
  private final long[] leftNanos = new long[CAPACITY];
  private Branch branch = Branch.none();
  private long branchAdoptedNanos;
  private long oldest;
  private long end;
  private volatile Proofs proofs = Proofs.NONE;

  /**
   * @param incarnation tells this process's probes from those of others that had its name, whose
   *     clocks mean nothing here
   */
  Freshness(long incarnation, LongSupplier probeClock) {
    this.probeClock = probeClock;
    this.incarnation = incarnation;
  }

  long incarnation() {
    return incarnation;
  }

  /**
   * Says whether the proof is new.
   *
   * @param nowNanos by the probe clock
   * @param elapsedNanos the same moment in plain elapsed time, by which silence is measured
   */
  boolean accept(Proof proof, long nowNanos, long elapsedNanos) {
    if (proof.incarnation() != incarnation || proof.sentNanos() > nowNanos) {
      return false;
    }
    if (branch.unchecked().predate(proof.keptAfterTs())
        || !branch.admits(proof.epochs(), proof.closedTs())) {
      // Branches have no order of their own. One that answers a probe sent after this one was
      // adopted has outlived it; any other answer may be a straggler from before a restore.
      if (proof.sentNanos() <= branchAdoptedNanos) {
        return false;
      }
      branch =
          new Branch(new UUID(incarnation, end + 1), proof.epochs(), proof.closedTs(), probeClock);
      branchAdoptedNanos = nowNanos;
      oldest = end;
    } else if (proof.sentNanos() <= sentNanos[slot(end - 1)]) {
      return false;
    }
    sentNanos[slot(end)] = proof.sentNanos();
    closedTs[slot(end)] = proof.closedTs();
    homeWallMicros[slot(end)] = proof.homeWallMicros();
    leftNanos[slot(end)] = elapsedNanos - (nowNanos - proof.sentNanos());
    end++;
    oldest = Math.max(oldest, end - CAPACITY);
    ageByHomeClock(nowNanos);
    proofs =
        new Proofs(
            branch.name(),
            inOrder(sentNanos),
            inOrder(closedTs),
            inOrder(homeWallMicros),
            elapsedNanos,
            inOrder(leftNanos));
    branch.unchecked().onProof(proof.sentNanos(), proof.keptAfterTs());
    return true;
  }

  /**
   * An earlier probe is at least as old as the time that passed at home between it and the newest.
   * That changes nothing unless this machine's clocks both stood still, or home's jumped.
   */
  private void ageByHomeClock(long nowNanos) {
    long newestMicros = homeWallMicros[slot(end - 1)];
    for (long at = end - 2; at >= oldest; at--) {
      long ageNanos =
          TimeUnit.MICROSECONDS.toNanos(Math.max(0, newestMicros - homeWallMicros[slot(at)]));
      long latestNanos = Math.min(nowNanos - ageNanos, sentNanos[slot(at + 1)]);
      sentNanos[slot(at)] = Math.min(sentNanos[slot(at)], latestNanos);
    }
  }

  /** The log that home last proved to be its own. */
  Branch branch() {
    return branch;
  }

  /** Any thread may ask. */
  Proofs proofs() {
    return proofs;
  }

  private long[] inOrder(long[] ring) {
    return LongStream.range(oldest, end).map(at -> ring[slot(at)]).toArray();
  }

  private static int slot(long index) {
    return (int) index & (CAPACITY - 1);
  }
}
