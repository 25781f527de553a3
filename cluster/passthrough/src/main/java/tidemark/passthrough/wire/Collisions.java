package tidemark.passthrough.wire;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Where an open transaction's writes may have run into rows without failing, as {@code ON CONFLICT}
 * does.
 *
 * @param tables names those that have the rows as written.
 */
public record Collisions(TransactionEffects tables) {
  public static final Collisions NONE = new Collisions(TransactionEffects.NOTHING);

  /** With any row of these tables. Null stands for all. */
  public static Collisions in(@Nullable Set<String> tables) {
    return new Collisions(new TransactionEffects(tables, List.of(), false));
  }

  public boolean arePossible() {
    return tables.mayHaveWritten();
  }

  void writeTo(ByteWriter out) {
    tables.writeTo(out);
  }

  static Collisions readFrom(ByteReader in) {
    return new Collisions(TransactionEffects.readFrom(in));
  }
}
