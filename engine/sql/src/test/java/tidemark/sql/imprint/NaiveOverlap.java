package tidemark.sql.imprint;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/**
 * What {@link Overlap} works out, by trying every write against every range and every other write.
 */
final class NaiveOverlap {
  private NaiveOverlap() {}

  /** False only if the result would be the same after these writes, in any order. */
  static boolean mayAffect(
      List<Imprint> writes, List<Scanned> read, ScanFilters filters, Overlap.RowFinder rows) {
    for (int i = 0; i < writes.size(); i++) {
      if (mayAffect(writes.get(i), read, filters)) {
        Imprint closer = onItsRow(writes, i, rows);
        if (closer == null || mayAffect(closer, read, filters)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean mayAffect(Imprint write, List<Scanned> read, ScanFilters filters) {
    for (Scanned range : read) {
      if (write.mayAffect(range, filters)) {
        return true;
      }
    }
    return false;
  }

  /** A write by primary key does not say where its row is in other indexes, but the row does. */
  private static @Nullable Imprint onItsRow(
      List<Imprint> writes, int position, Overlap.RowFinder rows) {
    Imprint write = writes.get(position);
    KeyRange key = write.onlyRow();
    @Nullable Object[] row = key == null ? null : rows.find(write.table(), key);
    if (key == null || row == null) {
      return null;
    }
    long unsureColumns = 0;
    for (int i = 0; i < writes.size(); i++) {
      unsureColumns |= i == position ? 0 : writes.get(i).columnsChangedIn(key);
    }
    return write.on(row, unsureColumns);
  }
}
