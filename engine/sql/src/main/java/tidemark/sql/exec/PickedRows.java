package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.KeyRange;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/** The rows at some keys of an index, found beforehand so that a join can look ahead in them. */
final class PickedRows implements RowCursor {
  private final List<byte[]> keys;
  private final List<byte[]> rows;
  private int current;

  private PickedRows(List<byte[]> keys, List<byte[]> rows, int next) {
    this.keys = keys;
    this.rows = rows;
    this.current = next - 1;
  }

  static PickedRows at(int indexId, List<byte[]> keys, RowSource source) {
    List<byte[]> found = new ArrayList<>(keys.size());
    List<byte[]> rows = new ArrayList<>(keys.size());
    List<KeyRange> ranges = new ArrayList<>(keys.size());
    keys.forEach(key -> ranges.add(KeyRange.prefix(indexId, key)));
    if (keys.size() > 1 && source.prefetches(indexId)) {
      source.prefetch(ranges);
    }
    for (KeyRange range : ranges) {
      try (RowCursor row = source.lookUp(range)) {
        if (row.next()) {
          found.add(range.low());
          rows.add(Arrays.copyOfRange(row.array(), row.offset(), row.offset() + row.length()));
        }
      }
    }
    return new PickedRows(found, rows, 0);
  }

  @Override
  public boolean next() {
    return ++current < rows.size();
  }

  @Override
  public byte[] array() {
    return rows.get(current);
  }

  @Override
  public int offset() {
    return 0;
  }

  @Override
  public int length() {
    return array().length;
  }

  @Override
  public byte[] key() {
    return keys.get(current);
  }

  @Override
  public RowCursor preview() {
    return new PickedRows(keys, rows, current);
  }
}
