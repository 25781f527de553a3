package tidemark.feed;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowPatch;

/**
 * The bytes a second that each table's row changes put on a link, in each {@link Detail}. Bytes are
 * always counted. What they come to when cut down and compressed is found on a sample, and only if
 * somebody asks.
 */
final class TableWeights {
  /** Rates are averaged over about four of these. */
  private static final long PERIOD_NANOS = 250 * Scheduler.MILLIS;

  private static final double KEPT_EACH_PERIOD = 0.75;
  private static final int SAMPLE_BYTES = 16 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 16;

  /** A table that has become lighter than this is forgotten. */
  private static final double LEAST_BYTES_PER_SECOND = 100;

  private static final class Table {
    double bytesPerSecond;
    long periodBytes;
    List<LogRecord> sample = new ArrayList<>();
    long sampleBytes;
    @Nullable Map<Detail, Double> ratios;
  }

  private final Map<Integer, Table> tables = new HashMap<>();
  private long periodStartNanos;

  void add(List<LogRecord> records, long nowNanos) {
    advance(nowNanos);
    for (LogRecord record : records) {
      if (record instanceof RowChange change) {
        add(change, tables.computeIfAbsent(change.table(), _ -> new Table()));
      }
    }
  }

  private static void add(RowChange change, Table table) {
    long bytes = bytes(change);
    if (table.periodBytes == 0) {
      table.sample = new ArrayList<>();
      table.sampleBytes = 0;
      table.ratios = null;
    }
    table.periodBytes += bytes;
    if (table.sampleBytes < SAMPLE_BYTES) {
      table.sample.add(change);
      table.sampleBytes += bytes;
    }
  }

  /** By the id of each table's primary index. */
  Map<Integer, Map<Detail, Double>> bytesPerSecond(long nowNanos) {
    advance(nowNanos);
    Map<Integer, Map<Detail, Double>> all = new TreeMap<>();
    tables.forEach(
        (id, table) -> {
          Map<Detail, Double> rates = new EnumMap<>(ratios(id, table));
          rates.replaceAll((_, ratio) -> ratio * table.bytesPerSecond);
          all.put(id, rates);
        });
    return all;
  }

  private void advance(long nowNanos) {
    long nanos = nowNanos - periodStartNanos;
    if (nanos < PERIOD_NANOS) {
      return;
    }
    periodStartNanos = nowNanos;
    double kept = Math.pow(KEPT_EACH_PERIOD, (double) nanos / PERIOD_NANOS);
    for (Table table : tables.values()) {
      double rate = (double) table.periodBytes * Scheduler.SECONDS / nanos;
      table.bytesPerSecond = kept * table.bytesPerSecond + (1 - kept) * rate;
      table.periodBytes = 0;
    }
    tables.values().removeIf(table -> table.bytesPerSecond < LEAST_BYTES_PER_SECOND);
  }

  private static Map<Detail, Double> ratios(int id, Table table) {
    if (table.ratios == null) {
      Map<Detail, Double> ratios = new EnumMap<>(Detail.class);
      for (Detail detail : Detail.values()) {
        List<LogRecord> records =
            Detail.reduce(table.sample, detail == Detail.ROWS ? Map.of() : Map.of(id, detail));
        int bytes = FeedCodec.compress(Frame.of(0, 0, records).encoded()).length;
        ratios.put(detail, (double) bytes / table.sampleBytes);
      }
      table.ratios = ratios;
    }
    return table.ratios;
  }

  private static long bytes(RowChange change) {
    long bytes = RECORD_OVERHEAD_BYTES + length(change.oldRow()) + length(change.newRow());
    for (RowChange.IndexKeys keys : change.keys()) {
      bytes += length(keys.oldKey()) + length(keys.newKey());
    }
    RowPatch patch = change.patch();
    return patch == null ? bytes : bytes + patch.oldImage().length + patch.newImage().length;
  }

  private static long length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
