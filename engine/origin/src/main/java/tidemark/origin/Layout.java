package tidemark.origin;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * How an index divides into blocks, the units that caches own and fetch ahead. It is only a hint.
 *
 * @param bytes about what the index's keys and whole rows take in a {@link Slice}
 * @param splits ascending whole first columns. Block {@code i} ends where split {@code i} starts.
 */
public record Layout(int indexId, long bytes, List<byte[]> splits) {
  public void writeTo(ByteWriter out) {
    out.varLong(indexId).varLong(bytes).list(splits, (split, to) -> to.bytes(split));
  }

  public static Layout readFrom(ByteReader in) {
    return new Layout(in.varInt(), in.varLong(), in.list(ByteReader::bytes));
  }
}
