package tidemark.sql.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.RowRewrite;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Workspace;

/** An {@code INSERT}, {@code UPDATE} or {@code DELETE}. */
public non-sealed interface Mutation extends Plan {
  /**
   * What a mutation did.
   *
   * @param returned the rows of {@code RETURNING}
   */
  record Effect(long rowCount, ResultRows returned) {}

  /**
   * Runs the statement, and checks every constraint. Each range that it reads, those of uniqueness
   * checks included, is added to {@code scanned}.
   */
  Effect execute(Call call, Workspace workspace, List<Scanned> scanned);

  ScanFilters filters(Call call);

  /** The statement as a function of each row alone, or null if it is no such function. */
  default @Nullable RowRewrite asRewrite(Call call) {
    return asRewrite(call, Run.NO_ROWS);
  }

  /** The same, with a source that only watches its work. */
  @Nullable RowRewrite asRewrite(Call call, RowSource watcher);
}
