package tidemark.passthrough.wire;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * One run of a database's login triggers, which is a session's first transaction.
 *
 * @param token covers all that it has read and written; 0 if there are no such triggers
 */
public record TriggerRun(long token, Doings doings) {
  public static final TriggerRun NONE = new TriggerRun(0, Doings.NOTHING);

  void writeTo(ByteWriter out) {
    doings.writeTo(out.varLong(token));
  }

  static TriggerRun readFrom(ByteReader in) {
    return new TriggerRun(in.varLong(), Doings.readFrom(in));
  }
}
