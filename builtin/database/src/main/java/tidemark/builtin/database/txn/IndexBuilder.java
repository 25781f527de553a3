package tidemark.builtin.database.txn;

import java.util.Arrays;
import java.util.Objects;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.TreeLayer;

/** Fills an index that is new to a table. */
final class IndexBuilder {
  private IndexBuilder() {}

  /** Writes a key for each row that the source shows, and checks them if they must be unique. */
  static void build(Table table, Index index, RowSource source, TreeLayer into) {
    try (RowCursor rows = source.scan(KeyRange.all(table.primaryKey().id()), false)) {
      while (rows.next()) {
        byte[] row = Arrays.copyOfRange(rows.array(), rows.offset(), rows.offset() + rows.length());
        into.put(StorageKeys.of(index.id(), table.key(index, row, 0, row.length)), row);
      }
    }
    if (index.unique()) {
      byte[][] previous = {StorageKeys.FIRST};
      into.forEach(
          index.id(),
          (key, _) -> {
            byte[] columns = indexedColumns(index, key);
            if (Arrays.equals(columns, previous[0])
                && Keys.decode(columns).stream().allMatch(Objects::nonNull)) {
              throw new SqlException(
                  "23505", "could not create unique index \"" + index.name() + "\"");
            }
            previous[0] = columns;
          });
    }
  }

  private static byte[] indexedColumns(Index index, byte[] storedKey) {
    int end = StorageKeys.PREFIX;
    for (int i = 0; i < index.columns().size(); i++) {
      end += Keys.firstColumnLength(storedKey, end, storedKey.length - end);
    }
    return Arrays.copyOfRange(storedKey, StorageKeys.PREFIX, end);
  }
}
