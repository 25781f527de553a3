package tidemark.gateway.lending;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.gateway.lending.Pool.Borrower;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.GraphKeeper;

/** Judges whether those who wait can still hope for a connection, and refuses the others. */
public final class Shedding {
  private static final long MAX_WAITING_BYTES = 128 << 20;

  private final Pool pool;
  private final ConnectionStates stock;
  private final Matching matching;
  private final LongAdder shedCount;

  /** By role, when a statement of a writer's last ended, if that was lately. */
  private final Map<String, Long> progress = new HashMap<>();

  private long progressNanos;

  Shedding(Pool pool, ConnectionStates stock, Matching matching, Metrics metrics) {
    this.pool = pool;
    this.stock = stock;
    this.matching = matching;
    progressNanos = pool.scheduler.nowNanos() - WaitQueue.MAX_WAIT_NANOS;
    shedCount = metrics.counter("tidemark_pool_shed_total", "Sessions that waited for one in vain");
  }

  void heedLocks(Borrower borrower) {
    LockWaits.Verdict verdict =
        pool.lockWaits.judge(
            borrower.topic(), borrower.opening().readers() == Note.Readers.CROWDED);
    if (verdict == LockWaits.Verdict.REFUSE
        || (verdict == LockWaits.Verdict.HURRY
            && (borrower.topic() == WaitQueue.HURRIED
                || pool.guardsSetConfig
                || !borrower.tryToHurry()))) {
      shed(borrower, Pool.LOCKED_OUT);
    }
  }

  /** PostgreSQL has answered a group on a lent connection. */
  public void onProgress(ServerConnection connection) {
    WaitQueue.Line line = stock.lent.get(connection);
    // A pinned one comes no nearer to being free.
    if (line != null && line.need() == Note.Need.WRITE && !stock.pinned.contains(connection)) {
      progressNanos = pool.scheduler.nowNanos();
      progress.put(connection.login.user(), progressNanos);
    }
  }

  /** What is to be expected of the connections for which a borrower waits. */
  public WaitQueue.Outlook outlookOf(Borrower borrower) {
    if (pool.backoff.outage() != null) {
      return WaitQueue.Outlook.NO_PRIMARY;
    }
    boolean isMoving =
        pool.lockWaits.moves(borrower.topic())
            || (matching.holdsBack(borrower)
                ? !pool.lockWaits.holdsBack(borrower.topic())
                    && progress.containsKey(borrower.opening().login().user())
                : pool.scheduler.nowNanos() - progressNanos < WaitQueue.MAX_WAIT_NANOS);
    return isMoving ? WaitQueue.Outlook.MOVING : WaitQueue.Outlook.STUCK;
  }

  void shedOverdue() {
    long nowNanos = pool.scheduler.nowNanos();
    progress.values().removeIf(nanos -> nowNanos - nanos > WaitQueue.MAX_WAIT_NANOS);
    GraphKeeper.Look look = pool.watches.mirrored.lastLook();
    if (look != null) {
      pool.readLimit.onServer(look.server());
    }
    pool.queue.review().forEach(this::shed);
    long bytes = 0;
    for (Borrower waiting : pool.queue.all()) {
      long deadlineNanos = waiting.state().deadlineNanos;
      if (deadlineNanos != 0 && nowNanos - deadlineNanos > 0) {
        waiting.refuse(Pool.cancelled("statement timeout"));
      } else if (bytes + waiting.waitingBytes() > MAX_WAITING_BYTES) {
        shed(waiting);
      } else {
        bytes += waiting.waitingBytes();
      }
    }
  }

  void shed(Borrower borrower) {
    shed(borrower, whyNotServed(borrower));
  }

  void shed(Borrower borrower, String problem) {
    shedCount.increment();
    pool.complain("Shedding statements: " + problem);
    borrower.refuse(Pool.notSent(problem));
  }

  /** For one whose site can wait no longer. */
  public SqlException tooLate() {
    return Pool.notSent(
        Objects.requireNonNullElse(
            pool.backoff.outage(),
            "it has waited too long, first for home and then for a connection"));
  }

  private String whyNotServed(Borrower borrower) {
    String cause = pool.backoff.outage();
    if (cause != null) {
      return cause;
    }

    if (borrower.topic() == WaitQueue.HURRIED || pool.lockWaits.holdsBack(borrower.topic())) {
      return Pool.LOCKED_OUT;
    }
    if (matching.holdsBack(borrower)) {
      return "all connections that its database or its password allows are in use";
    }
    return borrower.need() == Note.Need.WRITE
        ? "all connections to PostgreSQL are in use (this home node has " + pool.quota.size() + ")"
        : "PostgreSQL has no room for more reads";
  }
}
