package tidemark.store.intake;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.log.Passing;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LeanRow;

/** Gathers a {@link Passing} from the rows that a {@link Delta} replaces. */
final class PassingVersions {
  /** Bounds the work for one seal. Beyond it, the versions count as lying anywhere. */
  private static final int MAX_PLACED_ROWS = 64;

  private final Table table;
  private final long leadingColumns;
  private final BitSet slots = new BitSet();

  /** The rows with a step that moved them to no other slot, so that the last version will do. */
  private final Set<RowKey> unmoved = new HashSet<>();

  private int moves;
  private long changedColumns;

  PassingVersions(Table table) {
    this.table = table;
    long leading = 0;
    for (Index index : table.indexes()) {
      leading |= Table.bit(index.columns().getFirst());
    }
    leadingColumns = leading;
  }

  /** Takes two successive versions of a row, as a delta stores them. */
  void add(RowKey key, byte[] earlier, byte[] later) {
    long columns = differingColumns(earlier, later);
    changedColumns |= columns;
    if (columns == 0 || areTooMany()) {
      return;
    }
    if ((columns & leadingColumns) == 0) {
      unmoved.add(key);
    } else {
      moves++;
      place(earlier);
      place(later);
    }
  }

  private static long differingColumns(byte[] earlier, byte[] later) {
    if (Layer.isDeleted(earlier) || Layer.isDeleted(later)) {
      return Rows.ALL_COLUMNS;
    }
    if (!LeanRow.isLean(earlier) && !LeanRow.isLean(later)) {
      return Rows.differingColumns(earlier, later);
    }
    // A value that is apart in both is the one that the key has stored.
    Set<Integer> before = apartIn(earlier);
    Set<Integer> after = apartIn(later);
    return Stream.concat(before.stream(), after.stream())
        .filter(column -> before.contains(column) != after.contains(column))
        .mapToLong(Table::bit)
        .reduce(Rows.differingColumns(imageOf(earlier), imageOf(later)), (a, b) -> a | b);
  }

  private static byte[] imageOf(byte[] row) {
    return LeanRow.isLean(row) ? LeanRow.decode(row).image() : row;
  }

  private static Set<Integer> apartIn(byte[] row) {
    return LeanRow.isLean(row) ? LeanRow.decode(row).apart().keySet() : Set.of();
  }

  private boolean areTooMany() {
    return moves + unmoved.size() > MAX_PLACED_ROWS;
  }

  private void place(byte @Nullable [] row) {
    if (row != null && !Layer.isDeleted(row)) {
      List<byte[]> keys = table.keys(imageOf(row));
      for (int i = 0; i < keys.size(); i++) {
        slots.set(Passing.slotOf(table.indexes().get(i).id(), keys.get(i)));
      }
    }
  }

  Passing toRecord(long commitTs, Delta lastVersions) {
    if (areTooMany()) {
      slots.clear();
    } else {
      unmoved.forEach(key -> place(lastVersions.row(key)));
    }
    return new Passing(
        commitTs, table.primaryKey().id(), changedColumns, slots.stream().boxed().toList());
  }
}
