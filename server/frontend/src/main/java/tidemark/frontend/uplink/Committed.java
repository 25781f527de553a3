package tidemark.frontend.uplink;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A write, or a collision with one, that a role's reads have to reflect.
 *
 * @param mayBeAnything whether it may have changed more than rows of known tables
 * @param altersLogins whether it may have changed what new sessions of some role start with
 */
public record Committed(long token, boolean mayBeAnything, boolean altersLogins) {

  public static Committed ofRows(long token) {
    return new Committed(token, false, false);
  }

  /** Stands for both. */
  public Committed and(Committed other) {
    return new Committed(
        Math.max(token, other.token),
        mayBeAnything || other.mayBeAnything,
        altersLogins || other.altersLogins);
  }

  void writeTo(ByteWriter out) {
    out.varLong(token).bool(mayBeAnything).bool(altersLogins);
  }

  static Committed readFrom(ByteReader in) {
    return new Committed(in.varLong(), in.bool(), in.bool());
  }
}
