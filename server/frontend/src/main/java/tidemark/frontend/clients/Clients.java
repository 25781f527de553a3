package tidemark.frontend.clients;

import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Heap;
import tidemark.core.Metrics;
import tidemark.core.OpenFiles;
import tidemark.core.SqlException;

/**
 * Bounds a node's client connections, in number and in the memory that they hold together. When
 * they hold too much, the one that holds most is closed, so a few greedy clients cannot crowd out
 * the rest. Each event loop has its own, and they share both limits.
 */
public final class Clients {
  private static final Logger LOG = LoggerFactory.getLogger(Clients.class);

  /** A loop tells the others what it holds only when that has changed by so much. */
  private static final long REPORTED_STEP_BYTES = 64 << 10;

  private static final int SPARE_PLACES = 64;

  public static final long EASE_OFF_MILLIS = 100;
  private static final long BULK_BYTES = 128 << 10;

  private final Executor loop;
  private final int maxConnections;
  private final long maxBytes;
  private final Set<Account> accounts = new LinkedHashSet<>();
  private final List<Clients> loops;
  private final AtomicInteger connections;
  private final Semaphore refusals;
  private final LongAdder evicted;
  private final LongAdder refused;
  private final AtomicLong allReportedBytes;
  private final AtomicBoolean shrinkIsDue = new AtomicBoolean();
  private volatile long reportedBytes;
  private long heldBytes;
  private @Nullable Runnable onDrained;

  /** One connection's share. */
  public final class Account {
    private Client client;
    private long bytes;
    private boolean open = true;

    private Account(Client client) {
      this.client = client;
    }

    /** Passes the connection to the handler of its next phase. */
    public void handOver(Client next) {
      client = next;
    }

    /** States what the connection holds now. This may evict it, or another. */
    public void hold(long newBytes) {
      if (!open) {
        return;
      }
      heldBytes += newBytes - bytes;
      bytes = newBytes;
      report();
      if (isOverBudget()) {
        shrink();
      }
    }

    /** Whether it deals in large messages while the collector is behind, and so should pause. */
    public boolean shouldEaseOff() {
      return bytes >= BULK_BYTES && Heap.isShort();
    }

    public boolean isDraining() {
      return Clients.this.isDraining();
    }

    /** Closes the connection now, unless it is closed already. */
    public void evict(SqlException reason) {
      if (open) {
        Clients.evict(this, reason);
      }
    }

    public void close() {
      if (open) {
        open = false;
        heldBytes -= bytes;
        report();
        accounts.remove(this);
        connections.decrementAndGet();
        reportIfDrained();
      }
    }
  }

  /** For a node with one event loop. */
  public Clients(int maxConnections, long maxBytes, Metrics metrics) {
    this(Runnable::run, maxConnections, maxBytes, metrics);
  }

  public Clients(Executor loop, int maxConnections, long maxBytes, Metrics metrics) {
    this.loop = loop;
    allReportedBytes = new AtomicLong();
    this.maxConnections = maxConnections;
    this.maxBytes = maxBytes;
    loops = new CopyOnWriteArrayList<>(List.of(this));
    connections = new AtomicInteger();
    refusals = new Semaphore(OpenFiles.RESERVED / 16);
    metrics.gauge("tidemark_client_connections", "Open SQL and HTTP connections", connections::get);
    metrics.gauge(
        "tidemark_client_bytes",
        "Memory that connections hold: requests, prepared statements and unsent results",
        () -> loops.stream().mapToDouble(each -> each.heldBytes).sum());
    evicted =
        metrics.counter(
            "tidemark_client_evictions_total", "Connections closed for holding too much memory");
    refused =
        metrics.counter(
            "tidemark_client_refusals_total", "Connections refused because there were too many");
  }

  private Clients(Clients first, Executor loop) {
    this.loop = loop;
    allReportedBytes = first.allReportedBytes;
    maxConnections = first.maxConnections;
    maxBytes = first.maxBytes;
    loops = first.loops;
    connections = first.connections;
    refusals = first.refusals;
    evicted = first.evicted;
    refused = first.refused;
  }

  /** For another event loop. */
  public Clients beside(Executor otherLoop) {
    Clients other = new Clients(this, otherLoop);
    loops.add(other);
    return other;
  }

  /** Null if there is no room for another connection. */
  public @Nullable Account admit(Client client) {
    return admit(client, maxConnections);
  }

  /** Gives one of a few places beyond the limit, so that a full node still answers its probes. */
  public @Nullable Account admitBriefly(Client client) {
    return admit(client, maxConnections + SPARE_PLACES);
  }

  private @Nullable Account admit(Client client, int limit) {
    if (connections.incrementAndGet() > limit) {
      connections.decrementAndGet();
      refused.increment();
      return null;
    }
    Account account = new Account(client);
    accounts.add(account);
    return account;
  }

  /** Whether one that was not admitted may stay until it has spoken, to be refused in good form. */
  public boolean mayAwaitRefusal(Channel channel) {
    if (!refusals.tryAcquire()) {
      return false;
    }
    channel.closeFuture().addListener(_ -> refusals.release());
    return true;
  }

  public boolean isFull() {
    return connections.get() >= maxConnections;
  }

  public SqlException tooMany() {
    return new SqlException("53300", "too many connections: the limit is " + maxConnections);
  }

  public static SqlException shuttingDown() {
    return new SqlException("57P01", "the node is shutting down: connect to another");
  }

  public boolean isDraining() {
    return onDrained != null;
  }

  /** Closes each connection once it is idle, and reports when none is left. */
  public void drain(Runnable done) {
    onDrained = done;
    closeIdle();
    reportIfDrained();
  }

  /** For a drain or a {@link Bypass} that has just begun. */
  public void closeIdle() {
    List.copyOf(accounts).forEach(account -> account.client.closeWhenIdle());
  }

  public void evictAll() {
    List.copyOf(accounts).forEach(account -> evict(account, shuttingDown()));
  }

  private void reportIfDrained() {
    if (onDrained != null && accounts.isEmpty()) {
      onDrained.run();
    }
  }

  private void report() {
    if (Math.abs(heldBytes - reportedBytes) >= REPORTED_STEP_BYTES) {
      allReportedBytes.addAndGet(heldBytes - reportedBytes);
      reportedBytes = heldBytes;
    }
  }

  private boolean isOverBudget() {
    return allReportedBytes.get() - reportedBytes + heldBytes > maxBytes;
  }

  /** The loop that holds most closes its largest connections, until all are within the budget. */
  private void shrink() {
    while (isOverBudget()) {
      Clients heaviest =
          Collections.max(loops, Comparator.comparingLong(each -> each.reportedBytes));
      if (heaviest.reportedBytes > reportedBytes) {
        heaviest.shrinkSoon();
        return;
      }
      // Other loops may have shrunk since the first look, and left this one the heaviest with
      // little.
      if (accounts.isEmpty() || (heldBytes + REPORTED_STEP_BYTES) * loops.size() <= maxBytes) {
        return;
      }
      evictLargest();
    }
  }

  private void shrinkSoon() {
    if (shrinkIsDue.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            shrinkIsDue.set(false);
            shrink();
          });
    }
  }

  private void evictLargest() {
    Account largest = Collections.max(accounts, Comparator.comparingLong(account -> account.bytes));
    String cause =
        "connections hold more than their %d MiB of memory, and this one holds most (%d KiB)"
            .formatted(maxBytes >> 20, largest.bytes >> 10);
    LOG.warn("Closing {}: {}", largest.client, cause);
    evicted.increment();
    evict(largest, new SqlException("53200", cause));
  }

  private static void evict(Account account, SqlException reason) {
    account.close();
    account.client.evict(reason);
  }

  /** What has been written to a channel and not yet taken by its socket. */
  public static long unsentBytes(Channel channel) {
    if (!channel.isActive()) {
      return 0;
    }
    return channel.isWritable()
        ? channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable() + 1
        : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
  }
}
