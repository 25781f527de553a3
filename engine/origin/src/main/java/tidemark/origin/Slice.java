package tidemark.origin;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * Every row in a range of an index, at one snapshot.
 *
 * @param entries in key order: for each, the key and then the whole row, both with a varint length
 */
public record Slice(KeyRange range, long snapshotTs, byte[] entries) {
  public boolean holdsStartOf(KeyRange other) {
    return range.indexId() == other.indexId() && range.contains(other.low());
  }

  public void writeTo(ByteWriter out) {
    range.writeTo(out);
    out.varLong(snapshotTs).bytes(entries);
  }

  public static Slice readFrom(ByteReader in) {
    return new Slice(KeyRange.readFrom(in), in.varLong(), in.bytes());
  }
}
