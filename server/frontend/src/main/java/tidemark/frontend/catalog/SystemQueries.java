package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.SessionFunctions;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.syntax.Lexeme;

/**
 * Answers the queries that drivers and tools make of PostgreSQL's system catalogs.
 *
 * <p>They use far more SQL than Tidemark's subset, and change with each client's version. So they
 * have a small interpreter of their own, over tables derived from the node's catalog. What it does
 * not know it refuses with 0A000.
 */
public final class SystemQueries {
  private static final int MAX_CHARS = 64 * 1024;

  private record Compiled(
      List<SqlType> parameterTypes, Relation relation, int sources, List<Term> checks)
      implements SystemQuery {
    @Override
    public List<ResultColumn> columns() {
      return relation.columns();
    }

    @Override
    public List<@Nullable Object[]> rows(
        Catalog catalog,
        @Nullable Object[] arguments,
        SessionFunctions session,
        List<String> settingNames) {
      Run run = new Run(new SystemTables(catalog, session, settingNames), arguments, sources);
      checks.forEach(check -> check.evaluate(run));
      List<@Nullable Object[]> rows = new ArrayList<>();
      for (@Nullable Object[] row : relation.rows().apply(run)) {
        @Nullable Object[] typed = new Object[columns().size()];
        for (int i = 0; i < typed.length; i++) {
          typed[i] = Datums.as(columns().get(i).type(), row[i]);
          run.charge(typed[i] instanceof String text ? text.length() / 8 : 0);
        }
        rows.add(typed);
      }
      return rows;
    }
  }

  private SystemQueries() {}

  /** The system query with this text, or null if the text is for the SQL parser. */
  public static @Nullable SystemQuery recognize(String sql, List<SqlType> declaredTypes) {
    if (sql.length() > MAX_CHARS || !mentionsSystemName(sql)) {
      return null;
    }
    List<Lexeme> lexemes = Lexeme.of(sql);
    if (!selectsFromSystemTable(lexemes)) {
      return null;
    }
    Compiler compiler = new Compiler(declaredTypes);
    Relation relation = compiler.select(Parser.parse(lexemes), null);
    return new Compiled(
        compiler.parameterTypes(), relation, compiler.sourceCount(), compiler.checks());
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

  private static boolean selectsFromSystemTable(List<Lexeme> lexemes) {
    if (lexemes.isEmpty() || !lexemes.getFirst().is("select")) {
      return false;
    }
    for (int i = 1; i < lexemes.size(); i++) {
      String name = lexemes.get(i).value();
      if ((lexemes.get(i - 1).is("from") || lexemes.get(i - 1).is("join"))
          && lexemes.get(i).kind() != Lexeme.Kind.STRING
          && (PgCatalog.TABLES.containsKey(name)
              || Set.of("pg_catalog", "information_schema", "pg_get_keywords").contains(name))) {
        return true;
      }
    }
    return false;
  }
}
