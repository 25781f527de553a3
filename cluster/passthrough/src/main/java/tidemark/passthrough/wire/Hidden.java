package tidemark.passthrough.wire;

import java.util.Set;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What a session may have in PostgreSQL that cannot be listed, since it has run code that home
 * cannot read.
 *
 * @param held on the connection that it had last
 * @param lost on those that it no longer has
 * @param checked custom settings that were read back after all of that code, whether or not they
 *     were set
 */
public record Hidden(Risk held, Risk lost, Set<String> checked) {
  public static final Hidden NOTHING = new Hidden(Risk.NONE, Risk.NONE, Set.of());

  public enum Risk {
    NONE,
    /** Nothing proves that the code has set nothing. */
    POSSIBLE,
    /** A trigger, a default or a view has run code that shows signs of keeping state. */
    INDIRECT,
    /** The code shows signs of keeping state. */
    LIKELY;

    public boolean hasSigns() {
      return this == INDIRECT || this == LIKELY;
    }

    Risk or(Risk other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  public Hidden afterRunning(Risk risk) {
    return new Hidden(held.or(risk), lost, checked);
  }

  public Hidden afterMoving() {
    return new Hidden(Risk.NONE, lost.or(held), checked);
  }

  /** It is too late for any other name once a connection has gone. */
  public Hidden afterChecking(Set<String> names) {
    return lost == Risk.NONE ? new Hidden(held, lost, names) : this;
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  void writeTo(ByteWriter out) {
    out.int8(held.ordinal()).int8(lost.ordinal()).list(checked, (name, to) -> to.string(name));
  }

  static Hidden readFrom(ByteReader in) {
    return new Hidden(
        in.oneOf(Risk.values()), in.oneOf(Risk.values()), Set.copyOf(in.list(ByteReader::string)));
  }
}
