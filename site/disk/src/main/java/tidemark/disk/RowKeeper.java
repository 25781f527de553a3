package tidemark.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.disk.Format.Contents;
import tidemark.disk.Store.Cursor;
import tidemark.disk.Store.Edit;
import tidemark.disk.Store.Snapshot;
import tidemark.log.BulkChange;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.KeyChange;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.log.RowPatch;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.origin.Slice;
import tidemark.results.BulkRewrites;
import tidemark.rows.Entries;
import tidemark.rows.SliceReplay;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plans;

/**
 * Keeps an open store's rows current from the log.
 *
 * <p>After every single write, the store holds exactly the rows of its saved coverage as at its
 * saved timestamp, so it does not matter which write a crash takes it back to. Row changes and
 * slices go in one write with the timestamp. A bulk change may be too large for that: its ranges
 * leave the saved coverage first, and return to it with the timestamp that includes the change.
 * Rows outside the coverage mean nothing, and are cleared before it takes their range in again.
 */
final class RowKeeper {
  private static final int BYTES_PER_BULK_WRITE = 16 << 10;

  private final Store store;
  private final UUID history;
  private final PendingEdits pending;
  private final ChangeSampler sampler = new ChangeSampler();
  private long ts;
  private Plans plans;
  private Spans coverage;
  private Spans savedCoverage;

  /** The store must have these contents. */
  RowKeeper(Store store, Contents contents) {
    this.store = store;
    this.pending = new PendingEdits(store);
    this.history = contents.history();
    this.ts = contents.ts();
    this.plans = new Plans(contents.catalog());
    this.coverage = contents.coverage();
    this.savedCoverage = coverage;
  }

  Contents contents() {
    return new Contents(history, ts, plans.catalog(), coverage);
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
    commit();
    sampler.fold(store);
  }

  /** Saves the timestamp too, which an idle log moves on without a write. */
  void flush() {
    store.write(List.of(Format.head(history, ts)));
    store.flush();
  }

  private void apply(Frame frame) {
    if (frame.afterTs() > ts) {
      throw new IllegalStateException("the log has a gap after " + ts);
    }
    List<LogRecord> records = frame.records();
    records.removeIf(record -> record.commitTs() <= ts);
    Set<Long> bulkCommits = new HashSet<>();
    for (LogRecord record : records) {
      if (record instanceof BulkChange) {
        bulkCommits.add(record.commitTs());
      }
    }
    for (LogRecord record : records) {
      if (!bulkCommits.isEmpty() && bulkCommits.remove(record.commitTs())) {
        ts = record.commitTs() - 1;
        commit();
      }
      switch (record) {
        case RowChange change -> apply(change);
        case BulkChange bulk -> apply(bulk);
        case Touch _, Clock _ -> {}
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
    byte[] change = pending.valueAt(Format.rowKey(indexId, key));
    byte[] row =
        change == null
            ? storedRow(indexId, key)
            : Arrays.copyOfRange(change, 1, 1 + Format.rowLength(change));
    return row.length == 0 ? KeyChange.UNKNOWN : row;
  }

  private byte[] storedRow(int indexId, byte[] key) {
    ByteWriter found = new ByteWriter();
    withCursor(cursor -> Runs.readUp(cursor, KeyRange.prefix(indexId, key), 1, found));
    Entries entry = Entries.of(found.array(), 0, found.size());
    return entry.next() && entry.compareKeyTo(key) == 0 ? entry.row() : KeyChange.UNKNOWN;
  }

  private void apply(KeyChange change, byte[] row) {
    if (coverage.holder(change.indexId(), change.key()) != null) {
      byte[] value =
          KeyChange.isUnknown(row)
              ? Format.hole(change.commitTs())
              : KeyChange.isAbsent(row) ? Format.DELETION : Format.value(row);
      pending.add(new Edit(Format.rowKey(change.indexId(), change.key()), value));
      sampler.onChange(change, value.length);
    }
  }

  private void adopt(Catalog catalog) {
    plans = new Plans(catalog);
    pending.add(Format.catalog(catalog));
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
    withdraw(range);
    try {
      for (byte[] low = range.low(); Arrays.compareUnsigned(low, range.high()) < 0; ) {
        low = rewriteStart(new KeyRange(range.indexId(), low, range.high()), statement);
      }
    } catch (SqlException _) {
      // It succeeded at home on the same rows, so these cannot be trusted.
      drop(range);
    }
  }

  /** Gives the key that it got to. */
  private byte[] rewriteStart(KeyRange range, RowRewrite statement) {
    List<Edit> edits = new ArrayList<>();
    KeyRange part;
    try (Snapshot snapshot = store.snapshot();
        Cursor cursor = snapshot.cursor()) {
      ByteWriter before = new ByteWriter(2 * BYTES_PER_BULK_WRITE);
      part = Runs.readUp(cursor, range, BYTES_PER_BULK_WRITE, before);
      byte[] after = rewritten(before, statement);
      if (after != null) {
        Runs.replace(cursor, part, after, edits::add);
      }
    }
    if (!edits.isEmpty()) {
      store.write(edits);
    }
    return part.high();
  }

  /** Null if nothing needs to be written. */
  private static byte @Nullable [] rewritten(ByteWriter before, RowRewrite statement) {
    ByteWriter after = new ByteWriter(before.size());
    boolean differs = false;
    for (Entries entry = Entries.of(before.array(), 0, before.size()); entry.next(); ) {
      // A hole must lose its timestamp, since a repair would bring a row from before the statement.
      differs |= entry.rewriteTo(after, statement) || entry.isHole();
    }
    return differs ? after.toBytes() : null;
  }

  private void repair(Frame repair) {
    for (LogRecord record : repair.records()) {
      if (record instanceof RowChange row) {
        KeyChange.forEach(row, this::fillHole);
      }
    }
  }

  private void fillHole(KeyChange change) {
    if (change.after().length > 0
        && Arrays.equals(
            pending.valueAt(Format.rowKey(change.indexId(), change.key())),
            Format.hole(change.commitTs()))) {
      apply(change, change.after());
    }
  }

  private void keep(Slice slice) {
    commit();
    withCursor(cursor -> Runs.replace(cursor, slice.range(), slice.entries(), pending::add));
    coverage = coverage.with(slice.range());
    commit();
  }

  private void drop(KeyRange range) {
    if (!coverage.within(range).isEmpty()) {
      coverage = coverage.without(range);
      withdraw(range);
      // The first run may begin with rows that stay.
      List<Edit> split = new ArrayList<>();
      KeyRange edge = new KeyRange(range.indexId(), range.low(), range.low());
      withCursor(cursor -> Runs.replace(cursor, edge, new byte[0], split::add));
      store.write(split);
      byte[] from = Format.afterRun(range.indexId(), range.low());
      store.remove(from, Spans.max(from, Format.rowKey(range.indexId(), range.high())));
    }
  }

  /** Takes a range out of the saved coverage, so that its rows may be changed piecemeal. */
  private void withdraw(KeyRange range) {
    List<Edit> edits = new ArrayList<>();
    saveCoverage(savedCoverage.without(range), edits::add);
    store.write(edits);
  }

  private void commit() {
    saveCoverage(coverage, pending::add);
    if (!pending.isEmpty()) {
      pending.add(Format.head(history, ts));
      pending.write();
    }
  }

  private void saveCoverage(Spans wanted, Consumer<Edit> edits) {
    if (!wanted.equals(savedCoverage)) {
      savedCoverage.notIn(wanted).forEach(span -> edits.accept(Format.span(span, false)));
      wanted.notIn(savedCoverage).forEach(span -> edits.accept(Format.span(span, true)));
      savedCoverage = wanted;
    }
  }

  private void withCursor(Consumer<Cursor> reading) {
    try (Snapshot snapshot = store.snapshot();
        Cursor cursor = snapshot.cursor()) {
      reading.accept(cursor);
    }
  }
}
