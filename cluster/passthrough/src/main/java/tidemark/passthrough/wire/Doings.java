package tidemark.passthrough.wire;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What PostgreSQL's catalog, as it was when a transaction ran, proves about that transaction.
 *
 * @param written the tables whose rows it may have changed, without their schemas, and for a
 *     partition its root. Null stands for any.
 * @param isDirect whether rows changed only as its statements say, with no trigger, rule, cascade
 *     or routine, in tables whose definitions every site has
 * @param isRepeatable whether its queries would give the same to any session with its settings
 */
public record Doings(@Nullable Set<String> written, boolean isDirect, boolean isRepeatable) {
  public static final Doings NOTHING = new Doings(Set.of(), true, true);
  public static final Doings ANYTHING = new Doings(null, false, false);

  public boolean mayHaveWritten() {
    return written == null || !written.isEmpty();
  }

  void writeTo(ByteWriter out) {
    out.bool(written != null);
    if (written != null) {
      out.list(written, (name, to) -> to.string(name));
    }
    out.bool(isDirect).bool(isRepeatable);
  }

  static Doings readFrom(ByteReader in) {
    return new Doings(
        in.bool() ? Set.copyOf(in.list(ByteReader::string)) : null, in.bool(), in.bool());
  }
}
