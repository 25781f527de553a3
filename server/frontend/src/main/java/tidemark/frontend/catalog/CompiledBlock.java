package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.frontend.catalog.Syntax.Block;
import tidemark.frontend.catalog.Syntax.Call;
import tidemark.frontend.catalog.Syntax.Cast;
import tidemark.frontend.catalog.Syntax.ColumnName;
import tidemark.frontend.catalog.Syntax.Expr;
import tidemark.frontend.catalog.Syntax.From;
import tidemark.frontend.catalog.Syntax.Item;
import tidemark.frontend.catalog.Syntax.Literal;
import tidemark.frontend.catalog.Syntax.Operation;
import tidemark.frontend.catalog.Syntax.Parameter;
import tidemark.frontend.catalog.Syntax.Quantified;
import tidemark.frontend.catalog.Syntax.RowNumber;
import tidemark.frontend.catalog.Syntax.Subquery;
import tidemark.sql.ResultColumn;

/** One {@code SELECT ... FROM ... WHERE ... GROUP BY}, compiled. */
final class CompiledBlock {
  private static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

  private final Compiler compiler;
  private final Scope scope;
  private final boolean distinct;
  private final Join join = new Join();
  private final Summaries summaries;
  private final List<String> names = new ArrayList<>();
  private final List<Term> outputs = new ArrayList<>();
  private final Map<Call, Term> expansions = new HashMap<>();
  private final BitSet sourcesRead = new BitSet();

  CompiledBlock(Compiler compiler, Block block, @Nullable Scope outer) {
    this.compiler = compiler;
    scope = new Scope(outer);
    distinct = block.distinct();
    summaries = new Summaries(compiler);
    block.from().forEach(this::enter);
    conditions(block.where(), join::where);
    block.items().forEach(this::addItem);
    for (Expr key : block.groupBy()) {
      summaries.groupBy(key instanceof Literal ? output(outputPosition(key)) : term(key));
    }
  }

  /** The name that PostgreSQL gives a column or a source that has no alias. */
  static String nameOf(Expr expression) {
    return switch (expression) {
      case ColumnName column -> column.name();
      case Cast cast -> cast.operand() instanceof Literal ? cast.type() : nameOf(cast.operand());
      case Operation operation when operation.name().equals("scalar") -> {
        Subquery subquery = (Subquery) operation.operands().getFirst();
        yield nameOf(subquery.select().blocks().getFirst().items().getFirst());
      }
      case Operation operation when Set.of("case", "exists", "array").contains(operation.name()) ->
          operation.name();
      case Call call -> call.name();
      default -> "?column?";
    };
  }

  private static String nameOf(Item item) {
    return item.alias() == null ? nameOf(item.value()) : item.alias();
  }

  List<String> names() {
    return names;
  }

  Term output(int position) {
    return outputs.get(position);
  }

  BitSet sourcesRead() {
    return sourcesRead;
  }

  /** The output that a sort key names by number or by name, or -1. */
  int outputPosition(Expr key) {
    if (key instanceof Literal literal) {
      if (literal.value() instanceof Long number && number >= 1 && number <= names.size()) {
        return number.intValue() - 1;
      }
      throw new SqlException("42P10", "position " + literal.value() + " is not in select list");
    }
    return key instanceof ColumnName column && column.table() == null
        ? names.indexOf(column.name())
        : -1;
  }

  /** Adds a value after the named outputs, and gives its position. */
  int addHidden(Expr expression) {
    outputs.add(term(expression));
    return outputs.size() - 1;
  }

  List<@Nullable Object[]> rows(Run run) {
    var entered = run.rows;
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (var combination : summaries.apply(join.run(run), run)) {
      run.rows = combination;
      rows.add(Term.evaluateAll(outputs, run).toArray());
    }
    run.rows = entered;
    if (distinct) {
      removeDuplicates(rows);
    }
    return rows;
  }

  static void removeDuplicates(List<@Nullable Object[]> rows) {
    Set<List<@Nullable Object>> seen = new HashSet<>();
    rows.removeIf(row -> !seen.add(Arrays.asList(row)));
  }

  private void enter(From from) {
    Relation relation =
        switch (from.rows()) {
          case Subquery subquery -> compiler.select(subquery.select(), scope);
          case ColumnName table -> SystemTables.relation(table.table(), table.name());
          case Call call -> Functions.rows(call.name(), from.alias(), terms(call.arguments()));
          default -> throw Datums.unsupported("this FROM item");
        };
    int source = compiler.newSource();
    join.add(source, relation, from.outer());
    sourcesRead.or(relation.sources());
    for (int i = 0; i < relation.columns().size(); i++) {
      ResultColumn column = relation.columns().get(i);
      String name = i < from.columns().size() ? from.columns().get(i) : column.name();
      scope.add(from.alias(), name, Term.column(column.type(), source, i));
    }
    if (from.on() != null) {
      conditions(from.on(), join::on);
    }
  }

  private void conditions(Expr condition, Consumer<Join.Condition> add) {
    if (condition instanceof Operation and && and.name().equals("and")) {
      and.operands().forEach(operand -> conditions(operand, add));
    } else if (condition instanceof Operation equality && equality.name().equals("=")) {
      List<Term> sides = terms(equality.operands());
      add.accept(new Join.Condition(Operators.apply("=", sides), sides));
    } else {
      add.accept(new Join.Condition(term(condition), List.of()));
    }
  }

  private void addItem(Item item) {
    if (item.value() instanceof ColumnName column && column.name().equals("*")) {
      for (Scope.Entry entry : scope.matching(column)) {
        names.add(entry.name());
        outputs.add(compiler.bounded(entry::term));
      }
    } else {
      outputs.add(term(item.value()));
      names.add(nameOf(item));
    }
  }

  private List<Term> terms(List<Expr> expressions) {
    return expressions.stream().map(this::term).toList();
  }

  private Term term(Expr expression) {
    Term term = compiler.bounded(() -> compile(expression));
    sourcesRead.or(term.sources());
    return term;
  }

  private Term compile(Expr expression) {
    return switch (expression) {
      case Literal literal -> Operators.constant(literal.value());
      case Parameter parameter -> compiler.parameter(parameter.number());
      case ColumnName column -> scope.resolve(column);
      case Cast cast -> cast(cast);
      case Quantified test ->
          Operators.quantified(test.operator(), test.all(), term(test.left()), term(test.array()));
      case Subquery subquery -> firstColumn(compiler.select(subquery.select(), scope));
      case RowNumber window ->
          summaries.rowNumber(
              terms(window.partition()),
              window.order().stream().map(key -> term(key.key())).toList(),
              window.order().stream().map(Syntax.SortKey::descending).toList());
      case Call call when call.name().equals(EXPAND_ARRAY) -> expansion(call);
      case Call call when Summaries.isAggregate(call.name()) ->
          summaries.aggregate(call.name(), terms(call.arguments()));
      case Call call -> Functions.call(call.name(), terms(call.arguments()));
      case Operation operation -> Operators.apply(operation.name(), terms(operation.operands()));
    };
  }

  private Term cast(Cast cast) {
    Term term = Functions.cast(term(cast.operand()), cast.type());
    // Tools also name system tables that are lacking here, in conditions that no row reaches.
    if (cast.operand() instanceof Literal(String name)
        && (cast.type().equals("regtype")
            || (cast.type().equals("regclass") && !name.startsWith("pg_")))) {
      compiler.checkFirst(term);
    }
    return term;
  }

  /** A set-returning call among the outputs is one more source, shared by equal calls. */
  private Term expansion(Call call) {
    List<Term> arguments = terms(call.arguments());
    Term known = expansions.get(call);
    if (known != null) {
      return known;
    }
    if (!expansions.isEmpty()) {
      throw Datums.unsupported("expanding two arrays at once");
    }
    int source = compiler.newSource();
    join.add(source, Functions.expandArray(arguments), false);
    Term pair = Term.column(SqlType.INTEGER_ARRAY, source, 0);
    expansions.put(call, pair);
    return pair;
  }

  private static Term firstColumn(Relation subquery) {
    SqlType type =
        subquery.columns().isEmpty() ? SqlType.TEXT : subquery.columns().getFirst().type();
    return new Term(
        type.array(),
        subquery.sources(),
        run -> {
          List<@Nullable Object> values = new ArrayList<>();
          subquery.rows().apply(run).forEach(row -> values.add(row.length == 0 ? null : row[0]));
          return values;
        });
  }
}
