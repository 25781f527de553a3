package tidemark.sql.exec;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An order of rows within a query: of a window, an aggregate's input or {@code DISTINCT ON}. */
public record Ordering(List<Expr> values, List<SortKey> keys) {
  @Nullable Object[] evaluate(Run run) {
    return Expr.evalAll(values.toArray(Expr[]::new), run);
  }

  int compare(@Nullable Object[] left, @Nullable Object[] right) {
    return compare(left, right, keys.size());
  }

  /** By the first so many keys. */
  int compare(@Nullable Object[] left, @Nullable Object[] right, int count) {
    int order = 0;
    for (int i = 0; i < count && order == 0; i++) {
      order = keys.get(i).compare(left, right);
    }
    return order;
  }
}
