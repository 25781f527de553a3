package tidemark.passthrough.wire;

import java.util.List;
import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * The rows that an update names, of which its site has yet to judge some reads. None of those reads
 * got them wrong if the log has no change to them since {@code afterTs}.
 *
 * @param afterTs each of those reads has every commit up to this, in the log that has reached that
 *     epoch
 * @param table the id of its primary index
 * @param keys in that index
 */
public record SavedRows(UUID epoch, long afterTs, int table, List<byte[]> keys) {
  void writeTo(ByteWriter out) {
    out.uuid(epoch).varLong(afterTs).varLong(table).list(keys, (key, to) -> to.bytes(key));
  }

  static SavedRows readFrom(ByteReader in) {
    return new SavedRows(in.uuid(), in.varLong(), in.varInt(), in.list(ByteReader::bytes));
  }
}
