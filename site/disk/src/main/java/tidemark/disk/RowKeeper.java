package tidemark.disk;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.disk.Format.Contents;
import tidemark.disk.blocks.TreeWriter;
import tidemark.log.BulkChange;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.KeyChange;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.RowPatch;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.origin.LogMark;
import tidemark.origin.Slice;
import tidemark.results.BulkRewrites;
import tidemark.rows.Entries;
import tidemark.rows.SliceReplay;
import tidemark.sql.Errors;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;

/**
 * Keeps an open store's rows current from the log. Between two runs of jobs, which is when it may
 * be saved, the store holds exactly the rows of its coverage as at its timestamp.
 */
final class RowKeeper {
  private static final int MAX_REWRITTEN_BYTES = 16 << 20;
  private static final int BYTES_PER_BULK_WRITE = 256 << 10;

  /** A hole beyond these is not repaired, and is fetched if a read meets it. */
  private static final int MAX_AWAITED_ROWS = 1 << 16;

  private final TreeWriter rows;

  /** For each hole that a repair may fill, the commit that left it. */
  private final Map<KeyRange, Long> awaited = new HashMap<>();

  private UUID epoch;
  private List<LogMark> marks;
  private long ts;
  private Plans plans;
  private Spans coverage;

  /** The rows must have these contents. */
  RowKeeper(TreeWriter rows, Contents contents) {
    this.rows = rows;
    this.epoch = contents.epoch();
    this.marks = contents.marks();
    this.ts = contents.ts();
    this.plans = new Plans(contents.catalog());
    this.coverage = contents.coverage();
  }

  Contents contents() {
    return new Contents(epoch, marks, ts, plans.catalog(), coverage);
  }

  void reach(UUID newEpoch, List<LogMark> newMarks) {
    marks = newMarks;
    epoch = newEpoch;
  }

  void run(List<DiskJob> jobs) {
    for (DiskJob job : jobs) {
      switch (job) {
        case DiskJob.Apply(Frame frame) -> apply(frame);
        case DiskJob.Repair(Frame repair) -> repair(repair);
        case DiskJob.Keep(Slice slice, var log) -> {
          Slice current = ts <= log.closedTs() ? SliceReplay.at(slice, log, ts) : null;
          if (current != null && plans.catalog().tableOfIndex(slice.range().indexId()) != null) {
            keep(current);
          }
        }
        case DiskJob.Drop(KeyRange range) -> drop(range);
      }
    }
  }

  private void apply(Frame frame) {
    if (frame.afterTs() > ts) {
      throw new IllegalStateException("the log has a gap after " + ts);
    }
    List<LogRecord> records = frame.records();
    records.removeIf(record -> record.commitTs() <= ts);
    for (LogRecord record : records) {
      switch (record) {
        case RowChange change -> apply(change);
        case BulkChange bulk -> apply(bulk);
        case Touch _, Passing _, Clock _ -> {}
        case SchemaChange schema -> adopt(schema.applyTo(plans.catalog()));
      }
    }
    ts = Math.max(ts, frame.closedTs());
  }

  private void apply(RowChange change) {
    byte[] patched = patched(change);
    KeyChange.forEach(
        change, one -> apply(one, KeyChange.isUnknown(one.after()) ? patched : one.after()));
  }

  /** The new row, if the change is a patch and any index here has the old one. */
  private byte[] patched(RowChange change) {
    RowPatch patch = change.patch();
    if (patch == null) {
      return KeyChange.UNKNOWN;
    }
    for (RowChange.IndexKeys keys : change.keys()) {
      byte[] row =
          keys.oldKey() == null
              ? KeyChange.UNKNOWN
              : patch.apply(rowAt(keys.indexId(), keys.oldKey()));
      if (!KeyChange.isUnknown(row)) {
        return row;
      }
    }
    return KeyChange.UNKNOWN;
  }

  private byte[] rowAt(int indexId, byte[] key) {
    if (coverage.holder(indexId, key) == null) {
      return KeyChange.UNKNOWN;
    }
    ByteWriter found = new ByteWriter();
    rows.read(KeyRange.prefix(indexId, key), 1, found);
    Entries entry = Entries.of(found.array(), 0, found.size());
    return entry.next() && entry.compareKeyTo(key) == 0 && !entry.isHole()
        ? entry.row()
        : KeyChange.UNKNOWN;
  }

  private void apply(KeyChange change, byte[] row) {
    if (!awaited.isEmpty()) {
      awaited.remove(keyOf(change));
    }
    if (coverage.holder(change.indexId(), change.key()) != null) {
      rows.put(change.indexId(), change.key(), KeyChange.isAbsent(row) ? null : row);
      if (KeyChange.isUnknown(row) && awaited.size() < MAX_AWAITED_ROWS) {
        awaited.put(keyOf(change), change.commitTs());
      }
    }
  }

  private static KeyRange keyOf(KeyChange change) {
    return KeyRange.prefix(change.indexId(), change.key());
  }

  private void adopt(Catalog catalog) {
    plans = new Plans(catalog);
    for (int indexId : coverage.indexes()) {
      if (catalog.tableOfIndex(indexId) == null) {
        drop(KeyRange.all(indexId));
      }
    }
  }

  private void apply(BulkChange bulk) {
    Supplier<RowRewrite> rewrites = BulkRewrites.of(bulk, plans);
    Spans changed = Spans.NONE;
    for (KeyRange range : bulk.ranges()) {
      changed = changed.with(range);
    }
    for (KeyRange range : changed.ranges()) {
      // A repair would bring a row from before the statement.
      awaited.keySet().removeIf(range::overlaps);
      if (rewrites == null || bulk.reorderedIndexes().contains(range.indexId())) {
        drop(range);
      } else {
        coverage.within(range).forEach(part -> rewrite(part, rewrites.get()));
      }
    }
  }

  private void rewrite(KeyRange range, RowRewrite statement) {
    if (!statement.maySelect(range)) {
      return;
    }
    try {
      for (byte[] low = range.low(); Arrays.compareUnsigned(low, range.high()) < 0; ) {
        low = rewriteStart(new KeyRange(range.indexId(), low, range.high()), statement);
      }
    } catch (SqlException _) {
      // They have grown too much, or cannot be trusted, as it succeeded at home on the same rows.
      drop(range);
    }
  }

  /** Gives the key that it got to. */
  private byte[] rewriteStart(KeyRange range, RowRewrite statement) {
    ByteWriter before = new ByteWriter();
    KeyRange part = rows.read(range, BYTES_PER_BULK_WRITE, before);
    ByteWriter after = new ByteWriter(before.size());
    boolean differs = false;
    for (Entries entry = Entries.of(before.array(), 0, before.size()); entry.next(); ) {
      differs |= entry.rewriteTo(after, statement);
      if (after.size() > MAX_REWRITTEN_BYTES) {
        throw Errors.limit("the rows have grown too much to be rewritten");
      }
    }
    if (differs) {
      rows.replace(part, after.toBytes());
    }
    return part.high();
  }

  private void repair(Frame repair) {
    for (LogRecord record : repair.records()) {
      if (record instanceof RowChange row) {
        KeyChange.forEach(row, this::fillHole);
      }
    }
  }

  private void fillHole(KeyChange change) {
    if (change.after().length > 0 && awaited.remove(keyOf(change), change.commitTs())) {
      apply(change, change.after());
    }
  }

  private void keep(Slice slice) {
    rows.replace(slice.range(), slice.entries());
    coverage = coverage.with(slice.range());
  }

  private void drop(KeyRange range) {
    if (!coverage.within(range).isEmpty()) {
      coverage = coverage.without(range);
      rows.replace(range, new byte[0]);
    }
  }
}
