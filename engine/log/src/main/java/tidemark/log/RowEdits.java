package tidemark.log;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Table;

/**
 * What a bulk change did to each row, where no statement is known that would repeat it: the primary
 * key, and the values that changed. Any thread may use it.
 *
 * <p>Rows come in the order of their keys, in blocks that can be searched. A key leaves out what it
 * shares with the one before, an edit that equals the one before is left out, and an integer may be
 * given by how much it grew. So raising prices takes one to three bytes a row before compression.
 */
public final class RowEdits {
  private static final int BLOCK_ROWS = 32;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int SAME_EDIT = 1;
  private static final int NEXT_KEY = 2;
  private static final int FLAG_BITS = 2;
  private static final byte[] DELETION = {};

  /** One row's edit, with its new values and with its integers' growth. */
  public record Difference(byte[] plain, byte[] grown) {
    /** Null if it cannot be told in this way. A null row is a deletion. */
    public static @Nullable Difference of(byte[] oldRow, byte @Nullable [] newRow) {
      if (newRow == null) {
        return new Difference(DELETION, DELETION);
      }
      byte[] plain = between(oldRow, newRow, /* asGrowth= */ false);
      byte[] grown = between(oldRow, newRow, /* asGrowth= */ true);
      return plain == null || grown == null ? null : new Difference(plain, grown);
    }

    /** For each value that differs, its column, whether it is a growth, and the value or that. */
    private static byte @Nullable [] between(byte[] oldRow, byte[] newRow, boolean asGrowth) {
      ByteWriter edit = new ByteWriter(16);
      int oldAt = 0;
      for (int column = 0, at = 0; at < newRow.length; column++) {
        int end = Rows.skip(newRow, at);
        int oldEnd = oldAt < oldRow.length ? Rows.skip(oldRow, oldAt) : oldAt;
        if (!Arrays.equals(oldRow, oldAt, oldEnd, newRow, at, end)) {
          if (asGrowth
              && oldEnd > oldAt
              && Rows.isInteger(oldRow, oldAt)
              && Rows.isInteger(newRow, at)) {
            edit.varLong((long) column << 1 | 1);
            Rows.append(edit, Rows.integerAt(newRow, at) - Rows.integerAt(oldRow, oldAt));
          } else {
            edit.varLong((long) column << 1).raw(newRow, at, end - at);
          }
        }
        at = end;
        oldAt = oldEnd;
      }
      return oldAt < oldRow.length || edit.size() == 0 ? null : edit.toBytes();
    }
  }

  /** Takes rows in the order of their primary keys. */
  public static final class Builder {
    private final ByteWriter out = new ByteWriter();
    private final ByteWriter block = new ByteWriter();
    private byte[] lastKey = {};
    private byte @Nullable [] lastEdit;
    private byte @Nullable [] lastPlain;
    private int rows;

    public void add(byte[] key, Difference difference) {
      // Rows are mostly given one value, or moved by one amount. Small amounts also pack better.
      byte[] next =
          Arrays.equals(difference.plain, lastPlain) ? difference.plain : difference.grown;
      lastPlain = difference.plain;
      boolean isFirst = rows++ % BLOCK_ROWS == 0;
      if (isFirst) {
        endBlock();
      }
      int shared = isFirst ? 0 : Arrays.mismatch(lastKey, key);
      boolean isRepeat = !isFirst && Arrays.equals(next, lastEdit);
      if (!isFirst
          && shared == key.length - 1
          && lastKey.length == key.length
          && key[shared] == (byte) (lastKey[shared] + 1)) {
        block.varLong(NEXT_KEY | (isRepeat ? SAME_EDIT : 0));
      } else {
        block.varLong((long) shared << FLAG_BITS | (isRepeat ? SAME_EDIT : 0));
        block.varLong(key.length - shared).raw(key, shared, key.length - shared);
      }
      if (!isRepeat) {
        block.bytes(next);
      }
      lastKey = key;
      lastEdit = next;
    }

    private void endBlock() {
      if (block.size() > 0) {
        out.varLong(block.size()).raw(block.array(), 0, block.size());
        block.clear();
      }
    }

    public int size() {
      return out.size() + block.size();
    }
  }

  /**
   * Joins builders that come in the order of their keys. They are compressed here, since a small
   * frame is pushed and a large one must be fetched.
   */
  public static byte[] pack(List<Builder> parts) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream to = new DeflaterOutputStream(packed, deflater, BUFFER_BYTES)) {
      for (Builder part : parts) {
        part.endBlock();
        to.write(part.out.array(), 0, part.out.size());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  /**
   * The heads are the first eight bytes of each block's first key, which mostly decide a search.
   */
  private record Blocks(byte[] bytes, int[] starts, long[] heads) {
    static Blocks of(byte[] bytes, int[] starts) {
      Blocks blocks = new Blocks(bytes, starts, new long[starts.length]);
      for (int i = 0; i < starts.length; i++) {
        ByteReader in = blocks.open(i);
        in.varInt();
        int length = in.varInt();
        blocks.heads[i] = headOf(bytes, in.position(), length);
      }
      return blocks;
    }

    private static long headOf(byte[] key, int offset, int length) {
      long head = 0;
      for (int i = 0; i < Long.BYTES; i++) {
        head = head << Byte.SIZE | (i < length ? key[offset + i] & 0xFF : 0);
      }
      return head;
    }

    ByteReader open(int block) {
      ByteReader in = new ByteReader(bytes, starts[block], bytes.length - starts[block]);
      int length = in.varInt();
      return new ByteReader(bytes, in.position(), length);
    }

    /** The last block whose first key is no greater, or else the first. */
    int find(byte[] key) {
      long head = headOf(key, 0, key.length);
      int low = 0;
      for (int high = starts.length - 1; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        int order = Long.compareUnsigned(heads[middle], head);
        if ((order == 0 ? compareFirstKey(middle, key) : order) <= 0) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }

    private int compareFirstKey(int block, byte[] key) {
      ByteReader in = open(block);
      in.varInt();
      int length = in.varInt();
      int at = in.position();
      return Arrays.compareUnsigned(bytes, at, at + length, key, 0, key.length);
    }
  }

  private final Table table;
  private final int size;
  private final long keyMask;
  private volatile @Nullable Blocks blocks;

  /** The bytes come from {@link #pack}, and have at least one row. */
  public RowEdits(Table table, byte[] packed) {
    byte[] bytes;
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      bytes = in.readAllBytes();
    } catch (IOException _) {
      throw ByteReader.malformed();
    }
    this.table = table;
    size = bytes.length;
    keyMask =
        table.primaryKey().columns().stream().mapToLong(Table::bit).reduce(0, (a, b) -> a | b);
    List<Integer> starts = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; in.skip(in.varInt())) {
      starts.add(in.position());
    }
    blocks = Blocks.of(bytes, starts.stream().mapToInt(Integer::intValue).toArray());
  }

  public int size() {
    return size;
  }

  /** Frees its memory. Later rewrites fail, so that rows which have yet to get it are dropped. */
  public void forget() {
    blocks = null;
  }

  public RowRewrite newRewrite() {
    return new Rewrite(blocks);
  }

  /** It walks forwards, since rows mostly come in the order of their keys. */
  private final class Rewrite implements RowRewrite {
    private final @Nullable Blocks source;
    private final @Nullable Object[] values = new Object[table.columns().size()];
    private ByteReader in = new ByteReader(DELETION);
    private int block;
    private byte @Nullable [] sought;

    /** The first key at or after the one that was sought; null if there is none. */
    private byte @Nullable [] key;

    /** The row that has just been selected, whose key {@link #rewrite} need not find again. */
    private byte @Nullable [] selectedRow;

    private int selectedOffset;
    private int editStart;
    private int editLength;

    Rewrite(@Nullable Blocks source) {
      this.source = source;
    }

    @Override
    public boolean selects(byte[] row, int offset, int length) {
      if (source == null) {
        throw new SqlException(SqlState.INTERNAL_ERROR, "a bulk change has been forgotten");
      }
      Rows.decode(row, offset, length, keyMask, values, 0);
      byte[] wanted = table.key(table.primaryKey(), values);
      return selects(source, wanted, row, offset);
    }

    @Override
    public boolean selects(
        int indexId, byte[] data, int keyOffset, int keyLength, int rowOffset, int rowLength) {
      if (source == null || indexId != table.primaryKey().id()) {
        return selects(data, rowOffset, rowLength);
      }
      int keyEnd = keyOffset + keyLength;
      boolean isInGap =
          sought != null
              && (key == null
                  || Arrays.compareUnsigned(data, keyOffset, keyEnd, key, 0, key.length) < 0)
              && Arrays.compareUnsigned(data, keyOffset, keyEnd, sought, 0, sought.length) >= 0;
      return !isInGap
          && selects(source, Arrays.copyOfRange(data, keyOffset, keyEnd), data, rowOffset);
    }

    private boolean selects(Blocks all, byte[] wanted, byte[] row, int offset) {
      seek(all, wanted);
      selectedRow = Arrays.equals(key, wanted) ? row : null;
      selectedOffset = offset;
      return selectedRow != null;
    }

    @Override
    public boolean maySelect(KeyRange range) {
      if (source == null || range.indexId() != table.primaryKey().id()) {
        return true;
      }
      seek(source, range.low());
      return key != null && Arrays.compareUnsigned(key, range.high()) < 0;
    }

    private void seek(Blocks all, byte[] wanted) {
      boolean isAhead = sought != null && Arrays.compareUnsigned(sought, wanted) <= 0;
      sought = wanted;
      selectedRow = null;
      while (isAhead && isBefore(wanted) && in.remaining() > 0) {
        step(all);
      }
      if (!isAhead || isBefore(wanted)) {
        block = all.find(wanted);
        in = all.open(block);
        do {
          step(all);
        } while (isBefore(wanted));
      }
    }

    private boolean isBefore(byte[] wanted) {
      return key != null && Arrays.compareUnsigned(key, wanted) < 0;
    }

    private void step(Blocks all) {
      if (in.remaining() == 0) {
        if (block + 1 == all.starts.length) {
          key = null;
          return;
        }
        in = all.open(++block);
      }
      int header = in.varInt();
      if ((header & NEXT_KEY) != 0) {
        Objects.requireNonNull(key)[key.length - 1]++;
      } else {
        int shared = header >>> FLAG_BITS;
        int rest = in.varInt();
        key = Arrays.copyOf(key == null ? DELETION : key, shared + rest);
        System.arraycopy(all.bytes, in.skip(rest), key, shared, rest);
      }
      if ((header & SAME_EDIT) == 0) {
        editLength = in.varInt();
        editStart = in.skip(editLength);
      }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public byte @Nullable [] rewrite(byte[] row, int offset, int length) {
      boolean isSelected =
          (row == selectedRow && offset == selectedOffset) || selects(row, offset, length);
      selectedRow = null;
      if (!isSelected) {
        return Arrays.copyOfRange(row, offset, offset + length);
      }
      if (editLength == 0) {
        return null;
      }
      ByteReader edit = new ByteReader(Objects.requireNonNull(source).bytes, editStart, editLength);
      ByteWriter out = new ByteWriter(length + editLength);
      int end = offset + length;
      int at = offset;
      for (int column = 0; edit.remaining() > 0; column++) {
        int header = edit.varInt();
        int from = at;
        for (; column < header >>> 1; column++) {
          at = Rows.skip(row, at);
        }
        out.raw(row, from, at - from);
        int size = Rows.skip(edit.array(), edit.position()) - edit.position();
        int valueAt = edit.skip(size);
        if ((header & 1) == 0) {
          out.raw(edit.array(), valueAt, size);
        } else {
          Rows.append(out, Rows.integerAt(row, at) + Rows.integerAt(edit.array(), valueAt));
        }
        at = at < end ? Rows.skip(row, at) : at;
      }
      return out.raw(row, at, end - at).toBytes();
    }
  }
}
