package tidemark.sql.imprint;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Table;

/**
 * The keys that some writes can reach from one state of the rows, in any order. When in doubt, they
 * do. It never changes, and a query pays only for the writes near what it has read.
 */
public final class Overlap {
  public static final Overlap NOTHING = new Overlap(new RangeTree<>());

  /** The state that the writes are applied to. */
  public interface RowFinder {
    /** The values of the row with a primary key; null if there is none, or that is not known. */
    @Nullable Object @Nullable [] find(Table table, KeyRange key);
  }

  /**
   * A write by primary key does not say where its row is in other indexes, but the row does.
   *
   * @param row null unless the write is of that row alone
   * @param unsureColumns those of the row that other writes may change first
   * @param closer the write as the rest of the row bounds it
   */
  private record Placed(
      Imprint write, @Nullable Object @Nullable [] row, long unsureColumns, Imprint closer) {

    static Placed of(Imprint write, @Nullable Object @Nullable [] row, long unsureColumns) {
      return new Placed(
          write, row, unsureColumns, row == null ? write : write.on(row, unsureColumns));
    }

    boolean mayAffect(Scanned read, ScanFilters filters) {
      return closer.mayAffect(read, filters) && write.mayAffect(read, filters);
    }
  }

  /** A write whose row has become less sure is there again, with wider ranges. */
  private final RangeTree<Placed> ranges;

  private Overlap(RangeTree<Placed> ranges) {
    this.ranges = ranges;
  }

  /** The rows must be in the same state for all the writes. */
  public Overlap with(Imprint write, RowFinder rows) {
    RangeTree<Placed> more = ranges;
    KeyRange key = write.onlyRow();
    long unsureColumns = 0;
    for (Placed other : onRowsOf(write)) {
      unsureColumns |= key == null ? 0 : other.write.columnsChangedIn(key);
      KeyRange otherKey = other.row == null ? null : other.write.onlyRow();
      long changed = otherKey == null ? 0 : write.columnsChangedIn(otherKey);
      if ((changed & ~other.unsureColumns) != 0) {
        more = add(more, Placed.of(other.write, other.row, other.unsureColumns | changed));
      }
    }
    Table table = write.table();
    @Nullable Object[] row =
        key == null || table.indexes().size() == 1 ? null : rows.find(table, key);
    return new Overlap(add(more, Placed.of(write, row, unsureColumns)));
  }

  /** The writes that may be of the same rows, each as it was last placed. */
  private Iterable<Placed> onRowsOf(Imprint write) {
    Map<Imprint, Placed> found = new LinkedHashMap<>();
    for (KeyRange range : write.ranges()) {
      if (range.indexId() == write.table().primaryKey().id()) {
        var _ =
            ranges.anyMatch(
                range,
                placed -> {
                  found.merge(placed.write, placed, Overlap::lessSure);
                  return false;
                });
      }
    }
    return found.values();
  }

  private static Placed lessSure(Placed one, Placed other) {
    return (other.unsureColumns & ~one.unsureColumns) == 0 ? one : other;
  }

  private static RangeTree<Placed> add(RangeTree<Placed> ranges, Placed placed) {
    RangeTree<Placed> more = ranges;
    for (KeyRange range : placed.closer.ranges()) {
      more = more.with(range, placed);
    }
    return more;
  }

  /** False only if the result would be the same after the writes. */
  public boolean mayAffect(List<Scanned> read, ScanFilters filters) {
    for (Scanned scanned : read) {
      if (ranges.anyMatch(scanned.range(), placed -> placed.mayAffect(scanned, filters))) {
        return true;
      }
    }
    return false;
  }
}
