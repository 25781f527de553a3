package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.Commit;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Seal;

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
final class Sealer {
  private static final long IDLE_PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final long BUSY_PERIOD_NANOS = 20 * Scheduler.MILLIS;
  private static final long MAX_REST_NANOS = 200 * Scheduler.MILLIS;

  /** A stream that lags gets more heartbeats, or a proof would grow twice as old as the lag. */
  private static final long LAGGING_PERIOD_NANOS = 100 * Scheduler.MILLIS;

  private static final int MAX_HEARTBEATS = 20;

  /** After this many the catalog is taken to be changing steadily, and those tables are let go. */
  private static final int MAX_ATTEMPTS = 3;

  /** When the server has gone back in time, timestamps also pass tokens that no seal covered. */
  private static final long LEAP = 1L << 32;

  /** A heartbeat, and the demands that were made before it. */
  private record Sent(Source.Heartbeat heartbeat, long taken, long nanos) {}

  private final Source source;
  private final Intake intake;
  private final Tables tables;
  private final Demands demands;
  private final Mirror.Counters counters;

  /** The streamed transactions that no snapshot has shown yet. */
  private final List<Integer> unseen = new ArrayList<>();

  /** The heartbeats that the stream has yet to deliver, oldest first. */
  private final ArrayDeque<Sent> sent = new ArrayDeque<>();

  private long walOffset;
  private int commits;

  /** The last snapshot at which the catalog was known to be as {@link #tables} has it. */
  private @Nullable Snapshot checked;

  private boolean isServerQuiet;
  private long lookNanos;
  private long readNanos;
  private long beatNanos;

  Sealer(Source source, Intake intake, Tables tables, Demands demands, Mirror.Counters counters) {
    this.source = source;
    this.intake = intake;
    this.tables = tables;
    this.demands = demands;
    this.counters = counters;
    walOffset = Place.decode(intake.position()).walOffset();
  }

  /** Seals until the connection fails. */
  void run() throws SQLException, InterruptedException {
    while (true) {
      // However many ask, the catalog takes less than half of one of the server's cores.
      LockSupport.parkNanos(Math.min(lookNanos + readNanos, MAX_REST_NANOS));
      readNanos = 0;
      if (sent.isEmpty()) {
        demands.await(isServerQuiet ? IDLE_PERIOD_NANOS : BUSY_PERIOD_NANOS);
      }
      sealOnce();
    }
  }

  void sealOnce() throws SQLException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      while (sent.isEmpty()) {
        beat();
      }
      Sent oldest = sent.remove();
      Source.Heartbeat heartbeat = oldest.heartbeat;
      // The stream is on its way meanwhile, and mostly this one look is enough.
      Fingerprint.Sighting sighting = lookAfter(heartbeat);
      Commit last = takeInUpTo(heartbeat, sighting.snapshot());
      sighting = awaitVisible(sighting);
      ServerCatalog before = tables.server();
      if (sighting.hash().equals(before.fingerprint().hash())) {
        checked = sighting.snapshot();
      } else {
        checked = null;
        sent.clear();
        long startNanos = System.nanoTime();
        tables.adopt(source.readChangedCatalog());
        readNanos += System.nanoTime() - startNanos;
        if (attempt < MAX_ATTEMPTS) {
          continue;
        }
        tables.dropChangedSince(before);
      }
      close(last, oldest);
      return;
    }
  }

  private void beat() throws SQLException {
    long taken = demands.take();
    long startNanos = System.nanoTime();
    Source.Heartbeat heartbeat = source.beat();
    beatNanos = System.nanoTime();
    if (heartbeat != null) {
      sent.add(new Sent(heartbeat, taken, startNanos));
    }
  }

  /** The catalog cannot have changed if nothing but heartbeats has committed. */
  private Fingerprint.Sighting lookAfter(Source.Heartbeat heartbeat) throws SQLException {
    Snapshot earlier = checked;
    lookNanos = 0;
    if (earlier != null && isServerQuiet) {
      Snapshot snapshot = source.snapshot();
      if (snapshot.addsOnly(heartbeat.xid(), earlier)) {
        return new Fingerprint.Sighting(snapshot, tables.server().fingerprint().hash());
      }
    }
    Fingerprint.Sighting sighting = look();
    isServerQuiet = earlier != null && sighting.snapshot().addsOnly(heartbeat.xid(), earlier);
    return sighting;
  }

  private Fingerprint.Sighting look() throws SQLException {
    long startNanos = System.nanoTime();
    Fingerprint.Sighting sighting = source.look(tables.server().fingerprint());
    lookNanos = System.nanoTime() - startNanos;
    counters.fingerprints().increment();
    return sighting;
  }

  private Commit takeInUpTo(Source.Heartbeat heartbeat, Snapshot snapshot)
      throws SQLException, InterruptedException {
    while (true) {
      if (System.nanoTime() - beatNanos > LAGGING_PERIOD_NANOS && sent.size() < MAX_HEARTBEATS) {
        beat();
      }
      Commit commit = source.poll();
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
      tables.apply(commit);
    }
  }

  private Fingerprint.Sighting awaitVisible(Fingerprint.Sighting first)
      throws SQLException, InterruptedException {
    if (unseen.isEmpty()) {
      return first;
    }
    for (int pauseMillis = 0; !unseen.isEmpty(); pauseMillis = Math.min(2 * pauseMillis + 1, 50)) {
      Thread.sleep(pauseMillis);
      source.watch();
      unseen.removeIf(source.snapshot()::sees);
    }
    return look();
  }

  private void close(Commit heartbeat, Sent sending) throws InterruptedException {
    if (heartbeat.endPosition() + walOffset <= intake.closedTs()) {
      walOffset = intake.closedTs() + LEAP - heartbeat.endPosition();
    }
    Anchor anchor = heartbeat.anchor();
    Tables.Batch batch = tables.gather(walOffset);
    intake.seal(
        new Seal(
            heartbeat.endPosition() + walOffset,
            commits,
            batch.deltas(),
            batch.schema(),
            batch.keptIndexes(),
            new Place(walOffset, anchor).encode()),
        closedTs -> {
          source.confirm(anchor);
          demands.onProved(sending.nanos);
          demands.answer(sending.taken, closedTs);
        });
    tables.onSealed();
    commits = 0;
    counters.seals().increment();
  }
}
