package tidemark.net;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** Which of two homes is to be used under an adoption, as one of them sees it. */
public record Precedence(long adoption, Use use) {
  public enum Use {
    THIS_HOME,
    OTHER_HOME,
    /** Both have had a primary. That is a trial or a failed fence, and the two look alike. */
    NEITHER
  }

  /** The same as the other home sees it. */
  Precedence reversed() {
    return new Precedence(
        adoption,
        switch (use) {
          case THIS_HOME -> Use.OTHER_HOME;
          case OTHER_HOME -> Use.THIS_HOME;
          case NEITHER -> Use.NEITHER;
        });
  }

  /** The one that holds, of this and another. The order in which they are heard does not matter. */
  Precedence and(@Nullable Precedence other) {
    if (other == null || other.adoption < adoption || other.equals(this)) {
      return this;
    }
    return other.adoption > adoption ? other : new Precedence(adoption, Use.NEITHER);
  }

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  static ByteWriter write(@Nullable Precedence precedence, ByteWriter out) {
    return out.list(
        Stream.ofNullable(precedence).toList(),
        (it, to) -> to.varLong(it.adoption).int8(it.use.ordinal()));
  }

  static @Nullable Precedence read(ByteReader in) {
    return in.list(it -> new Precedence(it.varLong(), it.oneOf(Use.values()))).stream()
        .findAny()
        .orElse(null);
  }
}
