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
 * @param tables names those that have the rows as written. With a basis, the statements' words show
 *     which rows they are.
 * @param insertedRows the sum of the counts that its inserts have given so far
 */
public record Collisions(Doings tables, long insertedRows) {
  public static final Collisions NONE = new Collisions(Doings.NOTHING, 0);

  /** With any row of these tables. Null stands for all. */
  public static Collisions in(@Nullable Set<String> tables) {
    return new Collisions(new Doings(tables, List.of(), false), 0);
  }

  public boolean arePossible() {
    return tables.mayHaveWritten();
  }

  void writeTo(ByteWriter out) {
    tables.writeTo(out);
    out.varLong(insertedRows);
  }

  static Collisions readFrom(ByteReader in) {
    return new Collisions(Doings.readFrom(in), in.varLong());
  }
}
