package tidemark.store.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Merges cursors, topmost first, leaves out the deleted rows, and gives the others whole. */
public final class MergedCursor implements Cursor {
  private final List<Cursor> cursors;
  private final List<Layer> layers;
  private final int direction;
  private final Consumer<Cursor> onClose;

  /** The key at which each cursor stands; null once it has ended. */
  private final byte[] @Nullable [] heads;

  private int current = -1;
  private boolean started;

  /** Only the bottom cursor holds anything that needs closing. It is handed back at the end. */
  MergedCursor(
      List<Cursor> cursors, boolean descending, List<Layer> layers, Consumer<Cursor> onClose) {
    this.layers = layers;
    this.onClose = onClose;
    this.cursors = cursors;
    this.direction = descending ? -1 : 1;
    this.heads = new byte[cursors.size()][];
  }

  @Override
  public boolean next() {
    do {
      if (!started) {
        started = true;
        for (int i = 0; i < heads.length; i++) {
          advance(i);
        }
      } else if (current >= 0) {
        advance(current);
      }
      current = choose();
    } while (current >= 0 && Layer.isDeleted(cursors.get(current).value()));
    return current >= 0;
  }

  /** Finds the cursor with the first key, and moves those that it hides past that key. */
  private int choose() {
    int best = -1;
    for (int i = 0; i < heads.length; i++) {
      if (heads[i] != null) {
        int order = best < 0 ? -1 : direction * Arrays.compareUnsigned(heads[i], heads[best]);
        if (order < 0) {
          best = i;
        } else if (order == 0) {
          advance(i);
        }
      }
    }
    return best;
  }

  private void advance(int i) {
    Cursor cursor = cursors.get(i);
    heads[i] = cursor.next() ? cursor.key() : null;
  }

  @Override
  public byte[] key() {
    return Objects.requireNonNull(heads[current]);
  }

  @Override
  public byte[] value() {
    return References.wholeRow(key(), stored(), layers);
  }

  /** The entry as it is, which may be lean, marked or a reference. */
  public byte[] stored() {
    return cursors.get(current).value();
  }

  @Override
  public void close() {
    if (!cursors.isEmpty()) {
      onClose.accept(cursors.getLast());
      cursors.clear();
    }
  }
}
