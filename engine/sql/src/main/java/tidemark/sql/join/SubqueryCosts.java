package tidemark.sql.join;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.exec.Expr;

/** What the choice of a join needs to know of the subqueries in its conditions. */
public interface SubqueryCosts {
  /** What the subqueries in a condition cost each time that it is tested. */
  double costPerRow(Expr value);

  /** Null unless the right side of an {@code IN} is a subquery that is run once. */
  Derivation.@Nullable Estimate estimateOfSet(Expr set);

  /** Conditions of the form {@code column IN (...)} that hold wherever an {@code EXISTS} does. */
  List<Expr> impliedBy(Expr condition);

  boolean fitsInMemory(Expr set);

  /** Plans what a bound of an index needs, now that the index has been chosen. */
  void use(Expr bound);

  /** The best way to test a conjunct, of which it matters only whether it is true. */
  Expr asFilter(Expr condition);
}
