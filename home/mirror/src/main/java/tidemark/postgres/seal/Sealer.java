package tidemark.postgres.seal;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.seal.SealSource.Beat;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.StreamedCommit;

/**
 * Closes timestamps. The stream alone cannot: it does not say how the schema has changed, it
 * delivers commits that no query can see yet, and an idle one looks just like one from a deposed
 * primary. So a seal:
 *
 * <ol>
 *   <li>commits a heartbeat, which lies in the WAL after every write confirmed before it;
 *   <li>takes in the stream up to that heartbeat;
 *   <li>waits until PostgreSQL shows each of those commits to its own readers;
 *   <li>sees that the catalog is as it was last read, which it is unless one of those commits has
 *       changed it, or else reads it and starts again;
 *   <li>gives the store all of it as one batch, which closes the heartbeat's position.
 * </ol>
 *
 * <p>After a stall, or in a lag, far more lies before a heartbeat than one batch should have. It is
 * then sealed <i>early</i>, at ordinary commits. Those seals prove nothing fresh.
 */
public final class Sealer {
  /** Looks and readings may take this long at a stretch, and half of the time after that. */
  private static final long BURST_NANOS = 300 * Scheduler.MILLIS;

  private static final long MAX_REST_NANOS = 100 * Scheduler.MILLIS;

  /** After so many and so long the catalog is changing steadily, and those tables miss a seal. */
  private static final int MAX_ATTEMPTS = 2;

  private static final long MAX_ATTEMPTS_NANOS = 300 * Scheduler.MILLIS;

  /**
   * Waiting for a heartbeat that follows the catalog would double a lag, and sites could not bear
   * twice this.
   */
  private static final long LATE_NANOS = 600 * Scheduler.MILLIS;

  /** What becomes of the heartbeats from before the last reading of the catalog. */
  private enum LateBeats {
    SEALED_IF_OLD,
    SEALED,
    DISCARDED
  }

  /** How this server's positions become timestamps. */
  public interface Offset {
    /** One that puts a position after a timestamp. It fails if the connection cannot have one. */
    long beyond(long position, long closedTs) throws SQLException;
  }

  private final SealSource source;
  private final Target target;
  private final Demands demands;
  private final Offset offset;

  /** The streamed transactions that no snapshot has shown yet. */
  private final List<Integer> unseen = new ArrayList<>();

  /** The last look. */
  private Fingerprint.Sighting sighting = new Fingerprint.Sighting(new Snapshot(0, Set.of()), "");

  private int commits;
  private LateBeats lateBeats = LateBeats.DISCARDED;

  /** The end of the last commit that the stream has delivered. */
  private long streamedPosition;

  /** The last seal gave up on confirming the catalog, so trying again would hold up every table. */
  private boolean isChangingSteadily;

  /** No earlier than the last reading of the catalog, which only a later heartbeat can confirm. */
  private long readNanos;

  /** When the time spent on the catalog will have been matched by as much spent otherwise. */
  private long restedNanos;

  public Sealer(SealSource source, Target target, Demands demands, Offset offset) {
    this.source = source;
    this.target = target;
    this.demands = demands;
    this.offset = offset;
    readNanos = source.nanos();
    restedNanos = readNanos;
  }

  /**
   * Whether the stream goes on from the last seal. A slot alone does not show that: one that was
   * restored, made again or inherited by a lagging standby resumes without complaint. So the slot
   * is confirmed only up to the start of the last sealed commit, which a new stream must repeat
   * first.
   */
  public boolean rejoin() throws SQLException, InterruptedException {
    Anchor anchor = target.place().anchor();
    StreamedCommit first = null;
    while (anchor != null && first == null) {
      first = source.poll();
      if (first == null) {
        // On a server that was restored, and is idle, only a heartbeat brings a commit.
        source.nextBeat(demands);
      }
    }
    return first == null || first.anchor().equals(anchor);
  }

  /** Seals until the connection fails. */
  public void run() throws SQLException, InterruptedException {
    while (true) {
      // However many ask, a large catalog does not take all of one of the server's cores.
      LockSupport.parkNanos(Math.min(restedNanos - source.nanos() - BURST_NANOS, MAX_REST_NANOS));
      sealOnce();
    }
  }

  public void sealOnce() throws SQLException, InterruptedException {
    if (isChangingSteadily) {
      // This seal will be slow too, so it should meet every demand that the last one kept waiting.
      readNanos = source.nanos();
      demands.hurry();
    }
    Beat beat = awaitBeat();
    long firstNanos = source.nanos();
    for (int attempt = 1; ; attempt++) {
      // Mostly this one look is enough.
      look();
      StreamedCommit last = takeInUpTo(beat.heartbeat());
      awaitVisible();
      boolean hasChanged = !isCatalogKnown();
      boolean isLate = isLate(beat);
      if (isLate && !hasChanged) {
        lateBeats = maybeSealLate(last, beat) ? LateBeats.SEALED : LateBeats.DISCARDED;
        return;
      }
      if (hasChanged) {
        lateBeats = isLate ? LateBeats.DISCARDED : lateBeats;
        long startNanos = source.nanos();
        boolean isLast =
            !isLate
                && (isChangingSteadily
                    || (attempt >= MAX_ATTEMPTS && startNanos - firstNanos > MAX_ATTEMPTS_NANOS));
        target.readCatalog(isLast);
        readNanos = source.nanos();
        charge(startNanos);
        demands.hurry();
        if (!isLast) {
          beat = awaitBeat();
          continue;
        }
      }
      isChangingSteadily = hasChanged;
      lateBeats = hasChanged ? LateBeats.DISCARDED : LateBeats.SEALED_IF_OLD;
      close(last, beat);
      return;
    }
  }

  /** The demands of one that is of no use are met by a later one. */
  private Beat awaitBeat() throws SQLException, InterruptedException {
    while (true) {
      Beat beat = source.nextBeat(demands);
      if (beat != null && (!isLate(beat) || isWorthSealingLate(beat))) {
        if (beat.position() > streamedPosition) {
          return beat;
        }
        demands.hurry();
      }
    }
  }

  private boolean isLate(Beat beat) {
    return beat.sentNanos() - readNanos <= 0;
  }

  private boolean isWorthSealingLate(Beat beat) {
    return switch (lateBeats) {
      case SEALED_IF_OLD -> source.nanos() - beat.sentNanos() > LATE_NANOS;
      case SEALED -> true;
      case DISCARDED -> false;
    };
  }

  private void look() throws SQLException {
    long startNanos = source.nanos();
    sighting = source.look(target.fingerprint());
    unseen.removeIf(sighting.snapshot()::sees);
    charge(startNanos);
  }

  private boolean isCatalogKnown() {
    return sighting.hash().equals(target.fingerprint().hash());
  }

  private void charge(long startNanos) {
    long owedNanos = Math.clamp(restedNanos - startNanos, 0, BURST_NANOS);
    restedNanos = startNanos + owedNanos + 2 * (source.nanos() - startNanos);
  }

  private StreamedCommit takeInUpTo(SealSource.Heartbeat heartbeat)
      throws SQLException, InterruptedException {
    boolean isLookDue = false;
    while (true) {
      StreamedCommit commit = source.poll();
      if (commit == null) {
        continue;
      }
      streamedPosition = commit.endPosition();
      if (!sighting.snapshot().sees(commit.xid())) {
        unseen.add(commit.xid());
      }
      // Only a look that follows the stream's word of them takes these into account.
      unseen.addAll(commit.catalogWriters());
      isLookDue |= commit.followsCatalogChange();
      if (heartbeat.is(commit)) {
        return commit;
      }
      commits += commit.changes().isEmpty() ? 0 : 1;
      if (target.apply(commit) && isCatalogKnown()) {
        if (isLookDue) {
          look();
          isLookDue = false;
        }
        if (unseen.isEmpty() && isCatalogKnown()) {
          maybeSealEarly(commit);
        }
      }
    }
  }

  /**
   * Only a heartbeat may move the offset. A new stream takes the anchor's id for one that is no
   * older than the last heartbeat's.
   */
  private void maybeSealEarly(StreamedCommit commit) throws SQLException, InterruptedException {
    long walOffset = target.place().walOffset();
    long ts = commit.endPosition() + walOffset;
    Anchor last = target.place().anchor();
    if (ts <= target.closedTs()
        || last == null
        || commit.xid() - last.xid() < 0
        || offset.beyond(commit.endPosition(), target.closedTs()) != walOffset) {
      return;
    }
    Anchor anchor = commit.anchor();
    if (target.maybeSealEarly(
        ts, commits, new ResumePoint(walOffset, anchor), _ -> confirm(anchor))) {
      commits = 0;
    }
  }

  private void awaitVisible() throws SQLException, InterruptedException {
    for (int pauseMillis = 0; !unseen.isEmpty(); pauseMillis = Math.min(2 * pauseMillis + 1, 50)) {
      source.pause(pauseMillis);
      look();
    }
  }

  private void close(StreamedCommit heartbeat, Beat beat)
      throws SQLException, InterruptedException {
    long walOffset = offset.beyond(heartbeat.endPosition(), target.closedTs());
    Anchor anchor = heartbeat.anchor();
    target.seal(
        heartbeat.endPosition() + walOffset,
        commits,
        new ResumePoint(walOffset, anchor),
        proving(anchor, beat));
    commits = 0;
  }

  private boolean maybeSealLate(StreamedCommit heartbeat, Beat beat)
      throws SQLException, InterruptedException {
    long walOffset = offset.beyond(heartbeat.endPosition(), target.closedTs());
    ResumePoint place = new ResumePoint(walOffset, heartbeat.anchor());
    boolean isSealed =
        target.maybeSealLate(
            heartbeat.endPosition() + walOffset, commits, place, proving(heartbeat.anchor(), beat));
    commits = isSealed ? 0 : commits;
    return isSealed;
  }

  private LongConsumer proving(Anchor anchor, Beat beat) {
    return closedTs -> {
      confirm(anchor);
      demands.onProved(beat.sentNanos());
      demands.answer(beat.taken(), closedTs);
    };
  }

  private void confirm(Anchor anchor) {
    target.onceSynced(() -> source.confirm(anchor));
  }
}
