package tidemark.postgres.stream;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import tidemark.core.ByteWriter;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.connect.CopyReader;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.sql.catalog.Origin;

/**
 * One connection to the slot. When its reader falls behind it stops reading, and so does the
 * server.
 */
public final class ChangeStream implements AutoCloseable {
  private static final int MAX_QUEUED_BYTES = 32 << 20;
  private static final int COMMIT_BYTES = 400;
  private static final int HEADER_BYTES = 25;
  private static final int SENT_AT = 17;
  private static final long REPORT_NANOS = 250 * Scheduler.MILLIS;

  private static final Duration DROP_PATIENCE = Duration.ofSeconds(10);

  /** Small blocks, so that a large transaction is noticed early and holds up others briefly. */
  private static final List<String> SETTINGS =
      List.of("logical_decoding_work_mem=1MB", "wal_sender_timeout=10000", CatalogCommits.SETTING);

  private final Link link;
  private final String slot;
  private final int serverProcess;
  private final CopyDual wire;
  private final Assembler assembler;
  private final CatalogCommits catalogCommits;
  private final BlockingQueue<StreamedCommit> commits = new LinkedBlockingQueue<>();
  private final CopyReader reader;
  private final FloodDelay delay;
  private final Semaphore room = new Semaphore(MAX_QUEUED_BYTES);
  private final Thread thread =
      Thread.ofPlatform().name("postgres-stream").daemon().unstarted(this::run);

  /** By places in the WAL, the id below which every transaction had ended by then. */
  private final NavigableMap<Long, Long> endedBelow = new ConcurrentSkipListMap<>();

  private volatile StreamWatcher watcher = StreamWatcher.NONE;
  private volatile boolean isDroppingSlot;
  private volatile long horizon;
  private volatile long confirmedPosition;
  private volatile @Nullable SQLException failure;

  private ChangeStream(Link link, String slot, long position, Assembler assembler)
      throws SQLException {
    this.link = link;
    this.slot = slot;
    this.assembler = assembler;
    serverProcess = link.jdbc().unwrap(PGConnection.class).getBackendPID();
    catalogCommits = new CatalogCommits(link.jdbc().getMetaData().getDatabaseMajorVersion());
    wire =
        link.copying()
            .copyDual(
                """
                START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', publication_names '%s', \
                binary 'true', streaming 'true', messages 'true')\
                """
                    .formatted(
                        slot, Origin.formatPosition(position), link.cluster().publication()));
    reader = new CopyReader(link, wire, catalogCommits::onNotice);
    delay = new FloodDelay(System.nanoTime(), reader::bufferBytes);
  }

  /** Starts with the commit at a position, or wherever the slot stands if that is later. */
  public static ChangeStream open(
      PostgresUrl url, String name, String slot, long position, Assembler assembler)
      throws SQLException {
    Link link = Link.openReplication(url, name, SETTINGS);
    try {
      ChangeStream stream = new ChangeStream(link, slot, position, assembler);
      stream.thread.start();
      return stream;
    } catch (SQLException e) {
      link.close();
      throw e;
    }
  }

  public int serverProcess() {
    return serverProcess;
  }

  /** It hears of nothing that has been read already. */
  public void watch(StreamWatcher newWatcher) {
    watcher = newWatcher;
  }

  /** Null if no commit comes in time. */
  public @Nullable StreamedCommit poll(long nanos) throws SQLException, InterruptedException {
    StreamedCommit commit = commits.poll(nanos, TimeUnit.NANOSECONDS);
    SQLException failed = failure;
    if (commit != null) {
      room.release(weight(commit));
      Map<Long, Long> passed = endedBelow.headMap(commit.anchor().position());
      passed.values().forEach(xid -> horizon = xid);
      passed.clear();
    } else if (failed != null) {
      throw failed;
    }
    return commit;
  }

  /** The next large transaction to have begun, or null. It comes before its commit does. */
  public @Nullable Preview pollPreview() {
    return assembler.pollPreview();
  }

  /** Lets the server forget every commit before this one. Any thread may call it. */
  public void confirm(Anchor anchor) {
    confirmedPosition = anchor.position();
  }

  /** Says where the server's WAL ends just now, and what it shows. Any thread may call it. */
  public void onServer(long position, Snapshot snapshot) {
    assembler.onServer(position, snapshot);
    catalogCommits.onServer(snapshot);
    endedBelow.put(position, snapshot.xmin());
  }

  /**
   * Every transaction with an earlier id has ended before the last commit that was polled; or 0.
   */
  public long horizon() {
    return horizon;
  }

  /** Ends the stream at its next message, and drops the slot through the same connection. */
  public void dropSlot() {
    isDroppingSlot = true;
    room.release(MAX_QUEUED_BYTES);
    try {
      thread.join(DROP_PATIENCE);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    try {
      long reportedNanos = System.nanoTime();
      for (byte[] message; (message = reader.next()) != null; ) {
        if (isDroppingSlot) {
          reader.abandon();
          link.execute("DROP_REPLICATION_SLOT " + slot);
          break;
        }
        boolean isAsked = message[0] == 'k' && message[message.length - 1] != 0;
        if (reader.wasCut()) {
          assembler.acceptCut(ByteBuffer.wrap(message).position(HEADER_BYTES));
        } else if (message[0] == 'w') {
          take(ByteBuffer.wrap(message).position(HEADER_BYTES));
        } else if (message[0] == 'k' && !catalogCommits.arePending()) {
          watcher.onReached(ByteBuffer.wrap(message).getLong(1));
        }
        if (isAsked || System.nanoTime() - reportedNanos > REPORT_NANOS) {
          report();
          reportedNanos = System.nanoTime();
        }
      }
      failure = new SQLException("PostgreSQL ended the stream");
    } catch (SQLException e) {
      failure = e;
    } catch (InterruptedException | RuntimeException | OutOfMemoryError e) {
      failure = new SQLException("the stream failed: " + e, e);
    } finally {
      link.close();
    }
  }

  private void take(ByteBuffer message) throws InterruptedException {
    if (message.get(message.position()) == 'E') {
      assembler.tablesOfBlock().forEach(watcher::onUnfinished);
    }
    StreamedCommit commit = assembler.accept(message);
    long nowNanos = System.nanoTime();
    assembler.onRead(message.getLong(1), nowNanos);
    if (commit != null) {
      commit = catalogCommits.mark(commit);
      delay.onCommit(commit.anchor().micros(), message.getLong(SENT_AT));
      watcher.onCommit(commit);
      room.acquire(weight(commit));
      commits.add(commit);
    }
    long waitNanos =
        delay.nanosAfter(
            reader.noticeBytes() + message.limit(), message.getLong(SENT_AT), nowNanos);
    if (waitNanos > 0) {
      LockSupport.parkNanos(waitNanos);
    }
  }

  private static int weight(StreamedCommit commit) {
    return (int) Math.min(COMMIT_BYTES + commit.bytes(), MAX_QUEUED_BYTES);
  }

  /** What has been written, flushed and applied; then no time, and no request for a reply. */
  private void report() throws SQLException {
    long position = confirmedPosition;
    ByteWriter status = new ByteWriter().int8('r').int64(position).int64(position).int64(position);
    status.int64(0).bool(false);
    wire.writeToCopy(status.array(), 0, status.size());
    wire.flushCopy();
  }

  @Override
  public void close() {
    link.close();
    thread.interrupt();
  }
}
