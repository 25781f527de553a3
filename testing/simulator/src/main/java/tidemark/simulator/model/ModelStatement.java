package tidemark.simulator.model;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.origin.Write;
import tidemark.sql.Call;
import tidemark.sql.Shape;

/**
 * A statement both as SQL and as plain Java over a {@link State}. The two share no code, so the
 * product's planner and executor are checked too.
 *
 * @param arguments one row of them for each time that it runs
 * @param meaning throws {@code SqlException} where the statement must fail
 */
public record ModelStatement(
    String sql,
    List<List<@Nullable Object>> arguments,
    boolean ordered,
    Function<State, Effect> meaning) {

  public Call call() {
    return new Call(new Shape(sql, List.of()), encode(arguments.getFirst()), "UTC", 0);
  }

  public Write.Step step() {
    return new Write.Step(call(), arguments.stream().skip(1).map(ModelStatement::encode).toList());
  }

  public Effect apply(State state) {
    return meaning.apply(state);
  }

  /** Whether two results are the same, in order if the statement has one. */
  public boolean agree(List<List<@Nullable Object>> some, List<List<@Nullable Object>> others) {
    return ordered ? some.equals(others) : tally(some).equals(tally(others));
  }

  @Override
  public String toString() {
    return sql + " " + (arguments.size() == 1 ? arguments.getFirst() : arguments);
  }

  private static Map<List<@Nullable Object>, Long> tally(List<List<@Nullable Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static byte[] encode(List<@Nullable Object> values) {
    return Rows.encode(values.toArray());
  }
}
