package tidemark.sql.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tidemark.sql.Comparison;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Relation;

/** How far two right answers to a query may differ, since SQL leaves ties open. It errs wide. */
public enum Latitude {
  NONE,
  /** The same rows may come in another order. */
  ORDER,
  /** The order decides which rows or values there are, as under a {@code LIMIT}. */
  ROWS;

  /**
   * That of a query, given that of the queries within it.
   *
   * @param picksRows whether it keeps only some of its rows, by their order
   */
  public Latitude around(boolean hasOneOrder, boolean picksRows) {
    if (this == ROWS || (picksRows && !hasOneOrder)) {
      return ROWS;
    }
    return hasOneOrder ? NONE : ORDER;
  }

  /** Whether sorting by some values leaves no ties among the rows of a join. */
  public static boolean tellsRowsApart(
      List<Expr> sorted, List<Relation> relations, List<Expr> where) {
    Set<Expr> settled = new HashSet<>(sorted);
    for (Expr condition : where) {
      if (condition instanceof Condition.Compare(Comparison comparison, Expr left, Expr right)
          && comparison == Comparison.EQUAL
          && !right.depends(Expr.ON_ROW)) {
        settled.add(left);
      }
    }
    return relations.stream()
        .allMatch(
            relation ->
                relation.table() != null
                    && relation.requireTable().primaryKey().columns().stream()
                        .map(relation::slot)
                        .allMatch(settled::contains));
  }
}
