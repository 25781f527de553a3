package tidemark.frontend.uplink;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;
import static tidemark.net.NeighbourLease.PROOF_NANOS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.net.NeighbourLease;
import tidemark.net.Peer;

/**
 * Whether every cache of the site knows of this one, and so needs its {@link NeighbourLease}.
 *
 * <p>A proof from home shows that the site's relay had this cache as a member, or home as a relay.
 * The others learn that with their own proofs. So once this one has had proofs without a break for
 * as long as one lasts, all who may still answer reads know of it. While it gets none, home's
 * promise to name it in the others' proofs does as well. Only the scheduler's thread may call it,
 * unless a method says otherwise.
 */
final class Standing {
  private static final long REVIEW_NANOS = 50 * MILLIS;
  private static final long AGE_STEP_NANOS = 250 * MILLIS;
  private static final long PAUSE_NANOS = SECONDS;

  /** If home has not answered by then, it probably gives proofs to nobody. */
  private static final long SEARCH_NANOS = 3 * SECONDS;

  private static final long NEVER = Long.MIN_VALUE;

  private record Sighting(Peer peer, long nanos) {}

  private record Span(long fromNanos, long untilNanos) {}

  private final Scheduler scheduler;
  private final Supplier<List<Peer>> neighbours;
  private final Predicate<Peer> hasJustStopped;
  private final Map<String, Sighting> acquaintances = new LinkedHashMap<>();
  private volatile Span known = new Span(NEVER, NEVER);
  private volatile boolean hasEnded;
  private boolean isReviewed;
  private long reviewedNanos;
  private long searchEndNanos = NEVER;

  Standing(Scheduler scheduler, Supplier<List<Peer>> neighbours, Predicate<Peer> hasJustStopped) {
    this.scheduler = scheduler;
    this.neighbours = neighbours;
    this.hasJustStopped = hasJustStopped;
  }

  /**
   * @param isProvedSince whether the cache has a proof that it asked for after a time
   * @param isEnrolledSince the same for home's promise
   */
  void keepReviewing(LongPredicate isProvedSince, LongPredicate isEnrolledSince) {
    Runnable review = () -> review(isProvedSince, isEnrolledSince);
    review.run();
    scheduler.repeat(REVIEW_NANOS, review);
  }

  /** Any thread may ask. */
  boolean isKnown() {
    Span span = known;
    long nowNanos = scheduler.nowNanos();
    return !hasEnded && span.fromNanos <= nowNanos && nowNanos < span.untilNanos;
  }

  void end() {
    hasEnded = true;
  }

  /** Whether it has just started or woken, and has yet to learn who is in its site. */
  boolean isSearching() {
    long nowNanos = scheduler.nowNanos();
    return nowNanos < searchEndNanos || (isReviewed && nowNanos - reviewedNanos > PAUSE_NANOS);
  }

  /** Its neighbours, and those that it has lost sight of but that may be alive and well. */
  List<Peer> acquaintances() {
    noteNeighbours();
    return acquaintances.values().stream().map(Sighting::peer).toList();
  }

  private void noteNeighbours() {
    long nowNanos = scheduler.nowNanos();
    acquaintances.values().removeIf(sighting -> hasJustStopped.test(sighting.peer));
    neighbours.get().forEach(peer -> acquaintances.put(peer.name(), new Sighting(peer, nowNanos)));
  }

  private void review(LongPredicate isProvedSince, LongPredicate isEnrolledSince) {
    long nowNanos = scheduler.nowNanos();
    if (!isReviewed || nowNanos - reviewedNanos > PAUSE_NANOS) {
      searchEndNanos = nowNanos + SEARCH_NANOS;
    }
    isReviewed = true;
    reviewedNanos = nowNanos;
    noteNeighbours();
    for (long age = AGE_STEP_NANOS; age < PROOF_NANOS; age += AGE_STEP_NANOS) {
      boolean isProved = isProvedSince.test(nowNanos - age);
      if (isProved) {
        // The list of neighbours comes a moment after the proof.
        searchEndNanos = Math.min(searchEndNanos, nowNanos + REVIEW_NANOS);
      }
      if (isProved || isEnrolledSince.test(nowNanos - age)) {
        onListed(nowNanos - age, nowNanos);
        return;
      }
    }
  }

  private void onListed(long listedNanos, long nowNanos) {
    Span last = known;
    long fromNanos = nowNanos < last.untilNanos ? last.fromNanos : nowNanos + PROOF_NANOS;
    known = new Span(fromNanos, Math.max(last.untilNanos, listedNanos + PROOF_NANOS));
    if (isKnown()) {
      acquaintances.values().removeIf(sighting -> sighting.nanos < listedNanos);
    }
  }
}
