package tidemark.sql.bind;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.exec.TableScan;
import tidemark.sql.plan.Refusal;

/**
 * Refuses a query that would read the whole of a large table, where PostgreSQL may have an index
 * that the mirror lacks. The answer would be right, but far slower than the one from PostgreSQL.
 */
public final class LackingIndexes {
  private final Set<ColumnSource> ordered = new HashSet<>();
  private final Set<ColumnSource> computedOn = new HashSet<>();

  void note(Expr operation, Scope scope) {
    if (operation instanceof Condition.Compare
        || operation instanceof Condition.In
        || operation instanceof Scalar.Subquery) {
      return;
    }
    for (Expr operand : operation.operands()) {
      ColumnSource column = operand instanceof Expr.Slot slot ? scope.sourceOf(slot.index()) : null;
      if (column != null) {
        (operation instanceof ServerText.Ordered ? ordered : computedOn).add(column);
      }
    }
  }

  public void requireNoneNeeded(Compilation compilation) {
    for (TableScan scan : compilation.scans()) {
      Table table = compilation.catalog.tableOfIndex(scan.access().index().id());
      Mirrored mirrored = compilation.lookup.mirrored(Objects.requireNonNull(table));
      if (mirrored != null && scan.access().restrictions().isEmpty()) {
        for (ColumnSource column : mirrored.columns()) {
          long number = column.number();
          if ((ordered.contains(column) && mirrored.indexedInOrder().contains(number))
              || (computedOn.contains(column) && mirrored.indexedOtherwise().contains(number))) {
            throw Refusal.because(
                "sites would read all of "
                    + table.name()
                    + ", for lack of an index that PostgreSQL has");
          }
        }
      }
    }
  }
}
