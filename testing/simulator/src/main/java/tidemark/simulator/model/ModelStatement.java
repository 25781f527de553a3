package tidemark.simulator.model;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A statement both as SQL and as plain Java over a {@link State}. The two share no code, so the
 * product's planner and executor are checked too.
 *
 * @param columns throws {@link Failure} where the statement does not fit the schema
 * @param meaning throws {@link Failure} where it does not fit the data
 * @param typing gives the same statement with parameters of these types; null if it has no use for
 *     being prepared
 * @param copyData what follows a {@code COPY}
 */
public record ModelStatement(
    Kind kind,
    String sql,
    List<Parameter> parameters,
    boolean ordered,
    Function<State, List<Column>> columns,
    Function<State, Effect> meaning,
    @Nullable Function<List<Integer>, ModelStatement> typing,
    @Nullable String copyData) {

  /** What a statement touches. */
  public enum Kind {
    READ,
    /** A read of the system catalogs, which has no label. */
    CATALOG,
    WRITE,
    /** Only the session: {@code BEGIN}, {@code SET} and the like. */
    CONTROL
  }

  private static final Pattern PLACEHOLDER = Pattern.compile("\\$(\\d+)");

  public static ModelStatement control(String sql) {
    return plain(Kind.CONTROL, sql, state -> state);
  }

  static ModelStatement plain(Kind kind, String sql, UnaryOperator<State> meaning) {
    return new ModelStatement(
        kind,
        sql,
        List.of(),
        false,
        _ -> List.of(),
        state -> new Effect(meaning.apply(state), Effect.UNCOUNTED, List.of()),
        null,
        null);
  }

  public Effect apply(State state) {
    var _ = columns.apply(state);
    return meaning.apply(state);
  }

  /** The types that its parameters would be given under a schema. */
  public List<Integer> parameterOids(State state) {
    return parameters.stream().map(each -> each.inferred.apply(state).oid).toList();
  }

  /** Types that a client has declared, or been told, stay as they are when the schema changes. */
  public ModelStatement typedAs(List<Integer> oids) {
    return typing == null ? this : typing.apply(oids);
  }

  public String sqlWithLiterals() {
    return PLACEHOLDER
        .matcher(sql)
        .replaceAll(match -> parameters.get(Integer.parseInt(match.group(1)) - 1).sqlLiteral());
  }

  /** Whether two results are the same, in order if the statement has one. */
  public boolean agree(List<List<@Nullable String>> some, List<List<@Nullable String>> others) {
    return ordered ? some.equals(others) : tally(some).equals(tally(others));
  }

  @Override
  public String toString() {
    return sql + " " + (copyData == null ? parameters : copyData.lines().toList());
  }

  private static Map<List<@Nullable String>, Long> tally(List<List<@Nullable String>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
