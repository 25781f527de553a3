package tidemark.postgres.mirror;

import java.security.SecureRandom;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.seal.Demands;
import tidemark.postgres.seal.SealSource.Beat;
import tidemark.postgres.seal.SealSource.Heartbeat;
import tidemark.postgres.stream.ChangeStream;
import tidemark.postgres.stream.StreamedCommit;

/**
 * Sends heartbeats as they are demanded. Its lanes, each a connection and a thread, take turns, so
 * that a write need not wait for the round trip of a heartbeat that left just before it.
 */
final class HeartbeatSender {
  static final int LANES = 2;
  private static final long IDLE_PERIOD_NANOS = 50 * Scheduler.MILLIS;
  private static final long BUSY_PERIOD_NANOS = 10 * Scheduler.MILLIS;

  /** A stream that lags gets more heartbeats, or a proof would grow twice as old as the lag. */
  private static final long LAGGING_PERIOD_NANOS = 100 * Scheduler.MILLIS;

  /**
   * Until so many wait they keep their pace, or a flood's seals would be too large to be pushed.
   */
  private static final int LAGGING_UNTAKEN = 8;

  private static final int MAX_UNTAKEN = LAGGING_UNTAKEN + 18;

  /** One that waited for a dead standby for ever would keep its server process, too. */
  private static final int HEARTBEAT_SECONDS = 2;

  private static final String MOMENT =
      """
      SELECT pg_current_snapshot()::text, (extract(epoch FROM clock_timestamp()) * 1e6)::int8,
        extract(epoch FROM pg_conf_load_time())::text
      """;

  private static final String HEARTBEAT =
      """
      BEGIN;
      SELECT (pg_logical_emit_message(true, '%s', int8send(?)) - '0/0')::int8,
        pg_current_xact_id()::text::int8, pg_current_snapshot()::text
      WHERE NOT %s;
      SET LOCAL client_min_messages = warning;
      COMMIT;
      %s
      """
          .formatted(StreamedCommit.HEARTBEAT, Requirements.WRITES_WOULD_WAIT, MOMENT);

  /**
   * Its beat is null if a synchronous standby did not confirm it. A reload of the settings is the
   * one change that the WAL does not have.
   */
  record Reply(@Nullable Beat beat, Moment moment, boolean hasReloaded) {}

  /** What PostgreSQL showed, and its time since 1970 just afterwards. */
  record Moment(Snapshot snapshot, long micros) {
    static Moment read(Link link) throws SQLException {
      return link.one(MOMENT, Moment::of);
    }

    private static Moment of(ResultSet row) throws SQLException {
      return new Moment(Snapshot.parse(row.getString(1)), row.getLong(2));
    }
  }

  private static final class Sent {
    final long mark;
    final long taken;
    final long nanos = System.nanoTime();
    @Nullable Reply reply;
    boolean wasPeeked;

    Sent(long mark, long taken) {
      this.mark = mark;
      this.taken = taken;
    }
  }

  private final ChangeStream stream;

  /** The lane whose connection has the wires. */
  private final CompletableFuture<Lane> wired = new CompletableFuture<>();

  /** The lanes wait for these, since no heartbeat is of use until the catalog has been read. */
  private final CompletableFuture<Demands> start = new CompletableFuture<>();

  /** Guards the next two. It is fair, so that no lane stays idle for long. */
  private final Lock turn = new ReentrantLock(true);

  private long mark = new SecureRandom().nextLong();
  private long sentNanos = System.nanoTime() - IDLE_PERIOD_NANOS;

  // Guarded by this, as are the replies.
  private final ArrayDeque<Sent> untaken = new ArrayDeque<>();
  private @Nullable SQLException failure;
  private @Nullable Snapshot lastSnapshot;
  private boolean isServerQuiet;
  private int connectedLanes;

  /** Its lanes connect in the background. Once they have started, they end with the link. */
  HeartbeatSender(Link link, ChangeStream stream) {
    this.stream = stream;
    for (int i = 0; i < LANES; i++) {
      Thread.ofPlatform().name("postgres-heartbeat").daemon().start(() -> runLane(link));
    }
  }

  synchronized void awaitLanes() throws SQLException, InterruptedException {
    while (!await(() -> connectedLanes == LANES, IDLE_PERIOD_NANOS)) {
      // Each connection has a time limit of its own.
    }
  }

  private synchronized void onConnected() {
    connectedLanes++;
    notifyAll();
  }

  /** Lets the lanes' threads go, if it was never polled. */
  void abandon() {
    start.cancel(false);
  }

  private void runLane(Link link) {
    try {
      Lane lane = new Lane(link.openSibling());
      wired.complete(lane);
      onConnected();
      Demands demands = start.join();
      while (true) {
        lane.beat(awaitTurn(lane.link, demands));
      }
    } catch (SQLException e) {
      onFailure(e);
    } catch (InterruptedException | RuntimeException | OutOfMemoryError e) {
      onFailure(new SQLException("a heartbeat failed: " + e, e));
    }
  }

  /** In the order of sending; null if none comes in time. The first call starts them. */
  synchronized @Nullable Reply poll(Demands demands, long nanos)
      throws SQLException, InterruptedException {
    start.complete(demands);
    if (!await(() -> !untaken.isEmpty() && untaken.getFirst().reply != null, nanos)) {
      return null;
    }
    notifyAll();
    return untaken.remove().reply;
  }

  /**
   * The moment after the next heartbeat, which stays to be polled. Null if none is on its way, or
   * comes in time, or if it has been given before.
   */
  synchronized @Nullable Moment peek(long nanos) throws SQLException, InterruptedException {
    Sent next = untaken.peek();
    if (next == null || next.wasPeeked || !await(() -> next.reply != null, nanos)) {
      return null;
    }
    next.wasPeeked = true;
    return Objects.requireNonNull(next.reply).moment;
  }

  /** It goes between two heartbeats of one lane. Call it only after one has been polled. */
  Tripwires.Glance glance() throws SQLException {
    return wired.join().glance();
  }

  private synchronized boolean await(BooleanSupplier condition, long nanos)
      throws SQLException, InterruptedException {
    long untilNanos = System.nanoTime() + nanos;
    while (!condition.getAsBoolean()) {
      if (failure != null) {
        throw failure;
      }
      if (untilNanos - System.nanoTime() <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
    }
    return true;
  }

  private Sent awaitTurn(Link link, Demands demands) throws SQLException, InterruptedException {
    turn.lockInterruptibly();
    try {
      demands.await(sentNanos + awaitRoom(link) - System.nanoTime());
      Sent sent = new Sent(++mark, demands.take());
      sentNanos = sent.nanos;
      synchronized (this) {
        untaken.add(sent);
      }
      return sent;
    } finally {
      turn.unlock();
    }
  }

  /** Gives the period of the heartbeats that nobody asks for. */
  private synchronized long awaitRoom(Link link) throws SQLException, InterruptedException {
    while (untaken.size() >= LANES && !link.jdbc().isClosed()) {
      long periodNanos =
          untaken.size() < LAGGING_UNTAKEN ? BUSY_PERIOD_NANOS : LAGGING_PERIOD_NANOS;
      long leftNanos = sentNanos + periodNanos - System.nanoTime();
      if (leftNanos <= 0 && untaken.size() < MAX_UNTAKEN) {
        break;
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos > 0 ? leftNanos : LAGGING_PERIOD_NANOS);
    }
    return isServerQuiet ? IDLE_PERIOD_NANOS : BUSY_PERIOD_NANOS;
  }

  private synchronized void onReply(Sent sent, int xid, Reply reply) {
    Snapshot snapshot = reply.moment.snapshot();
    isServerQuiet = lastSnapshot != null && snapshot.addsOnly(xid, lastSnapshot);
    lastSnapshot = snapshot;
    sent.reply = reply;
    notifyAll();
  }

  private synchronized void onFailure(SQLException why) {
    failure = failure == null ? why : failure;
    notifyAll();
  }

  private final class Lane {
    private final Link link;
    private final Tripwires.Wires wires;
    private final PreparedStatement statement;

    /** It is fair, or heartbeats could keep a glance waiting. */
    private final Lock inUse = new ReentrantLock(true);

    private String loadTime = "";

    Lane(Link link) throws SQLException {
      this.link = link;
      wires = new Tripwires.Wires(link);
      statement = link.jdbc().prepareStatement(HEARTBEAT);
      statement.setQueryTimeout(HEARTBEAT_SECONDS);
    }

    Tripwires.Glance glance() throws SQLException {
      inUse.lock();
      try {
        return wires.glance();
      } finally {
        inUse.unlock();
      }
    }

    void beat(Sent sent) throws SQLException {
      inUse.lock();
      try {
        commit(sent);
      } finally {
        inUse.unlock();
      }
    }

    /**
     * A commit whose wait for a standby is cancelled succeeds, with only a warning. Warnings are
     * let through for the commit alone, since others, as of wraparound, say nothing of it.
     */
    private void commit(Sent sent) throws SQLException {
      statement.setLong(1, sent.mark);
      statement.execute();
      boolean isConfirmed = statement.getWarnings() == null;
      statement.getMoreResults();
      ResultSet row = statement.getResultSet();
      if (!row.next()) {
        throw new SQLException(Requirements.SYNCHRONOUS_NAMES.toString());
      }
      long position = row.getLong(1);
      int xid = (int) row.getLong(2);
      stream.onServer(position, Snapshot.parse(row.getString(3)));
      statement.getMoreResults();
      statement.getMoreResults();
      statement.getMoreResults();
      Beat beat = new Beat(new Heartbeat(xid, sent.mark), position, sent.taken, sent.nanos);
      ResultSet after = statement.getResultSet();
      after.next();
      boolean hasReloaded = !after.getString(3).equals(loadTime);
      loadTime = after.getString(3);
      onReply(sent, xid, new Reply(isConfirmed ? beat : null, Moment.of(after), hasReloaded));
    }
  }
}
