package tidemark.disk.blocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;
import tidemark.rows.Entries;

/** Cuts rows into groups, and those into blocks of about equal size that each fit a slot. */
final class Packer {
  /** A search reads a plain group from its start. */
  static final int PLAIN_GROUP_BYTES = 768;

  /** So many rows with one first column, or of one length, get groups of their own. */
  private static final int LONG_RUN = 32;

  private static final int MIN_BIT_ROWS = 8;

  /** Leaves room for an uneven cut, and for rows to grow. */
  private static final int WANTED_STORED_BYTES = 3700;

  private static final int MAX_IMAGE_BYTES = 16 << 10;
  private static final int SAMPLED_BYTES = 8 << 10;

  record Block(byte[] low, int rows, byte[] image, byte[] stored) {}

  private final ByteWriter groups = new ByteWriter(MAX_IMAGE_BYTES);
  private final List<Block> blocks = new ArrayList<>();
  private final byte[] entries;

  /** Where the rows that are in no group yet start, and where the last of them ends. */
  private final int[] starts = new int[BitRows.MAX_COUNT + 1];

  /** By where each group starts, and where the last ends. */
  private final Map<Integer, Integer> rowsBefore = new HashMap<>(Map.of(0, 0));

  private int count;

  private Packer(byte[] entries) {
    this.entries = entries;
  }

  static List<Block> pack(ByteWriter rows) {
    Packer packer = new Packer(rows.array());
    packer.group(rows.size());
    packer.cut(0, packer.groups.size());
    return packer.blocks;
  }

  private void group(int end) {
    int run = 0;
    int columnFrom = 0;
    int columnBytes = 0;
    for (Entries row = Entries.of(entries, 0, end); row.next(); run++) {
      int from = row.keyOffset();
      int bytes = Keys.firstColumnLength(entries, from, row.keyLength());
      if (!Arrays.equals(
          entries, from, from + bytes, entries, columnFrom, columnFrom + columnBytes)) {
        if (run >= LONG_RUN) {
          endGroup();
        }
        run = 0;
        columnFrom = from;
        columnBytes = bytes;
      }
      starts[++count] = row.position();
      if (count == BitRows.MAX_COUNT) {
        endGroup();
      }
    }
    endGroup();
  }

  private void endGroup() {
    // One row of another length would shift its bytes into the columns of all the others.
    int from = 0;
    int runFrom = 0;
    for (int row = 1; row <= count; row++) {
      if (row == count || lengthOf(row) != lengthOf(runFrom)) {
        if (row - runFrom >= LONG_RUN) {
          addAlike(from, runFrom);
          addAlike(runFrom, row);
          from = row;
        }
        runFrom = row;
      }
    }
    addAlike(from, count);
    starts[0] = starts[count];
    count = 0;
  }

  private int lengthOf(int row) {
    return starts[row + 1] - starts[row];
  }

  private void addAlike(int first, int end) {
    int rows = end - first;
    byte[] bits =
        rows < MIN_BIT_ROWS
            ? null
            : BitRows.encode(entries, Arrays.copyOfRange(starts, first, end + 1), rows);
    if (bits != null) {
      addGroup(first, rows, ImageCursor.BITS, bits, 0, bits.length);
      return;
    }
    for (int from = first, to = first + 1; to <= end; to++) {
      if (to == end || starts[to] - starts[from] >= PLAIN_GROUP_BYTES) {
        addGroup(from, to - from, ImageCursor.PLAIN, entries, starts[from], starts[to]);
        from = to;
      }
    }
  }

  private void addGroup(int firstRow, int rows, int kind, byte[] body, int from, int to) {
    int before = rowsBetween(0, groups.size());
    groups.bytes(keyAt(entries, starts[firstRow])).varLong(1L + to - from);
    groups.int8(kind).raw(body, from, to - from);
    rowsBefore.put(groups.size(), before + rows);
  }

  private int rowsBetween(int from, int to) {
    return rowsBefore.getOrDefault(to, 0) - rowsBefore.getOrDefault(from, 0);
  }

  private static byte[] keyAt(byte[] data, int start) {
    Entries entry = Entries.of(data, start, data.length);
    entry.next();
    return entry.key();
  }

  /** Makes blocks of the groups in this part of {@link #groups}. */
  private void cut(int from, int to) {
    byte[] all = groups.array();
    Entries group = Entries.of(all, from, to);
    if (!group.next()) {
      return;
    }
    int size = to - from;
    boolean isOneGroup = group.position() == to;
    boolean isWhole = isOneGroup || size <= MAX_IMAGE_BYTES;
    byte[] image =
        isWhole
            ? ImageCursor.imageOf(all, from, to)
            : Arrays.copyOfRange(all, from, from + SAMPLED_BYTES);
    byte[] stored = Slots.compress(image);
    if (isOneGroup || (isWhole && stored.length <= DiskFile.SLOT_BYTES)) {
      blocks.add(new Block(group.key(), rowsBetween(from, to), image, stored));
      return;
    }
    long storedBytes = (long) size * stored.length / image.length;
    long parts =
        Math.max(Math.ceilDiv(storedBytes, WANTED_STORED_BYTES), 1 + size / MAX_IMAGE_BYTES);
    int start = from;
    for (int part = 1; group.next(); ) {
      // The last group at least is cut off, however the sizes lie.
      int middle = (group.start() + group.position()) >>> 1;
      if (middle - from > size * (long) part / parts || (start == from && group.position() == to)) {
        cut(start, group.start());
        start = group.start();
        part++;
      }
    }
    cut(start, to);
  }
}
