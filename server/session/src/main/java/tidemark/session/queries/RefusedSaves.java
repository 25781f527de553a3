package tidemark.session.queries;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Allowance;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;

/** Counts and logs a node's writes that got 40001 for a stale read. Thread-safe. */
public final class RefusedSaves {
  private static final Logger LOG = LoggerFactory.getLogger(RefusedSaves.class);

  private static final String METRIC = "tidemark_stale_overwrites_total";
  private static final String HELP = "Writes refused because they changed a row that was stale";

  /** Further tables share the series that has no label. */
  static final int MAX_TABLES = 200;

  private static final int RECENT_SECONDS = 60;
  private static final double LINES_PER_SECOND = 0.1;
  private static final double BURST_SECONDS = 100;

  /** The refusals of the last minute, and the table of the latest. */
  public record Recent(long count, String table) {
    public void writeTo(ByteWriter out) {
      out.varLong(count).string(table);
    }

    public static Recent readFrom(ByteReader in) {
      return new Recent(in.varLong(), in.string());
    }
  }

  private final Metrics metrics;
  private final LongSupplier nanoTime;
  private final LongAdder ofFurtherTables;
  private final Map<String, LongAdder> byTable = new HashMap<>();
  private final Allowance lines = new Allowance(BURST_SECONDS);

  /** A ring whose newest count is that of {@link #second}. */
  private final long[] bySecond = new long[RECENT_SECONDS];

  private long second;
  private String latestTable = "";
  private long unlogged;

  RefusedSaves(Metrics metrics, LongSupplier nanoTime) {
    this.metrics = metrics;
    this.nanoTime = nanoTime;
    ofFurtherTables = metrics.counter(METRIC, HELP);
    second = nowSeconds();
  }

  /** The statement must have no values. */
  synchronized void add(String statement, String table) {
    if (byTable.size() < MAX_TABLES) {
      byTable.computeIfAbsent(table, _ -> metrics.counter(METRIC, HELP, "table", table));
    }
    byTable.getOrDefault(table, ofFurtherTables).increment();
    advance();
    bySecond[Math.floorMod(second, RECENT_SECONDS)]++;
    latestTable = table;
    if (lines.tryTake(LINES_PER_SECOND, nanoTime.getAsLong())) {
      LOG.info(
          "Refused a write to a stale row of {}{}: {}",
          oneLine(table),
          unlogged == 0 ? "" : ", after " + unlogged + " more that were not logged",
          oneLine(statement));
      unlogged = 0;
    } else {
      unlogged++;
    }
  }

  public synchronized Recent recent() {
    advance();
    long count = Arrays.stream(bySecond).sum();
    return new Recent(count, count == 0 ? "" : latestTable);
  }

  private void advance() {
    long now = nowSeconds();
    for (long passed = Math.max(second, now - RECENT_SECONDS) + 1; passed <= now; passed++) {
      bySecond[Math.floorMod(passed, RECENT_SECONDS)] = 0;
    }
    second = now;
  }

  private long nowSeconds() {
    return Math.floorDiv(nanoTime.getAsLong(), Scheduler.SECONDS);
  }

  /** A quoted name may hold a line break. */
  private static String oneLine(String text) {
    return text.replaceAll("\\p{Cntrl}", " ");
  }
}
