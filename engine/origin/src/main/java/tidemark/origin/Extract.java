package tidemark.origin;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * What a replica has copied of a range.
 *
 * @param restCuts if the slice ends early, ascending keys that divide the next part of the range
 *     into pieces of about its size, so that those can be asked for all at once
 */
public record Extract(Slice slice, Content content, List<byte[]> restCuts) {
  /** What a slice's entries have. */
  public enum Content {
    ROWS,

    /** Each row is empty. The asker finds it in its own copy of the table's primary index. */
    KEYS;

    public void writeTo(ByteWriter out) {
      out.bool(this == KEYS);
    }

    public static Content readFrom(ByteReader in) {
      return in.bool() ? KEYS : ROWS;
    }
  }

  /** A range to copy. */
  public record Order(KeyRange range, Content content) {
    public static List<Order> ofRows(List<KeyRange> ranges) {
      return ranges.stream().map(range -> new Order(range, Content.ROWS)).toList();
    }

    public void writeTo(ByteWriter out) {
      range.writeTo(out);
      content.writeTo(out);
    }

    public static Order readFrom(ByteReader in) {
      return new Order(KeyRange.readFrom(in), Content.readFrom(in));
    }
  }

  /**
   * Ranges to copy at one snapshot.
   *
   * @param maxBytes a slice ends, after at least one entry, once it would be this large with rows
   * @param wantsRest whether what does not fit will be asked for next
   */
  public record Batch(List<Order> orders, int maxBytes, boolean wantsRest) {
    public static Batch ofRows(List<KeyRange> ranges, int maxBytes) {
      return new Batch(Order.ofRows(ranges), maxBytes, false);
    }
  }
}
