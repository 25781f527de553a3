package tidemark.log;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;

/**
 * An update's two rows, less the long values that it left alone. Whoever has one of the rows can
 * make the other from it.
 *
 * @param omitted a bit for each column that is left out, the top one for 63 and later. Such a
 *     column is null in both images.
 */
public record RowPatch(long omitted, byte[] oldImage, byte[] newImage) {
  /** Shorter values stay, since they are the ones that queries filter on. */
  private static final int MIN_OMITTED_VALUE_BYTES = 32;

  /** Null if less than {@code minOmittedBytes} would be left out. */
  static @Nullable RowPatch between(byte[] oldRow, byte[] newRow, int minOmittedBytes) {
    if (Math.min(oldRow.length, newRow.length) < minOmittedBytes) {
      return null;
    }
    ByteWriter oldImage = new ByteWriter();
    ByteWriter newImage = new ByteWriter();
    long omitted = 0;
    int oldAt = 0;
    int newAt = 0;
    for (int column = 0; oldAt < oldRow.length && newAt < newRow.length; column++) {
      int oldEnd = Rows.skip(oldRow, oldAt);
      int newEnd = Rows.skip(newRow, newAt);
      if (oldEnd - oldAt >= MIN_OMITTED_VALUE_BYTES
          && Arrays.equals(oldRow, oldAt, oldEnd, newRow, newAt, newEnd)) {
        omitted |= bit(column);
        Rows.append(oldImage, null);
        Rows.append(newImage, null);
      } else {
        oldImage.raw(oldRow, oldAt, oldEnd - oldAt);
        newImage.raw(newRow, newAt, newEnd - newAt);
      }
      oldAt = oldEnd;
      newAt = newEnd;
    }
    oldImage.raw(oldRow, oldAt, oldRow.length - oldAt);
    newImage.raw(newRow, newAt, newRow.length - newAt);
    return oldRow.length - oldImage.size() < minOmittedBytes
        ? null
        : new RowPatch(omitted, oldImage.toBytes(), newImage.toBytes());
  }

  /** The new row, or {@link KeyChange#UNKNOWN} if the old one is absent or unknown. */
  public byte[] apply(byte[] oldRow) {
    return fill(newImage, oldImage, oldRow);
  }

  /** The old row, likewise. */
  byte[] undo(byte[] newRow) {
    return fill(oldImage, newImage, newRow);
  }

  private byte[] fill(byte[] image, byte[] otherImage, byte[] base) {
    ByteWriter row = new ByteWriter(base.length + image.length);
    int otherAt = 0;
    int baseAt = 0;
    for (int column = 0, at = 0; at < image.length; column++) {
      int end = Rows.skip(image, at);
      int baseEnd = skip(base, baseAt);
      if ((omitted & bit(column)) == 0 || !Rows.isNull(image, at) || !isNull(otherImage, otherAt)) {
        row.raw(image, at, end - at);
      } else if (baseEnd > baseAt) {
        row.raw(base, baseAt, baseEnd - baseAt);
      } else {
        return KeyChange.UNKNOWN;
      }
      at = end;
      baseAt = baseEnd;
      otherAt = skip(otherImage, otherAt);
    }
    return row.toBytes();
  }

  /** A row that was written before its table gained columns ends early. */
  private static int skip(byte[] row, int at) {
    return at < row.length ? Rows.skip(row, at) : at;
  }

  private static boolean isNull(byte[] row, int at) {
    return at < row.length && Rows.isNull(row, at);
  }

  private static long bit(int column) {
    return 1L << Math.min(column, Long.SIZE - 1);
  }

  void writeTo(ByteWriter out) {
    out.varLong(omitted).bytes(oldImage).bytes(newImage);
  }

  static RowPatch readFrom(ByteReader in) {
    return new RowPatch(in.varLong(), in.bytes(), in.bytes());
  }
}
