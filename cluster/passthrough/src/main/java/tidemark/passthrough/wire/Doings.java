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
 * @param definedTs rows changed only as its statements say, read under the catalog of this
 *     timestamp or a later one. It is {@link #INDIRECT} if a trigger, rule, cascade or routine may
 *     have written.
 * @param isRepeatable whether its queries would give the same to any session with its settings
 */
public record Doings(@Nullable Set<String> written, long definedTs, boolean isRepeatable) {
  public static final long INDIRECT = Long.MAX_VALUE;

  public static final Doings NOTHING = new Doings(Set.of(), 0, true);
  public static final Doings ANYTHING = new Doings(null, INDIRECT, false);

  public boolean mayHaveWritten() {
    return written == null || !written.isEmpty();
  }

  void writeTo(ByteWriter out) {
    out.bool(written != null);
    if (written != null) {
      out.list(written, (name, to) -> to.string(name));
    }
    out.varLong(definedTs).bool(isRepeatable);
  }

  static Doings readFrom(ByteReader in) {
    return new Doings(
        in.bool() ? Set.copyOf(in.list(ByteReader::string)) : null, in.varLong(), in.bool());
  }
}
