package tidemark.passthrough.wire;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What PostgreSQL's catalog, as it was when a transaction ran, proves about that transaction.
 *
 * @param written the tables whose rows it may have changed, without their schemas, and for a
 *     partition its root. Null stands for any.
 * @param bases rows changed only as its statements say, read by any of these, the best first. There
 *     are none if a trigger, rule, cascade or routine may have written.
 * @param isRepeatable whether its queries would give the same to any session with its settings
 */
public record TransactionEffects(
    @Nullable Set<String> written, List<Basis> bases, boolean isRepeatable) {
  public static final TransactionEffects NOTHING =
      new TransactionEffects(Set.of(), List.of(), true);
  public static final TransactionEffects ANYTHING = new TransactionEffects(null, List.of(), false);

  /**
   * The catalog of this timestamp, or any later one.
   *
   * @param alteredColumns by table, those of which such a catalog may be wrong. A column's number
   *     is that of its bit, and the top bit stands for all later ones too.
   */
  public record Basis(long ts, Map<String, Long> alteredColumns) {
    private void writeTo(ByteWriter out) {
      out.varLong(ts);
      out.list(
          alteredColumns.entrySet(),
          (table, to) -> to.string(table.getKey()).int64(table.getValue()));
    }

    private static Basis readFrom(ByteReader in) {
      long ts = in.varLong();
      Map<String, Long> altered = new HashMap<>();
      in.list(from -> Map.entry(from.string(), from.int64()))
          .forEach(table -> altered.put(table.getKey(), table.getValue()));
      return new Basis(ts, altered);
    }
  }

  public boolean mayHaveWritten() {
    return written == null || !written.isEmpty();
  }

  void writeTo(ByteWriter out) {
    out.bool(written != null);
    if (written != null) {
      out.list(written, (name, to) -> to.string(name));
    }
    out.list(bases, Basis::writeTo).bool(isRepeatable);
  }

  static TransactionEffects readFrom(ByteReader in) {
    return new TransactionEffects(
        in.bool() ? Set.copyOf(in.list(ByteReader::string)) : null,
        in.list(Basis::readFrom),
        in.bool());
  }
}
