package tidemark.builtin.database.txn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.origin.Write;
import tidemark.sql.Call;
import tidemark.sql.RowCursor;
import tidemark.sql.RowRewrite;
import tidemark.sql.Scanned;
import tidemark.sql.WholeRowCursor;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Mutation;
import tidemark.sql.planner.Plans;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.Layouts;

/**
 * A transaction that is one {@code UPDATE} or {@code DELETE} of each row by itself. Its ranges are
 * known before it runs, so they are cut into pieces, which several threads rewrite and pack. Only
 * the pieces in hand are ever objects; the rest is as compact as it will be in the log.
 */
public final class BulkRewrite {
  private static final int ROWS_PER_CHECK = 256;

  /** Where it runs. */
  public interface Host {
    Executor helpers();

    /** Is told, on any thread, what the statement has come to. It may throw to stop it. */
    void check(long memoryBytes, long changedRows);
  }

  private final Table table;
  private final Mutation mutation;
  private final Call call;
  private final List<Scanned> scanned;

  /** In order, and of one index. */
  private final List<KeyRange> ranges;

  private final AtomicLong memoryBytes = new AtomicLong();
  private final AtomicLong changedRows = new AtomicLong();

  private BulkRewrite(
      Table table, Mutation mutation, Call call, List<Scanned> scanned, List<KeyRange> ranges) {
    this.table = table;
    this.mutation = mutation;
    this.call = call;
    this.scanned = scanned;
    this.ranges = ranges;
  }

  /** Null unless the write is such a transaction, sent whole. */
  public static @Nullable BulkRewrite of(Write write, Plans plans) {
    Call call = Rebase.onlyCall(write);
    try {
      if (call != null
          && write.ending() == Write.Ending.COMMIT
          && plans.plan(call.shape()) instanceof Mutation mutation
          && mutation.columns().isEmpty()
          && mutation.asRewrite(call) != null) {
        // No row outside what it reads of an empty table could have changed that run.
        List<Scanned> scanned = new ArrayList<>();
        mutation.execute(call, new NoRows(), scanned);
        List<KeyRange> ranges =
            scanned.stream()
                .map(Scanned::range)
                .sorted(Comparator.comparing(KeyRange::low, StorageKeys.ORDER))
                .toList();
        if (!ranges.isEmpty() && areApart(ranges)) {
          Table table = plans.catalog().tableOfIndex(ranges.getFirst().indexId());
          return new BulkRewrite(Objects.requireNonNull(table), mutation, call, scanned, ranges);
        }
      }
    } catch (SqlException _) {
      // An ordinary run will meet the error in its proper place.
    }
    return null;
  }

  private static boolean areApart(List<KeyRange> ranges) {
    for (int i = 1; i < ranges.size(); i++) {
      if (ranges.get(i).indexId() != ranges.getFirst().indexId()
          || Arrays.compareUnsigned(ranges.get(i - 1).high(), ranges.get(i).low()) > 0) {
        return false;
      }
    }
    return true;
  }

  List<Scanned> scanned() {
    return scanned;
  }

  /** False only if the two cannot read the same row. */
  public boolean mayOverlap(BulkRewrite other) {
    KeyRange own = hull();
    KeyRange theirs = other.hull();
    return table.primaryKey().id() == other.table.primaryKey().id()
        && (own.indexId() != theirs.indexId() || own.overlaps(theirs));
  }

  private KeyRange hull() {
    KeyRange first = ranges.getFirst();
    return new KeyRange(first.indexId(), first.low(), ranges.getLast().high());
  }

  /** Runs it, once, into changes that are empty. Gives the row count. */
  long run(View view, Changes changes, Host host) {
    StoreLimits limits = changes.limits();
    SharedWork.map(
            pieces(view, Math.max(1, limits.bulkRows() / 32)),
            piece -> rewrite(piece, view, limits, host),
            host.helpers())
        .forEach(changes::absorb);
    return changedRows.get();
  }

  /** Each is so many of the ranges or, where those are few, so many samples' worth of one. */
  private List<List<KeyRange>> pieces(View view, int size) {
    List<List<KeyRange>> pieces = new ArrayList<>();
    if (ranges.size() > size) {
      for (int i = 0; i < ranges.size(); i += size) {
        pieces.add(ranges.subList(i, Math.min(ranges.size(), i + size)));
      }
    } else {
      for (KeyRange range : ranges) {
        Layouts.cut(view, range, size).forEach(part -> pieces.add(List.of(part)));
      }
    }
    return pieces;
  }

  private Changes rewrite(List<KeyRange> piece, View view, StoreLimits limits, Host host) {
    RowRewrite rewrite = Objects.requireNonNull(mutation.asRewrite(call));
    Changes changes = new Changes(limits);
    Tally tally = new Tally(changes, host);
    try (LayeredRows rows = new LayeredRows(view.layers())) {
      for (KeyRange range : piece) {
        try (Cursor cursor = rows.entries(range, false)) {
          while (cursor.next()) {
            byte[] row = cursor.value();
            if (rewrite.selects(row, 0, row.length)) {
              changes.change(table, row, rewrite.rewrite(row, 0, row.length), call);
              tally.changed++;
            }
            tally.onRow(row.length);
          }
        }
      }
    }
    if (changes.needsStaging()) {
      changes.pack();
    }
    tally.report();
    return changes;
  }

  /** What one piece has done since it last told the host. */
  private final class Tally {
    private static final int BYTES_PER_CHECK = 64 << 10;

    private final Changes changes;
    private final Host host;
    private long reportedBytes;
    private int readRows;
    private int readBytes;
    int changed;

    Tally(Changes changes, Host host) {
      this.changes = changes;
      this.host = host;
    }

    void onRow(int bytes) {
      readBytes += bytes;
      if (++readRows == ROWS_PER_CHECK
          || readBytes >= BYTES_PER_CHECK
          || changes.memoryBytes() >= reportedBytes + BYTES_PER_CHECK) {
        report();
      }
    }

    void report() {
      long bytes = changes.memoryBytes();
      host.check(memoryBytes.addAndGet(bytes - reportedBytes), changedRows.addAndGet(changed));
      reportedBytes = bytes;
      readRows = 0;
      readBytes = 0;
      changed = 0;
    }
  }

  private static final class NoRows implements Workspace {
    @Override
    public RowCursor scan(KeyRange range, boolean descending) {
      return WholeRowCursor.of(null);
    }

    @Override
    public void change(Table table, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
      throw new IllegalStateException("a rewrite of no rows changed one");
    }

    @Override
    public long nextValue(int sequenceId) {
      throw new IllegalStateException("a rewrite of no rows drew from a sequence");
    }

    @Override
    public void setLastValue(int sequenceId, long value) {
      throw new IllegalStateException("a rewrite of no rows set a sequence");
    }
  }
}
