package tidemark.sql;

import java.util.Iterator;
import java.util.NavigableMap;
import tidemark.core.KeyRange;
import tidemark.sql.planner.MemoryTables;

/** Counts the ranges that are opened and the rows that are read. */
final class Counting implements RowSource {
  private final MemoryTables tables;
  long work;

  Counting(MemoryTables tables) {
    this.tables = tables;
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    work++;
    NavigableMap<byte[], byte[]> entries = tables.entries(range);
    Iterator<byte[]> rest = (descending ? entries.descendingMap() : entries).values().iterator();
    return new WholeRowCursor() {
      @Override
      protected byte[] nextRow() {
        work += rest.hasNext() ? 1 : 0;
        return rest.hasNext() ? rest.next() : null;
      }
    };
  }
}
