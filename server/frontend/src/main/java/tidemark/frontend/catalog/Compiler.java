package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.frontend.catalog.Syntax.Block;
import tidemark.frontend.catalog.Syntax.Select;
import tidemark.frontend.catalog.Syntax.SortKey;
import tidemark.sql.ResultColumn;

/** Compiles one statement: it numbers the sources, types the parameters and assembles selects. */
final class Compiler {
  private static final int MAX_SOURCES = 256;
  private static final int MAX_TERMS = 50_000;
  private static final int MAX_DEPTH = 200;

  private final List<SqlType> parameterTypes;
  private final List<Term> checks = new ArrayList<>();
  private int sources;
  private int terms;
  private int depth;

  Compiler(List<SqlType> declaredTypes) {
    parameterTypes = new ArrayList<>(declaredTypes);
    parameterTypes.replaceAll(type -> type == SqlType.UNKNOWN ? SqlType.TEXT : type);
  }

  List<SqlType> parameterTypes() {
    return parameterTypes;
  }

  /** Notes a constant that fails the statement even if no row needs it. */
  void checkFirst(Term constant) {
    checks.add(constant);
  }

  List<Term> checks() {
    return checks;
  }

  int sourceCount() {
    return sources;
  }

  int newSource() {
    if (sources == MAX_SOURCES) {
      throw Datums.tooComplex();
    }
    return sources++;
  }

  /** Compiles one term, within the limits on a statement's size and depth. */
  Term bounded(Supplier<Term> compile) {
    if (++terms > MAX_TERMS || ++depth > MAX_DEPTH) {
      throw Datums.tooComplex();
    }
    Term term = compile.get();
    depth--;
    return term;
  }

  Term parameter(int number) {
    if (number < 1) {
      throw new SqlException("42P02", "there is no parameter $" + number);
    }
    while (parameterTypes.size() < number) {
      parameterTypes.add(SqlType.TEXT);
    }
    SqlType declared = parameterTypes.get(number - 1);
    SqlType type = declared == SqlType.NAME ? SqlType.TEXT : declared;
    SqlType scalar = type.isArray() ? type.element() : type;
    if (!scalar.isText() && !scalar.isInteger() && scalar != SqlType.BOOLEAN) {
      throw Datums.unsupported("a parameter of type " + type.sqlName());
    }
    return Term.of(type, List.of(), run -> run.arguments[number - 1]);
  }

  Relation select(Select select, @Nullable Scope outer) {
    // A lone block may sort by values that it does not return. They follow its columns.
    List<CompiledBlock> blocks = new ArrayList<>();
    for (Block block : select.blocks()) {
      blocks.add(new CompiledBlock(this, block, outer));
    }
    CompiledBlock first = blocks.getFirst();
    List<ResultColumn> columns = columns(blocks);
    Comparator<@Nullable Object[]> order = (_, _) -> 0;
    for (SortKey key : select.order()) {
      int position = first.outputPosition(key.key());
      if (position < 0 && blocks.size() > 1) {
        throw Datums.unsupported("sorting a union by an expression");
      }
      order =
          order.thenComparing(
              byPosition(position < 0 ? first.addHidden(key.key()) : position, key.descending()));
    }
    BitSet outerSources = new BitSet();
    blocks.forEach(block -> outerSources.or(block.sourcesRead()));
    Comparator<@Nullable Object[]> finalOrder = order;
    return new Relation(
        columns,
        outerSources,
        run -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          blocks.forEach(block -> rows.addAll(block.rows(run)));
          if (select.distinct()) {
            CompiledBlock.removeDuplicates(rows);
          }
          rows.sort(finalOrder);
          return rows.subList(0, (int) Math.min(rows.size(), select.limit()));
        });
  }

  static Comparator<@Nullable Object[]> byPosition(int position, boolean descending) {
    return (a, b) -> (descending ? -1 : 1) * Datums.compare(a[position], b[position]);
  }

  private static List<ResultColumn> columns(List<CompiledBlock> blocks) {
    List<String> names = blocks.getFirst().names();
    if (blocks.stream().anyMatch(block -> block.names().size() != names.size())) {
      throw new SqlException("42601", "each UNION query must have the same number of columns");
    }
    List<ResultColumn> columns = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      int position = i;
      SqlType type = Term.commonType(blocks.stream().map(block -> block.output(position)).toList());
      columns.add(new ResultColumn(names.get(i), type == SqlType.UNKNOWN ? SqlType.TEXT : type));
    }
    return columns;
  }
}
