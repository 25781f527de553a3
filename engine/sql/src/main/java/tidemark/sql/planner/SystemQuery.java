package tidemark.sql.planner;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.SessionFunctions;
import tidemark.sql.Shape;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Scope;
import tidemark.sql.bind.SelectPlanner;
import tidemark.sql.bind.SystemBinder;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.ResultWriter;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Selection;
import tidemark.sql.function.Library;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Parser;
import tidemark.sql.syntax.StatementScanner;
import tidemark.sql.system.SystemCasts;
import tidemark.sql.system.SystemFunctions;
import tidemark.sql.system.SystemTables;

/**
 * A query of PostgreSQL's system tables, as drivers and tools make. It is planned like any other,
 * with the tables as functions of the catalog, so the plan suits every catalog and thread.
 */
public final class SystemQuery {
  private static final int MAX_CHARS = 64 * 1024;
  private static final Set<String> SCHEMAS = Set.of("pg_catalog", "information_schema");

  /** These tables lack some of PostgreSQL's columns, and give others a plainer type. */
  private static final Set<String> MAY_BE_OURS = Set.of("42703", "42804", "42846", "42883");

  private static final Pattern CHANGE = Pattern.compile("(?i)set_config|use_token");

  private final Shape shape;
  private final Selection selection;
  private final Program program;
  private final List<Expr> names;
  private final boolean changesSession;
  private final List<ResultColumn> columns;

  private SystemQuery(Shape shape) {
    this.shape = shape;
    Parser.admit(shape, false);
    if (!(Parser.parse(shape).command() instanceof Command.Select select) || select.locking()) {
      throw SystemTables.lacking("a write or a lock");
    }
    Compilation compilation = new Compilation(Catalog.EMPTY, shape);
    SystemBinder system = new SystemBinder(compilation);
    compilation.system = system;
    selection = new SelectPlanner(compilation, new Scope(null), select).plan(List.of());
    if (compilation.writesIntervals
        || selection.columns().stream()
            .anyMatch(column -> column.type().scalar() == SqlType.INTERVAL)) {
      throw SystemTables.lacking("the text of an interval");
    }
    program = compilation.finish();
    names = List.copyOf(system.names);
    changesSession = CHANGE.matcher(shape.sql()).find();
    columns =
        selection.columns().stream()
            .map(
                each -> each.type().isSystem() ? new ResultColumn(each.name(), SqlType.TEXT) : each)
            .toList();
  }

  /** The query with this text, or null if the text is some other statement. */
  public static @Nullable SystemQuery recognize(String sql, List<SqlType> declaredTypes) {
    if (sql.length() > MAX_CHARS
        || !mentionsSystemName(sql)
        || !selectsFromSystemTable(Lexemes.of(sql))) {
      return null;
    }
    StatementScanner scanner = new StatementScanner(sql);
    scanner.next();
    Shape shape = new Shape(scanner.source(), List.copyOf(declaredTypes));
    if (scanner.next()) {
      throw SystemTables.lacking("a second statement");
    }
    try {
      return new SystemQuery(shape);
    } catch (SqlException e) {
      throw MAY_BE_OURS.contains(e.state())
          ? new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "this catalog query is not supported: " + e.getMessage())
          : e;
    }
  }

  public List<SqlType> parameterTypes() {
    return program.parameterTypes();
  }

  public List<ResultColumn> columns() {
    return columns;
  }

  /** Whether it may set a parameter. It errs towards yes. */
  public boolean changesSession() {
    return changesSession;
  }

  /** What goes in a {@code Call}. */
  public Shape shape() {
    return shape;
  }

  public ResultRows execute(
      Call call, Catalog catalog, SessionFunctions session, List<String> settingNames) {
    SystemTables tables = new SystemTables(catalog, session, settingNames);
    Run run = new Run(program, call, tables, List.of());
    run.useSession(session);
    names.forEach(name -> name.eval(run));
    ResultWriter result = new ResultWriter(columns.size(), tables);
    selection.forEach(run, row -> result.accept(shown(row, tables)));
    return result.finish();
  }

  private @Nullable Object[] shown(@Nullable Object[] row, SystemTables tables) {
    @Nullable Object[] shown = row.clone();
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = selection.columns().get(i).type();
      Object value = row[i];
      if (type.isSystem() && value != null) {
        shown[i] = SystemCasts.text(type, value, tables);
      }
    }
    return shown;
  }

  /** Every statement passes this test, so it looks only beside underscores. */
  private static boolean mentionsSystemName(String sql) {
    for (int at = sql.indexOf('_'); at >= 0; at = sql.indexOf('_', at + 1)) {
      if (sql.regionMatches(true, at - 2, "pg", 0, 2)
          || sql.regionMatches(true, at - 11, "information", 0, 11)) {
        return true;
      }
    }
    return false;
  }

  private static boolean selectsFromSystemTable(Lexemes words) {
    if (!(words.at(0).is("select") || words.at(0).is("with"))) {
      return false;
    }
    for (int i = 1; i < words.size(); i++) {
      String name = words.at(i).text();
      if ((words.at(i - 1).is("from") || words.at(i - 1).is("join"))
          && !words.at(i).isString()
          && (SystemTables.names().contains(name)
              || SCHEMAS.contains(name)
              || SystemFunctions.givesRows(name))
          && !isCallOfLibrary(words, i)) {
        return true;
      }
    }
    return false;
  }

  /** Such as {@code pg_catalog.unnest}, which a query of users' tables may have in {@code FROM}. */
  private static boolean isCallOfLibrary(Lexemes words, int schema) {
    return words.at(schema + 1).is(".") && Library.givesRows(words.at(schema + 2).text());
  }
}
