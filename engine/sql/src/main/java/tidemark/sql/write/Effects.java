package tidemark.sql.write;

import org.jspecify.annotations.Nullable;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;
import tidemark.sql.bind.Outputs;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.ResultWriter;
import tidemark.sql.exec.Run;
import tidemark.sql.plan.Mutation;

/** Counts the rows that a mutation touches, and gathers its {@code RETURNING}. */
final class Effects {
  private static final ResultRows NOTHING = new ResultRows(0, new byte[0]);

  private final Expr[] returning;
  private final @Nullable ResultWriter returned;
  private long rowCount;

  Effects(Outputs outputs, RowSource source) {
    returning = outputs.values().toArray(Expr[]::new);
    returned = returning.length == 0 ? null : new ResultWriter(returning.length, source);
  }

  /** Notes the target's current row. */
  void addRow(Run run) {
    rowCount++;
    if (returned != null) {
      returned.accept(Expr.evalAll(returning, run));
    }
  }

  Mutation.Effect finish() {
    return new Mutation.Effect(rowCount, returned == null ? NOTHING : returned.finish());
  }
}
