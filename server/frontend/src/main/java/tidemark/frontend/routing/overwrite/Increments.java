package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.sql.Limits;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * Proves that an expression carries a column's present value on. The column has to stand in it just
 * once, under nothing but these:
 *
 * <ul>
 *   <li>a sum, a difference, {@code #}, {@code ||} or {@code NOT};
 *   <li>a product with a known number other than 0, or such a quotient of what is no integer;
 *   <li>{@code | n} or {@code & ~n}, which set or clear the bits of a known positive number;
 *   <li>a cast to its own type, or to {@code numeric};
 *   <li>one of a few functions, among them {@code greatest} or {@code least}, but not both.
 * </ul>
 */
final class Increments {
  /** The loosest first. PostgreSQL gives the first four the same rank. */
  private static final List<Set<String>> OPERATORS =
      List.of(Set.of("||", "|", "&", "#"), Set.of("+", "-"), Set.of("*", "/", "%"));

  /** An operand with any other symbol may not end where it seems to. */
  private static final Set<String> TIGHT_SYMBOLS =
      Set.of("+", "-", "*", "/", "%", "::", ".", "(", "[");

  /** Those of PostgreSQL's grammar that bind more loosely, and what makes any sum NULL. */
  private static final Set<String> LOOSE_WORDS =
      Set.of("between in like ilike similar is isnull notnull not and or operator null".split(" "));

  /** These keep what their column had, unless that is NULL. */
  private static final Set<String> OF_FIRST_ARGUMENT =
      Set.of("coalesce", "array_append", "array_cat", "array_remove", "concat");

  private static final Set<String> OF_ANY_ARGUMENT = Set.of("greatest", "least", "array_prepend");

  private static final Lexeme OPENING = new Lexeme(Lexer.Kind.SYMBOL, "(", "(");
  private static final Lexeme CLOSING = new Lexeme(Lexer.Kind.SYMBOL, ")", ")");

  private final Layout.Field column;
  private final String alias;
  private final boolean isReadAgain;
  private final Operands operands;

  /**
   * @param isReadAgain whether another alias may be of the same table
   */
  Increments(Layout.Field column, String alias, boolean isReadAgain, Operands operands) {
    this.column = column;
    this.alias = alias;
    this.isReadAgain = isReadAgain;
    this.operands = operands;
  }

  boolean isProved(Lexemes value) {
    // What is joined to JSON takes the place of its keys.
    return !column.type().isJson()
        && mentionsIn(value) == 1
        && !(value.has("greatest") && value.has("least"))
        && keeps(withCasesEnclosed(value), 0);
  }

  /** A {@code CASE} is one operand, as if it were in parentheses. */
  private static Lexemes withCasesEnclosed(Lexemes value) {
    List<Lexeme> words = new ArrayList<>();
    for (int at = 0; at < value.size(); at++) {
      String keyword = value.at(at - 1).keyword().matches("[.]|as") ? "" : value.at(at).keyword();
      words.addAll(
          switch (keyword) {
            case "case" -> List.of(OPENING, value.at(at));
            case "end" -> List.of(value.at(at), CLOSING);
            default -> List.of(value.at(at));
          });
    }
    return new Lexemes(words);
  }

  private long mentionsIn(Lexemes value) {
    return IntStream.range(0, value.size()).filter(at -> isMention(value, at)).count();
  }

  private boolean isMention(Lexemes value, int at) {
    String qualifier = value.at(at - 1).is(".") ? value.at(at - 2).text() : alias;
    return value.at(at).isName()
        && value.at(at).text().equals(column.name())
        && !value.at(at + 1).keyword().matches("[.(]")
        && (qualifier.equals(alias) || (isReadAgain && !qualifier.equals("excluded")));
  }

  /** For the part of the expression that has the column. */
  private boolean keeps(Lexemes written, int depth) {
    Lexemes value = Words.bare(written);
    if (depth > Limits.NESTING
        || Words.hasOutsideParentheses(value, "case")
        || Words.hasOutsideParentheses(value, "select")) {
      return false;
    } else if (value.at(0).is("not")) {
      return keeps(Words.from(value, 1), depth + 1);
    }
    for (Set<String> rank : OPERATORS) {
      List<Term> terms = termsOf(value, rank);
      if (terms.size() > 1) {
        return terms.stream().allMatch(term -> fits(term, terms, depth));
      }
    }
    Lexemes uncast = value.until(0, Set.of("::"));
    if (uncast.size() < value.size()) {
      Lexemes type = Words.from(value, uncast.size() + 1);
      return (Operands.keepsValue(type, column.type())
              || (type.size() == 1 && type.at(0).is("numeric")))
          && keeps(uncast, depth + 1);
    } else if (value.isCallOf(OF_FIRST_ARGUMENT) || value.isCallOf(OF_ANY_ARGUMENT)) {
      return value.argumentsOf(0).stream()
          .limit(value.isCallOf(OF_ANY_ARGUMENT) ? Long.MAX_VALUE : 1)
          .anyMatch(argument -> mentionsIn(argument) > 0 && keeps(argument, depth + 1));
    }
    return value.at(0).is("-")
        ? keeps(Words.from(value, 1), depth + 1)
        : Words.columnOf(value, alias).equals(column.name());
  }

  /**
   * @param operator the one before it; empty for the first
   */
  private record Term(String operator, Lexemes operand) {}

  private static List<Term> termsOf(Lexemes value, Set<String> rank) {
    List<Term> terms = new ArrayList<>(2);
    for (int start = 0, end; start < value.size(); start = end + 1) {
      end = start + value.until(start, rank).size();
      while (end < value.size() && (end == start || isOperator(value.at(end - 1)))) {
        // It is a sign.
        end += 1 + value.until(end + 1, rank).size();
      }
      terms.add(
          new Term(value.at(start - 1).keyword(), new Lexemes(value.all().subList(start, end))));
    }
    return terms;
  }

  private static boolean isOperator(Lexeme word) {
    return word.kind() == Lexer.Kind.SYMBOL && !word.is(")") && !word.is("]");
  }

  private boolean fits(Term term, List<Term> all, int depth) {
    Lexemes operand = term.operand;
    if (mentionsIn(operand) > 0) {
      return !term.operator.matches("[/%|&]") && keeps(operand, depth + 1);
    }
    return switch (term.operator.isEmpty() ? all.get(1).operator : term.operator) {
      case "+", "-", "#", "||" -> isTight(operand);
      case "*" -> operands.signOf(operand) != 0;
      case "/" -> operands.signOf(operand) != 0 && !column.type().isInteger() && isAfterColumn(all);
      case "|" -> operands.signOf(operand) > 0;
      case "&" -> {
        Lexemes mask = Words.bare(operand);
        yield mask.at(0).is("~") && operands.signOf(Words.from(mask, 1)) > 0;
      }
      default -> false;
    };
  }

  /** A quotient of two integers ahead of it may be 0. */
  private boolean isAfterColumn(List<Term> all) {
    return mentionsIn(all.getFirst().operand) > 0;
  }

  private static boolean isTight(Lexemes operand) {
    for (int at = 0; at < operand.size(); at++) {
      Lexeme word = operand.at(at);
      if (LOOSE_WORDS.contains(word.keyword())
          || (isOperator(word) && !TIGHT_SYMBOLS.contains(word.text()))) {
        return false;
      } else if (word.is("(") || word.is("[")) {
        at += 1 + operand.until(at + 1, Set.of()).size();
      }
    }
    return true;
  }
}
