package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/** The rows of {@code unnest} of several arrays, in which nulls fill up the shorter ones. */
public record SideBySide(List<Expr> operands) implements Expr {
  @Override
  public SqlType type() {
    return SqlType.UNKNOWN;
  }

  @Override
  public Object eval(Run run) {
    List<List<?>> arrays = new ArrayList<>();
    operands.forEach(
        each -> arrays.add(each.eval(run) instanceof List<?> array ? array : List.of()));
    return IntStream.range(0, arrays.stream().mapToInt(List::size).max().orElse(0))
        .mapToObj(
            i ->
                arrays.stream()
                    .<@Nullable Object>map(array -> i < array.size() ? array.get(i) : null)
                    .toList());
  }
}
