package tidemark.disk.blocks;

import org.jspecify.annotations.Nullable;
import tidemark.rows.Entries;

/**
 * Walks a block's rows in its <i>image</i>, the form that it has in memory. That is {@link Entries}
 * of groups, each under its first key. A group is a byte for its kind, and then plain entries or
 * {@link BitRows}.
 */
final class ImageCursor {
  static final int PLAIN = 0;
  static final int BITS = 1;

  /** The current row, after a move that gave true. */
  final Entries entry = new Entries();

  private final byte[] image;
  private final Entries group;
  private @Nullable BitRows bitRows;
  private int index;

  ImageCursor(byte[] image) {
    this.image = image;
    this.group = Entries.of(image, 0, image.length);
  }

  /** The first key of a group that starts below a key, by some groups if there are so many. */
  static byte @Nullable [] groupStartBelow(byte[] image, byte[] key, int groups) {
    Entries ahead = Entries.of(image, 0, image.length);
    Entries behind = Entries.of(image, 0, image.length);
    int passed = 0;
    while (ahead.next() && ahead.compareKeyTo(key) < 0) {
      if (++passed >= groups) {
        behind.next();
      }
    }
    return passed > groups ? behind.key() : null;
  }

  /** Moves to the first row at or above a key. It must be the first move. */
  boolean seek(byte[] key) {
    long prefix = Entries.prefixOf(key);
    int start = 0;
    while (group.next() && group.isKeyBelow(key, prefix)) {
      start = group.start();
    }
    group.reset(image, start, image.length);
    boolean more = enterNextGroup();
    BitRows rows = bitRows;
    if (rows != null) {
      int low = 0;
      for (int high = rows.count; low < high; ) {
        int middle = (low + high) >>> 1;
        load(rows, middle);
        if (entry.isKeyBelow(key, prefix)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      index = low - 1;
      return next();
    }
    while (more && entry.isKeyBelow(key, prefix)) {
      more = next();
    }
    return more;
  }

  boolean next() {
    BitRows rows = bitRows;
    if (rows == null) {
      return entry.next() || enterNextGroup();
    }
    return ++index < rows.count ? load(rows, index) : enterNextGroup();
  }

  private boolean enterNextGroup() {
    if (!group.next()) {
      return false;
    }
    int body = group.rowOffset();
    if (image[body] == BITS) {
      bitRows = new BitRows(image, body + 1);
      index = 0;
      return load(bitRows, 0);
    }
    bitRows = null;
    entry.reset(image, body + 1, group.position());
    return entry.next();
  }

  private boolean load(BitRows rows, int wanted) {
    rows.load(wanted);
    entry.reset(rows.entry, 0, rows.entry.length);
    return entry.next();
  }
}
