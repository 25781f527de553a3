package tidemark.disk.blocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Prefetch;
import tidemark.rows.Entries;

/**
 * Walks a block's rows in its <i>image</i>, the form that it has in memory.
 *
 * <pre>
 * where the groups start
 * entries: for each group its first key, and where it ends, counted from that start
 * the groups: each a byte for its kind, and then plain entries or {@link BitRows}
 * </pre>
 *
 * The list lies apart from the groups because a search costs little but its waits for memory.
 */
final class ImageCursor {
  static final int PLAIN = 0;
  static final int BITS = 1;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_TOUCHED_BYTES = 1024;

  /** The current row, after a move that gave true. */
  final Entries entry = new Entries();

  private final byte[] image;
  private final int groupsAt;
  private final Entries list;
  private @Nullable BitRows bitRows;
  private int index;
  private int nextGroupAt;

  ImageCursor(byte[] image) {
    this.image = image;
    this.groupsAt = (int) INTS.get(image, 0);
    this.list = Entries.of(image, Integer.BYTES, groupsAt);
    this.nextGroupAt = groupsAt;
  }

  /** Makes an image of some entries that each have a group under its first key. */
  static byte[] imageOf(byte[] groups, int from, int to) {
    ByteWriter list = new ByteWriter();
    ByteWriter bodies = new ByteWriter(to - from);
    for (Entries group = Entries.of(groups, from, to); group.next(); ) {
      bodies.raw(groups, group.rowOffset(), group.position() - group.rowOffset());
      list.bytes(group.key()).varLong(Integer.BYTES).bigEndian(bodies.size(), Integer.BYTES);
    }
    return new ByteWriter(Long.BYTES + list.size() + bodies.size())
        .bigEndian(Integer.BYTES + list.size(), Integer.BYTES)
        .raw(list.array(), 0, list.size())
        .raw(bodies.array(), 0, bodies.size())
        .toBytes();
  }

  /** The first key of a group that starts below a key, by some groups if there are so many. */
  static byte @Nullable [] groupStartBelow(byte[] image, byte[] key, int groups) {
    Entries ahead = new ImageCursor(image).list;
    Entries behind = new ImageCursor(image).list;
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
    int listedAt = Integer.BYTES;
    for (int at = groupsAt; list.next() && list.isKeyBelow(key, prefix); at = groupEnd()) {
      listedAt = list.start();
      nextGroupAt = at;
    }
    list.reset(image, listedAt, groupsAt);
    boolean more = enterNextGroup();
    BitRows rows = bitRows;
    if (rows != null) {
      int low = 0;
      for (int high = rows.count; low < high; ) {
        int middle = (low + high) >>> 1;
        rows.loadKey(middle);
        if (parse(rows) && entry.isKeyBelow(key, prefix)) {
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
    if (++index >= rows.count) {
      return enterNextGroup();
    }
    rows.load(index);
    return parse(rows);
  }

  private int groupEnd() {
    return groupsAt + (int) INTS.get(image, list.rowOffset());
  }

  private boolean enterNextGroup() {
    if (!list.next()) {
      return false;
    }
    int at = nextGroupAt;
    nextGroupAt = groupEnd();
    touch(at, Math.min(nextGroupAt, at + MAX_TOUCHED_BYTES));
    if (image[at] == BITS) {
      bitRows = new BitRows(image, at + 1);
      index = -1;
      return next();
    }
    bitRows = null;
    entry.reset(image, at + 1, nextGroupAt);
    return entry.next();
  }

  /** The processor then waits for these bytes all at once. */
  private void touch(int from, int to) {
    int sum = image[to - 1];
    for (int at = from; at < to; at += CACHE_LINE_BYTES) {
      sum += image[at];
    }
    Prefetch.keep(sum);
  }

  private boolean parse(BitRows rows) {
    entry.reset(rows.entry, 0, rows.entry.length);
    return entry.next();
  }
}
