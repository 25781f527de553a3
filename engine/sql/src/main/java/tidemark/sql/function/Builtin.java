package tidemark.sql.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;

/**
 * One signature of a function or operator.
 *
 * @param parameters an unknown type stands for any; the last is repeated if it is {@code variadic}
 * @param columns those of its rows, if it gives a list of rows; a nameless one takes the alias
 * @param strict whether it gives null, or no rows, whenever an argument is null
 */
public record Builtin(
    String name,
    List<SqlType> parameters,
    boolean variadic,
    SqlType result,
    List<ResultColumn> columns,
    boolean strict,
    Body body) {
  /** Computes the result. */
  public interface Body {
    @Nullable Object apply(Arguments arguments);
  }

  /** Whether it costs the same however long its array is. */
  public boolean takesConstantTime() {
    return switch (name) {
      case "[]", "cardinality", "array_length", "array_lower", "array_upper" -> true;
      default -> false;
    };
  }

  public boolean takes(int count) {
    return variadic ? count >= parameters.size() - 1 : count == parameters.size();
  }

  public SqlType parameter(int position) {
    return parameters.get(Math.min(position, parameters.size() - 1));
  }
}
