package tidemark.postgres.seal;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.StreamedCommit;

/**
 * Closes timestamps. The stream alone cannot: it is silent about schema changes, it delivers
 * commits that no query can see yet, and an idle one looks just like one from a deposed primary. So
 * a seal:
 *
 * <ol>
 *   <li>commits a heartbeat, which lies in the WAL after every write confirmed before it;
 *   <li>takes in the stream up to that heartbeat;
 *   <li>waits until PostgreSQL shows each of those commits to its own readers;
 *   <li>sees that the catalog is then as it was before the heartbeat, or else starts again;
 *   <li>gives the store all of it as one batch, which closes the heartbeat's position.
 * </ol>
 */
public final class Sealer {
  private static final long IDLE_PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final long BUSY_PERIOD_NANOS = 20 * Scheduler.MILLIS;
  private static final long MIN_REST_NANOS = Scheduler.MILLIS / 2;
  private static final long MAX_REST_NANOS = 100 * Scheduler.MILLIS;

  /** A stream that lags gets more heartbeats, or a proof would grow twice as old as the lag. */
  private static final long LAGGING_PERIOD_NANOS = 100 * Scheduler.MILLIS;

  private static final int MAX_HEARTBEATS = 20;

  /** After so many and so long the catalog is changing steadily, and those tables miss a seal. */
  private static final int MAX_ATTEMPTS = 2;

  private static final long MAX_ATTEMPTS_NANOS = 300 * Scheduler.MILLIS;

  /** When the server has gone back in time, timestamps also pass tokens that no seal covered. */
  private static final long LEAP = 1L << 32;

  /** A heartbeat, and the demands that were made before it. */
  private record Sent(SealSource.Heartbeat heartbeat, long taken, long nanos) {}

  private final SealSource source;
  private final Target target;
  private final Demands demands;

  /** The streamed transactions that no snapshot has shown yet. */
  private final List<Integer> unseen = new ArrayList<>();

  /** The heartbeats that the stream has yet to deliver, oldest first. */
  private final ArrayDeque<Sent> sent = new ArrayDeque<>();

  private long walOffset;
  private int commits;

  private @Nullable Snapshot lastSnapshot;
  private boolean isServerQuiet;

  /** The last seal gave up on confirming the catalog, so trying again would hold up every table. */
  private boolean isChangingSteadily;

  private long lookNanos;
  private long readNanos;
  private long beatNanos;

  public Sealer(SealSource source, Target target, Demands demands) {
    this.source = source;
    this.target = target;
    this.demands = demands;
    walOffset = target.place().walOffset();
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
    }
    return first == null || first.anchor().equals(anchor);
  }

  /** Seals until the connection fails. */
  public void run() throws SQLException, InterruptedException {
    while (true) {
      // However many ask, a large catalog does not take all of one of the server's cores.
      if (lookNanos + readNanos > MIN_REST_NANOS) {
        LockSupport.parkNanos(Math.min(lookNanos + readNanos, MAX_REST_NANOS));
      }
      readNanos = 0;
      if (sent.isEmpty()) {
        demands.await(isServerQuiet ? IDLE_PERIOD_NANOS : BUSY_PERIOD_NANOS);
      }
      sealOnce();
    }
  }

  public void sealOnce() throws SQLException, InterruptedException {
    long firstNanos = source.nanos();
    for (int attempt = 1; ; attempt++) {
      while (sent.isEmpty()) {
        beat();
      }
      Sent oldest = sent.remove();
      SealSource.Heartbeat heartbeat = oldest.heartbeat;
      // The stream is on its way meanwhile, and mostly this one look is enough.
      Fingerprint.Sighting sighting = look();
      isServerQuiet =
          lastSnapshot != null && sighting.snapshot().addsOnly(heartbeat.xid(), lastSnapshot);
      lastSnapshot = sighting.snapshot();
      StreamedCommit last = takeInUpTo(heartbeat, sighting.snapshot());
      sighting = awaitVisible(sighting);
      boolean hasChanged = !sighting.hash().equals(target.fingerprint().hash());
      if (hasChanged) {
        sent.clear();
        long startNanos = source.nanos();
        boolean isLast =
            isChangingSteadily
                || (attempt >= MAX_ATTEMPTS && startNanos - firstNanos > MAX_ATTEMPTS_NANOS);
        target.readCatalog(isLast);
        readNanos += source.nanos() - startNanos;
        if (!isLast) {
          continue;
        }
      }
      isChangingSteadily = hasChanged;
      close(last, oldest);
      return;
    }
  }

  private void beat() throws SQLException {
    long taken = demands.take();
    long startNanos = source.nanos();
    SealSource.Heartbeat heartbeat = source.beat();
    beatNanos = source.nanos();
    if (heartbeat != null) {
      sent.add(new Sent(heartbeat, taken, startNanos));
    }
  }

  private Fingerprint.Sighting look() throws SQLException {
    long startNanos = source.nanos();
    Fingerprint.Sighting sighting = source.look(target.fingerprint());
    lookNanos = source.nanos() - startNanos;
    return sighting;
  }

  private StreamedCommit takeInUpTo(SealSource.Heartbeat heartbeat, Snapshot snapshot)
      throws SQLException, InterruptedException {
    while (true) {
      if (source.nanos() - beatNanos > LAGGING_PERIOD_NANOS && sent.size() < MAX_HEARTBEATS) {
        beat();
      }
      StreamedCommit commit = source.poll();
      if (commit == null) {
        continue;
      }
      if (!snapshot.sees(commit.xid())) {
        unseen.add(commit.xid());
      }
      if (heartbeat.is(commit)) {
        return commit;
      }
      commits += commit.changes().isEmpty() ? 0 : 1;
      target.apply(commit);
    }
  }

  private Fingerprint.Sighting awaitVisible(Fingerprint.Sighting first)
      throws SQLException, InterruptedException {
    if (unseen.isEmpty()) {
      return first;
    }
    for (int pauseMillis = 0; !unseen.isEmpty(); pauseMillis = Math.min(2 * pauseMillis + 1, 50)) {
      source.pause(pauseMillis);
      unseen.removeIf(source.snapshot()::sees);
    }
    return look();
  }

  private void close(StreamedCommit heartbeat, Sent sending) throws InterruptedException {
    if (heartbeat.endPosition() + walOffset <= target.closedTs()) {
      walOffset = target.closedTs() + LEAP - heartbeat.endPosition();
    }
    Anchor anchor = heartbeat.anchor();
    target.seal(
        heartbeat.endPosition() + walOffset,
        commits,
        new ResumePoint(walOffset, anchor),
        closedTs -> {
          source.confirm(anchor);
          demands.onProved(sending.nanos);
          demands.answer(sending.taken, closedTs);
        });
    commits = 0;
  }
}
