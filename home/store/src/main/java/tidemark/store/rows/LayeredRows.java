package tidemark.store.rows;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.sql.RowCursor;
import tidemark.sql.RowSource;
import tidemark.sql.WholeRowCursor;

/**
 * The tables as a stack of layers shows them. The storage is at the bottom. Its cursors are costly
 * to open, so they are used again until this is closed.
 */
public final class LayeredRows implements RowSource, AutoCloseable {
  private static final int MAX_IDLE = 8;

  /** The executor counts rows, but the work on a wide one may be that of hundreds. */
  private static final int BYTES_PER_PULSE = 8 << 10;

  private final List<Layer> layers;
  private final Watcher watcher;
  private final List<Cursor> opened = new ArrayList<>();
  private final ArrayDeque<Cursor> idle = new ArrayDeque<>();
  private int bytesSincePulse;

  public LayeredRows(List<Layer> layers) {
    this(layers, Watcher.NONE);
  }

  /** The layers are topmost first. */
  public LayeredRows(List<Layer> layers, Watcher watcher) {
    this.layers = layers;
    this.watcher = watcher;
  }

  /** The stored keys and the rows of a range. */
  public MergedCursor entries(KeyRange range, boolean descending) {
    List<Cursor> cursors = new ArrayList<>(layers.size());
    if (Arrays.compareUnsigned(range.low(), range.high()) < 0) {
      byte[] low = StorageKeys.of(range.indexId(), range.low());
      byte[] high = StorageKeys.of(range.indexId(), range.high());
      for (Layer layer : layers.subList(0, layers.size() - 1)) {
        Cursor cursor = layer.scan(low, high, descending);
        if (cursor != null) {
          cursors.add(cursor);
        }
      }
      Cursor bottom = scanBottom(low, high, descending);
      if (bottom != null) {
        cursors.add(bottom);
      }
    }
    return new MergedCursor(cursors, descending, layers, this::retire);
  }

  private @Nullable Cursor scanBottom(byte[] low, byte[] high, boolean descending) {
    Cursor cursor = descending ? null : idle.poll();
    if (cursor == null || !cursor.restart(low, high)) {
      if (cursor != null) {
        discard(cursor);
      }
      cursor = layers.getLast().scan(low, high, descending);
      if (cursor != null) {
        opened.add(cursor);
        cursor.beforeSlowStep(watcher::onCheckpoint);
      }
    }
    return cursor;
  }

  private void retire(Cursor storage) {
    if (idle.size() < MAX_IDLE) {
      idle.push(storage);
    } else {
      discard(storage);
    }
  }

  private void discard(Cursor storage) {
    opened.remove(storage);
    storage.close();
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    Cursor cursor = entries(range, descending);
    return new WholeRowCursor() {
      @Override
      protected byte @Nullable [] nextRow() {
        watcher.onRow();
        return cursor.next() ? weighed(cursor.value()) : null;
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }

  @Override
  public RowCursor lookUp(KeyRange range) {
    watcher.onRow();
    byte[] key = StorageKeys.of(range.indexId(), range.low());
    byte[] row = Layer.first(layers, key);
    return WholeRowCursor.of(row == null ? null : weighed(References.wholeRow(key, row, layers)));
  }

  private byte[] weighed(byte[] row) {
    bytesSincePulse += row.length;
    if (bytesSincePulse >= BYTES_PER_PULSE) {
      pulse();
    }
    return row;
  }

  @Override
  public void pulse() {
    bytesSincePulse = 0;
    watcher.onPulse();
  }

  @Override
  public void checkpoint() {
    watcher.onCheckpoint();
  }

  @Override
  public void onWorkingBytes(long bytes) {
    watcher.onWorkingBytes(bytes);
  }

  @Override
  public void onResultBytes(long bytes) {
    watcher.onResultBytes(bytes);
  }

  @Override
  public void close() {
    opened.forEach(Cursor::close);
    opened.clear();
  }
}
