package tidemark.sql.imprint;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Table;

/** Decides whether some writes reach what a query has read. When in doubt, they do. */
public final class Reach {
  /** The state that the query read. */
  public interface RowFinder {
    /** The values of the row with a primary key; null if there is none, or that is not known. */
    @Nullable Object @Nullable [] find(Table table, KeyRange key);
  }

  private Reach() {}

  /** False only if the result would be the same after these writes, in any order. */
  public static boolean mayAffect(
      List<Imprint> writes, List<Scanned> read, ScanFilters filters, RowFinder rows) {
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
  private static @Nullable Imprint onItsRow(List<Imprint> writes, int position, RowFinder rows) {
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
