package tidemark.origin;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;

/**
 * What became of a {@link Write}.
 *
 * @param results one for each step that ran to its end
 * @param error if not null, the transaction did not commit and never will. It belongs to the step
 *     after the last result, or to the commit if every step has one.
 * @param label the commit timestamp; otherwise the durable snapshot that the steps looked at, which
 *     shows the cause of a conflict or a broken constraint
 */
public record WriteOutcome(List<StepResult> results, @Nullable SqlException error, long label) {

  /** The rows that a step touched or selected, and those that it returns, with their columns. */
  public record StepResult(long rowCount, List<ResultColumn> columns, ResultRows rows) {}

  public void writeTo(ByteWriter out) {
    out.list(
        results,
        (result, to) -> {
          to.varLong(result.rowCount);
          to.list(result.columns, ResultColumn::writeTo);
          result.rows.writeTo(to);
        });
    out.bool(error != null);
    if (error != null) {
      error.writeTo(out);
    }
    out.varLong(label);
  }

  public static WriteOutcome readFrom(ByteReader in) {
    return new WriteOutcome(
        in.list(WriteOutcome::readResult),
        in.bool() ? SqlException.readFrom(in) : null,
        in.varLong());
  }

  private static StepResult readResult(ByteReader in) {
    return new StepResult(in.varLong(), in.list(ResultColumn::readFrom), ResultRows.readFrom(in));
  }
}
