package tidemark.passthrough.wire;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * One run of a database's login triggers, which is a session's first transaction.
 *
 * @param token covers all that it has read and written; 0 if there are no such triggers
 */
public record TriggerRun(long token, TransactionEffects doings) {
  public static final TriggerRun NONE = new TriggerRun(0, TransactionEffects.NOTHING);

  void writeTo(ByteWriter out) {
    doings.writeTo(out.varLong(token));
  }

  static TriggerRun readFrom(ByteReader in) {
    return new TriggerRun(in.varLong(), TransactionEffects.readFrom(in));
  }
}
