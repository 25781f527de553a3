package tidemark.pool.effects;

import java.util.Set;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/** Tells from a routine's PL/pgSQL which of its expressions are what its caller has passed. */
final class Arguments {
  /** A variable is declared or given a value only after one of these. */
  private static final Set<String> BEFORE_TARGET =
      Set.of("declare ; begin then else loop into strict for foreach diagnostics".split(" "));

  private Arguments() {}

  /** Whether it is one variable, which the source neither declares nor assigns to. */
  static boolean isOne(Lexemes expression, Lexemes source) {
    return isVariable(expression) && next(expression.at(0), source, 0) < 0;
  }

  /** Whether it is an argument, or a variable to which one is assigned as it is. */
  static boolean mayBeOne(Lexemes expression, Lexemes source) {
    if (!isVariable(expression)) {
      return false;
    }
    Lexeme variable = expression.at(0);
    for (int at = next(variable, source, 0); at >= 0; at = next(variable, source, at + 1)) {
      int end = at + source.until(at, Set.of(";")).size();
      String before = source.at(end - 2).keyword();
      if ((before.endsWith("=") || before.equals("default"))
          && isOne(source.until(end - 1, Set.of(";")), source)) {
        return true;
      }
    }
    return isOne(expression, source);
  }

  private static boolean isVariable(Lexemes expression) {
    Lexeme first = expression.at(0);
    return expression.size() == 1
        && !first.is("null")
        && (first.isName() || first.kind() == Lexer.Kind.PARAMETER);
  }

  /** Where it is next declared or assigned to, or -1. */
  private static int next(Lexeme variable, Lexemes source, int start) {
    for (int at = start; at < source.size(); at++) {
      if (!source.at(at).isString()
          && source.at(at).text().equals(variable.text())
          && BEFORE_TARGET.contains(source.at(at - 1).keyword())) {
        return at;
      }
    }
    return -1;
  }
}
