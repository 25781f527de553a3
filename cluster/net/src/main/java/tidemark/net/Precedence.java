package tidemark.net;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reign;

/** The primary that keeps caches from using one home's. */
public record Precedence(Reign reign, Kind kind) {
  /** Why that home is not used. */
  public enum Kind {
    /** Caches use that primary, and this home waits to take over. */
    AHEAD,
    /**
     * They have left this home for it. A failover here may then bring any timeline, which still
     * lacks the writes made since, so only an adoption counts.
     */
    MOVED,
    /** Both ran at once, so neither home counts until one is adopted. */
    TIED
  }

  boolean needsAdoption() {
    return kind != Kind.AHEAD;
  }

  boolean yieldsTo(@Nullable Reign other) {
    return other != null
        && (needsAdoption() ? other.adoption() > reign.adoption() : other.follows(reign));
  }

  /** The one that holds, of this and what was known before. */
  Precedence over(@Nullable Precedence earlier) {
    if (earlier == null) {
      return this;
    }
    if (earlier.kind == Kind.TIED && !earlier.yieldsTo(reign)) {
      return earlier;
    }
    if (kind == Kind.TIED) {
      return yieldsTo(earlier.reign) ? new Precedence(earlier.reign, Kind.MOVED) : this;
    }
    if (earlier.needsAdoption()) {
      return reign.follows(earlier.reign) ? new Precedence(reign, Kind.MOVED) : earlier;
    }
    return !needsAdoption() && earlier.reign.follows(reign) ? earlier : this;
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  void writeTo(ByteWriter out) {
    reign.writeTo(out);
    out.int8(kind.ordinal());
  }

  static Precedence readFrom(ByteReader in) {
    return new Precedence(Reign.readFrom(in), in.oneOf(Kind.values()));
  }
}
