package tidemark.sql.exec;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * A correlated subquery that is run once for each combination of the columns that it uses, for as
 * many of them as fit in a small table.
 *
 * @param slot keeps the table for the length of a run
 */
public record Remembered(int slot, Expr subquery) implements Expr {
  private static final long MAX_BYTES = 1 << 20;

  /** It gives up if this many rows in a row have brought nothing twice. */
  private static final int TRIAL = 2048;

  private static final class Answers {
    private final Map<List<@Nullable Object>, @Nullable Object[]> byColumns = new HashMap<>();
    private long bytes;
    private long missesInARow;
  }

  @Override
  public SqlType type() {
    return subquery.type();
  }

  @Override
  public @Nullable Object eval(Run run) {
    Answers answers = run.state(slot, Answers.class, Answers::new);
    if (answers.missesInARow > TRIAL) {
      return subquery.eval(run);
    }
    List<Expr> operands = subquery.operands();
    @Nullable Object[] columns = new Object[operands.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = operands.get(i).eval(run);
    }
    @Nullable Object[] answer = answers.byColumns.get(Arrays.asList(columns));
    if (answer != null) {
      answers.missesInARow = 0;
      return answer[0];
    }
    answers.missesInARow++;
    answer = new @Nullable Object[] {subquery.eval(run)};
    answers.bytes += Run.Memory.sizeOf(columns) + Run.Memory.sizeOf(answer);
    if (answers.bytes <= MAX_BYTES) {
      answers.byColumns.put(Arrays.asList(columns), answer);
    }
    return answer[0];
  }

  @Override
  public List<Expr> operands() {
    return List.of(subquery);
  }
}
