package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Json;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.function.JsonWriter;

/**
 * A whole row of a relation as a JSON object, the only form in which a row is a value.
 *
 * @param operands one that is null just where an outer join found no row, and then the columns
 */
public record RowJson(List<String> names, List<Expr> operands) implements Expr {
  @Override
  public SqlType type() {
    return SqlType.JSON;
  }

  @Override
  public @Nullable Object eval(Run run) {
    if (operands.getFirst().eval(run) == null) {
      return null;
    }
    List<String> members = new ArrayList<>(names.size());
    long bytes = 0;
    for (String name : names) {
      Expr column = operands.get(members.size() + 1);
      Object value = column.eval(run);
      bytes += LargeValues.weigh(value);
      members.add(Json.quote(name) + ":" + JsonWriter.of(column.type(), value, run.zone()));
      Errors.checkTextLength(bytes);
    }
    return run.made(this, JsonWriter.enclosed("{", members, ",", "}"));
  }
}
