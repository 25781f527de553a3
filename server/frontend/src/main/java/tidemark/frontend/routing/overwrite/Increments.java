package tidemark.frontend.routing.overwrite;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * Proves that an expression only adds to its column, by PostgreSQL's own operators on exact
 * numbers. The column has to stand in a sum just once, alone or as {@code coalesce(column, 0)}.
 */
final class Increments {
  private static final Set<String> SIGNS = Set.of("+", "-");

  /** A term with any other symbol may not end where it seems to. */
  private static final Set<String> TIGHT_SYMBOLS = Set.of("*", "/", "%", "::", ".", "(");

  /** Those of PostgreSQL's grammar that bind more loosely, and what makes any sum NULL. */
  private static final Pattern LOOSE_WORDS =
      Pattern.compile("between|in|i?like|similar|is|isnull|notnull|not|and|or|operator|null");

  private static final Pattern EXACT_TYPES =
      Pattern.compile("int[248]?|integer|(big|small)int|numeric|decimal");

  private Increments() {}

  static boolean isProved(Lexemes written, Layout.Field column, String alias) {
    Lexemes sum = Words.bare(written);
    int own = 0;
    for (int start = 0, end; start < sum.size(); start = end + 1) {
      end = endOfTerm(sum, start);
      if (end < 0) {
        return false;
      }
      Lexemes term = new Lexemes(sum.all().subList(start, end));
      boolean isAdded = start == 0 || (sum.at(start - 1).is("+") && !isOperator(sum.at(start - 2)));
      if (isAdded && isColumn(term, column, alias)) {
        own++;
      } else if (mayRead(term, column, alias)) {
        return false;
      }
    }
    return column.hasPlainSums() && own == 1 && castsOnlyToNumbers(sum);
  }

  /** The index of the next sign, or -1 if something before it binds more loosely. */
  private static int endOfTerm(Lexemes sum, int start) {
    int at = start;
    for (int cases = 0; at < sum.size(); at++) {
      Lexeme word = sum.at(at);
      String keyword = sum.at(at - 1).is(".") ? "" : word.keyword();
      cases += keyword.equals("case") ? 1 : keyword.equals("end") ? -1 : 0;
      if (word.is("(")) {
        at += 1 + sum.until(at + 1, Set.of()).size();
      } else if (cases == 0 && SIGNS.contains(keyword)) {
        break;
      } else if (cases == 0
          && (LOOSE_WORDS.matcher(keyword).matches()
              || (isOperator(word) && !TIGHT_SYMBOLS.contains(word.text())))) {
        return -1;
      }
    }
    return Math.min(at, sum.size());
  }

  private static boolean isOperator(Lexeme word) {
    return word.kind() == Lexer.Kind.SYMBOL && !word.is(")");
  }

  private static boolean isColumn(Lexemes written, Layout.Field column, String alias) {
    Lexemes term = Words.bare(written);
    boolean hasFallback = term.isCallOf(Set.of("coalesce")) && term.argumentsOf(0).size() == 2;
    return Words.columnOf(hasFallback ? term.argumentsOf(0).getFirst() : term, alias)
        .equals(column.name());
  }

  /** A subquery could take the column's value away again. */
  private static boolean mayRead(Lexemes term, Layout.Field column, String alias) {
    return term.has("select")
        || IntStream.range(0, term.size())
            .filter(at -> term.at(at).isName() && term.at(at).text().equals(column.name()))
            .anyMatch(at -> !term.at(at - 1).is(".") || term.at(at - 2).text().equals(alias));
  }

  /** Another type may bring another operator. */
  private static boolean castsOnlyToNumbers(Lexemes sum) {
    return IntStream.range(0, sum.size())
        .filter(at -> sum.at(at).is("::") || sum.at(at).is("as"))
        .allMatch(at -> EXACT_TYPES.matcher(sum.at(at + 1).text()).matches());
  }
}
