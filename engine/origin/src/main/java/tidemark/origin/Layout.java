package tidemark.origin;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Keys;

/**
 * How an index divides into blocks, the units that caches own and fetch ahead. It is only a hint.
 *
 * @param bytes about what the index's keys and whole rows take in a {@link Slice}
 * @param splits ascending whole first columns. Block {@code i} ends where split {@code i} starts.
 * @param isIndirect whether home has to look up most of its rows in the primary index
 */
public record Layout(int indexId, long bytes, List<byte[]> splits, boolean isIndirect) {
  /**
   * The same with so few splits that blocks have half of this size or more, on average. Which ones
   * stay depends on their hashes, so they stay put as the index grows.
   */
  public Layout coarsened(int blockBytes) {
    long tooMany = blockBytes * (splits.size() + 1L) / Math.max(1, bytes);
    if (tooMany < 2) {
      return this;
    }
    long mask = Long.highestOneBit(tooMany) - 1;
    List<byte[]> kept =
        bytes <= blockBytes
            ? List.of()
            : splits.stream()
                .filter(key -> (Keys.mix(Keys.hash(key, 0, key.length)) >>> 32 & mask) == 0)
                .toList();
    return new Layout(indexId, bytes, kept, isIndirect);
  }

  public void writeTo(ByteWriter out) {
    out.varLong(indexId)
        .varLong(bytes)
        .list(splits, (split, to) -> to.bytes(split))
        .bool(isIndirect);
  }

  public static Layout readFrom(ByteReader in) {
    return new Layout(in.varInt(), in.varLong(), in.list(ByteReader::bytes), in.bool());
  }
}
