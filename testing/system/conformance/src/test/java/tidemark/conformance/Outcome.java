package tidemark.conformance;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/** What a statement gave. */
sealed interface Outcome {
  record Column(String name, int oid) {}

  /** Rows as text. The count is of rows returned or changed. */
  record Success(List<Column> columns, List<List<@Nullable String>> rows, long count)
      implements Outcome {
    /** The same outcome, with what the step leaves open made uniform. */
    Success canonical(Set<Step.Leeway> leeway) {
      List<List<String>> uniform = new ArrayList<>();
      for (List<String> row : rows) {
        uniform.add(leeway.contains(Step.Leeway.NUMBER_SPELLING) ? respelled(row) : row);
      }
      if (leeway.contains(Step.Leeway.ROW_ORDER)) {
        Comparator<String> cells = Comparator.nullsLast(Comparator.naturalOrder());
        uniform.sort(
            (a, b) -> Arrays.compare(a.toArray(String[]::new), b.toArray(String[]::new), cells));
      }
      return new Success(columns, uniform, count);
    }

    private List<String> respelled(List<String> row) {
      List<String> cells = new ArrayList<>(row);
      for (int i = 0; i < cells.size(); i++) {
        int oid = columns.get(i).oid();
        String cell = cells.get(i);
        if (cell != null && oid == SqlType.NUMERIC.oid()) {
          cells.set(i, new BigDecimal(cell).stripTrailingZeros().toPlainString());
        } else if (cell != null && oid == SqlType.DOUBLE.oid() && cell.matches("-0(\\.0)?")) {
          cells.set(i, cell.substring(1));
        }
      }
      return cells;
    }
  }

  record Failure(String state, String message) implements Outcome {
    /** Whether it comes from a value or a constraint, rather than from the statement's form. */
    boolean dependsOnData() {
      return state.matches("2[123]...");
    }

    /** Tidemark's numerics are finite, and it says so. */
    boolean refusesNonFiniteNumeric() {
      return state.equals("0A000") && message.contains("numeric NaN");
    }
  }
}
