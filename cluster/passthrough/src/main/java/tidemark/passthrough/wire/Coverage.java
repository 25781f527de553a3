package tidemark.passthrough.wire;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Where in the log the state is that some replies tell of.
 *
 * @param token covers all of it
 * @param xid the id, as the log has it, of a transaction whose commit covers all of it too; 0 if
 *     there is none or it is not known. The log omits one that has changed no mirrored row.
 */
public record Coverage(long token, int xid) {
  /** Names no commit. */
  public static Coverage of(long token) {
    return new Coverage(token, 0);
  }

  ByteWriter writeTo(ByteWriter out) {
    return out.varLong(token).varLong(Integer.toUnsignedLong(xid));
  }

  static Coverage readFrom(ByteReader in) {
    return new Coverage(in.varLong(), (int) in.varLong());
  }
}
