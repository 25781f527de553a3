package tidemark.sql.syntax;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.core.SqlException;

/**
 * Finds the one query that is all of a function's body. It is empty if the body is anything else.
 */
public final class FunctionBodies {
  /** As PostgreSQL prints a body that it has parsed. */
  private static final Pattern PRINTED =
      Pattern.compile("(?s)RETURN (?<value>.*)|BEGIN ATOMIC(?<statements>.*)END");

  private FunctionBodies() {}

  public static String ofSql(String source) {
    return read(source, FunctionBodies::onlyQueryIn);
  }

  public static String ofPlpgsql(String source) {
    return read(source, FunctionBodies::returnedBy);
  }

  /** For a body that was written without quotes. */
  public static String ofPrinted(String source) {
    Matcher printed = PRINTED.matcher(source);
    if (!printed.matches()) {
      return "";
    }
    String value = printed.group("value");
    return ofSql(value == null ? printed.group("statements") : "SELECT " + value);
  }

  private static String read(String source, UnaryOperator<String> reader) {
    try {
      // What a backslash means depends on the release, and on the settings at the first call.
      return source.contains("\\") ? "" : reader.apply(source);
    } catch (SqlException _) {
      return "";
    }
  }

  private static String onlyQueryIn(String statements) {
    StatementScanner scanner = new StatementScanner(statements);
    String first = scanner.next() ? scanner.source() : "";
    return !scanner.next() && Lexemes.of(first).at(0).keyword().matches("select|with") ? first : "";
  }

  /**
   * With a table in sight, PL/pgSQL has its own rules for names, and its {@code found} hides a
   * parameter.
   */
  private static String returnedBy(String program) {
    List<Lexemes> statements = Lexemes.of(program).splitAt(";");
    if (statements.size() != 2) {
      return "";
    }
    Lexemes first = statements.getFirst();
    boolean onlyReturns =
        first.at(0).is("begin")
            && first.at(1).is("return")
            && !first.at(2).keyword().matches("next|query")
            && !first.has("select")
            && !first.has("table")
            && first.all().stream().noneMatch(word -> word.isName() && word.text().equals("found"))
            && first.until(2, Set.of("from")).size() == first.size() - 2
            && statements.getLast().size() == 1
            && statements.getLast().has("end");
    if (!onlyReturns) {
      return "";
    }
    Lexer lexer = new Lexer(program);
    lexer.next();
    lexer.next();
    StatementScanner value = new StatementScanner(program.substring(lexer.end()));
    return value.next() ? "SELECT " + value.source() : "";
  }
}
