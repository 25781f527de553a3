package tidemark.store.election;

import java.util.Comparator;
import java.util.zip.CRC32C;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.state.LogEntry;

/**
 * A place in a mirror's log. The later of two has the later seal, even if their logs differ.
 *
 * @param chain a running checksum, so that equal points have the same entries before them
 */
public record Point(long index, long closedTs, long chain) implements Comparable<Point> {
  /** That of a store which holds nothing. */
  public static final Point START = new Point(-1, 0, 0);

  private static final Comparator<Point> ORDER =
      Comparator.comparingLong(Point::closedTs).thenComparingLong(Point::index);

  /** The point to which an entry leads from here. */
  public Point after(byte[] entry) {
    return new Point(index + 1, Math.max(closedTs, LogEntry.closedTsOf(entry)), chainAfter(entry));
  }

  long chainAfter(byte[] entry) {
    CRC32C sum = new CRC32C();
    sum.update(entry);
    long own = (sum.getValue() << Integer.SIZE) | entry.length;
    return Long.rotateLeft((chain ^ own) * 0x9E3779B97F4A7C15L, 29);
  }

  @Override
  public int compareTo(Point other) {
    return ORDER.compare(this, other);
  }

  public ByteWriter writeTo(ByteWriter out) {
    return out.int64(index).int64(closedTs).int64(chain);
  }

  public static Point readFrom(ByteReader in) {
    return new Point(in.int64(), in.int64(), in.int64());
  }
}
