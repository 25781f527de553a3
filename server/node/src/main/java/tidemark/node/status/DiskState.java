package tidemark.node.status;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A node's disk.
 *
 * @param usedBytes by a cache's rows; null for a replica
 * @param freeBytes of a cache's budget, or on a replica's file system; null until it is known
 * @param failedMillisAgo null unless it has failed lately
 */
public record DiskState(
    @Nullable Long usedBytes, @Nullable Long freeBytes, @Nullable Long failedMillisAgo) {
  void writeTo(ByteWriter out) {
    for (Long figure : new Long[] {usedBytes, freeBytes, failedMillisAgo}) {
      Report.optional(out, figure, (value, to) -> to.varLong(value));
    }
  }

  static DiskState readFrom(ByteReader in) {
    return new DiskState(
        Report.optional(in, ByteReader::varLong),
        Report.optional(in, ByteReader::varLong),
        Report.optional(in, ByteReader::varLong));
  }
}
