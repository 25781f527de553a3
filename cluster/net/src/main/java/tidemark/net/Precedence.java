package tidemark.net;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Reign;

/**
 * The primary that caches use in place of one home's.
 *
 * @param isAfterMove whether they have left that home for it. A failover there may then bring any
 *     timeline, which still lacks the writes made since, so only an adoption counts.
 */
public record Precedence(Reign reign, boolean isAfterMove) {
  boolean yieldsTo(@Nullable Reign other) {
    return other != null
        && (isAfterMove ? other.adoption() > reign.adoption() : other.follows(reign));
  }

  /** The one that holds, of this and what was known before. */
  Precedence over(@Nullable Precedence earlier) {
    if (earlier != null && earlier.isAfterMove) {
      return reign.follows(earlier.reign) ? new Precedence(reign, true) : earlier;
    }
    return earlier != null && !isAfterMove && earlier.reign.follows(reign) ? earlier : this;
  }

  void writeTo(ByteWriter out) {
    reign.writeTo(out);
    out.bool(isAfterMove);
  }

  static Precedence readFrom(ByteReader in) {
    return new Precedence(Reign.readFrom(in), in.bool());
  }
}
