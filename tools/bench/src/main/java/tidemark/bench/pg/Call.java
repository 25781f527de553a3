package tidemark.bench.pg;

import java.util.Arrays;

/** One execution of a prepared statement. */
public record Call(Sql sql, Object[] parameters) {
  @Override
  public String toString() {
    return sql.text() + " with " + Arrays.toString(parameters);
  }
}
