package tidemark.passthrough.wire;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Whether a session may have left something in PostgreSQL that cannot be listed. One that has run
 * code which home cannot read is pinned, so only one that is merely suspected of it can lose that.
 */
public enum Hidden {
  NOTHING,

  /** On the connection that it had last. */
  HELD,

  /** On one that it no longer has. */
  LOST,

  /** It is a site's own check, which asks one query and never comes back for what that leaves. */
  UNWANTED;

  public Hidden afterRunning() {
    return this == NOTHING ? HELD : this;
  }

  public Hidden afterMoving() {
    return this == HELD ? LOST : this;
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  void writeTo(ByteWriter out) {
    out.int8(ordinal());
  }

  static Hidden readFrom(ByteReader in) {
    return in.oneOf(values());
  }
}
