package tidemark.session.uplink;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A write, or a collision with one, that a role's reads have to reflect.
 *
 * @param xid the transaction whose commit is the last thing that the token stands for, or 0
 * @param mayBeAnything whether it may have changed more than rows of known tables
 * @param altersLogins whether it may have changed what new sessions of some role start with
 */
public record Committed(long token, int xid, boolean mayBeAnything, boolean altersLogins) {

  public static Committed ofRows(long token) {
    return new Committed(token, 0, false, false);
  }

  public Committed by(int transaction) {
    return new Committed(token, transaction, mayBeAnything, altersLogins);
  }

  /** Stands for both. It names the later one's commit, which as a rule follows the other's. */
  public Committed and(Committed other) {
    return new Committed(
        Math.max(token, other.token),
        token > other.token ? xid : other.xid,
        mayBeAnything || other.mayBeAnything,
        altersLogins || other.altersLogins);
  }

  void writeTo(ByteWriter out) {
    out.varLong(token).int64(xid).bool(mayBeAnything).bool(altersLogins);
  }

  static Committed readFrom(ByteReader in) {
    return new Committed(in.varLong(), (int) in.int64(), in.bool(), in.bool());
  }
}
