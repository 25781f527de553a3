package tidemark.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.KeyRange;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;

/** The tables as a stack of layers shows them. Closing it closes any cursor left open. */
final class LayeredRows implements RowSource, AutoCloseable {
  private final List<Layer> layers;
  private final Runnable onRow;
  private final List<Cursor> open = new ArrayList<>();

  /**
   * @param layers topmost first
   * @param onRow is told of each row looked for, and throws to stop the statement
   */
  LayeredRows(List<Layer> layers, Runnable onRow) {
    this.layers = layers;
    this.onRow = onRow;
  }

  /** The stored keys and the rows of a range. */
  Cursor entries(KeyRange range, boolean descending) {
    List<Cursor> cursors = new ArrayList<>(layers.size());
    if (Arrays.compareUnsigned(range.low(), range.high()) < 0) {
      byte[] low = StorageKeys.of(range.indexId(), range.low());
      byte[] high = StorageKeys.of(range.indexId(), range.high());
      for (Layer layer : layers) {
        Cursor cursor = layer.scan(low, high, descending);
        if (cursor != null) {
          cursors.add(cursor);
        }
      }
    }
    return new MergedCursor(cursors, descending);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    Cursor cursor = entries(range, descending);
    open.add(cursor);
    return new OneRow(Layer.DELETED) {
      @Override
      public boolean next() {
        onRow.run();
        boolean found = cursor.next();
        row = found ? cursor.value() : Layer.DELETED;
        return found;
      }

      @Override
      public void close() {
        if (open.remove(cursor)) {
          cursor.close();
        }
      }
    };
  }

  @Override
  public RowCursor lookUp(KeyRange range) {
    onRow.run();
    byte[] key = StorageKeys.of(range.indexId(), range.low());
    for (Layer layer : layers) {
      byte[] row = layer.get(key);
      if (row != null) {
        return new OneRow(row);
      }
    }
    return new OneRow(Layer.DELETED);
  }

  @Override
  public void close() {
    open.forEach(Cursor::close);
    open.clear();
  }

  private static class OneRow implements RowCursor {
    byte[] row;
    private boolean given;

    OneRow(byte[] row) {
      this.row = row;
    }

    @Override
    public boolean next() {
      boolean first = !given;
      given = true;
      return first && !Layer.isDeleted(row);
    }

    @Override
    public byte[] array() {
      return row;
    }

    @Override
    public int offset() {
      return 0;
    }

    @Override
    public int length() {
      return row.length;
    }
  }
}
