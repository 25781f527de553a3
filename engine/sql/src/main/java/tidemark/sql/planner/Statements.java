package tidemark.sql.planner;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.Shape;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.GivenToken;
import tidemark.sql.syntax.Parser;
import tidemark.sql.syntax.Statement;
import tidemark.sql.syntax.StatementScanner;

/** Turns a client's text into statements. Safe for any thread. */
public final class Statements {
  private Statements() {}

  /**
   * The statements of a simple query; a lone {@link Statement.Empty} if it has none. Literals are
   * lifted into parameters, so that queries which differ only in them share a shape.
   */
  public static List<Parsed> simple(String text) {
    StatementScanner scanner = new StatementScanner(text);
    List<Parsed> statements = new ArrayList<>(1);
    while (scanner.next()) {
      if (scanner.highestParameter() > 0) {
        // PREPARE and CREATE FUNCTION have parameters of their own, and are unsupported.
        parse(scanner.source());
        throw Errors.noParameter("$" + scanner.highestParameter());
      }
      if (statements.size() == Limits.STATEMENTS_PER_MESSAGE) {
        throw Errors.limit("query has more than " + statements.size() + " statements");
      }
      statements.add(lifted(scanner));
    }
    if (statements.isEmpty()) {
      statements.add(new Parsed(new Statement.Empty(), List.of(), 0));
    }
    // A comment after the last semicolon belongs to the statement before it.
    long trailing = GivenToken.higher(scanner.takeToken(), statements.getLast().token());
    if (trailing != statements.getLast().token()) {
      Parsed last = statements.removeLast();
      statements.add(new Parsed(last.statement(), last.literals(), trailing));
    }
    return statements;
  }

  /** The one statement of a Parse message. It has no lifted literals. */
  public static Parsed prepared(String text, List<SqlType> parameterTypes) {
    StatementScanner scanner = new StatementScanner(text);
    if (!scanner.next()) {
      return new Parsed(new Statement.Empty(), List.of(), scanner.takeToken());
    }
    Shape shape = new Shape(scanner.source(), List.copyOf(parameterTypes));
    if (scanner.next()) {
      throw Errors.syntax("cannot insert multiple commands into a prepared statement");
    }
    return new Parsed(Parser.admit(shape, false), List.of(), scanner.takeToken());
  }

  /** Loads the parser and planner, so that a node's first client does not wait for that. */
  public static void warmUp() {
    MemoryTables tables = new MemoryTables();
    tables.execute("CREATE TABLE t (id int PRIMARY KEY, n numeric(8, 2), d date)");
    tables.execute("INSERT INTO t VALUES (1, 2.5, '2000-01-01')");
    simple("BEGIN; SET a = 'b'; UPDATE t SET n = n - 1 WHERE id = 1; COMMIT");
    tables.execute(
        "SELECT a.id, sum(b.n) FROM t a JOIN t b ON b.id = a.id WHERE a.d >= '2000-01-01'"
            + " GROUP BY a.id HAVING count(*) > 0 ORDER BY 2 LIMIT 1");
    // Long enough that what runs for each item is compiled before a client's list needs it.
    tables.execute("SELECT n FROM t WHERE id IN (" + "1, ".repeat(500) + "2)");
  }

  private static Parsed lifted(StatementScanner scanner) {
    long token = scanner.takeToken();
    try {
      if (scanner.canLift()) {
        List<Object> values = new ArrayList<>();
        return new Parsed(Parser.admit(scanner.lift(values), true), values, token);
      }
      String value = scanner.settingValue();
      if (value != null
          && parse(scanner.sourceWithoutSettingValue()) instanceof Statement.SetParameter set
          && "".equals(set.value())) {
        Statement whole = new Statement.SetParameter(set.name(), value, set.local());
        return new Parsed(whole, List.of(), token);
      }
    } catch (SqlException error) {
      // The text as written has the last word, and its error quotes what the client sent.
      if (error.is(SqlState.OVERLOADED)) {
        throw error;
      }
    }
    return new Parsed(parse(scanner.source()), List.of(), token);
  }

  private static Statement parse(String sql) {
    return Parser.admit(new Shape(sql, List.of()), false);
  }
}
