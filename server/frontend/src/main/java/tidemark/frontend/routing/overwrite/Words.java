package tidemark.frontend.routing.overwrite;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import tidemark.sql.Limits;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/** Finds the parts of a statement without parsing it, so that any SQL of PostgreSQL's will do. */
final class Words {
  private static final Set<String> BEFORE_RELATION =
      Set.of("from", "join", "only", ",", "(", "table");
  private static final Set<String> OUTSIDE_FROM =
      Set.of("select", "where", "group", "having", "window", "order");

  private Words() {}

  /** Whether a name stands where a list of relations could have one. */
  static boolean mayBeRelation(Lexemes query, int at) {
    if (query.at(at + 1).is(".")) {
      return false;
    }
    int start = at;
    while (query.at(start - 1).is(".")) {
      start -= 2;
    }
    return BEFORE_RELATION.contains(query.at(start - 1).keyword());
  }

  /** The names of all that a query reads from, without their schemas. It errs wide. */
  static Set<String> relationsIn(Lexemes query) {
    Set<String> names = new HashSet<>();
    BitSet isInFrom = new BitSet();
    int depth = 0;
    for (int at = 0; at < query.size(); at++) {
      Lexeme word = query.at(at);
      String keyword = query.at(at - 1).is(".") ? "" : word.keyword();
      if (word.is("(")) {
        isInFrom.set(depth + 1, isInFrom.get(depth));
        depth++;
      } else if (word.is(")")) {
        depth = Math.max(0, depth - 1);
      } else if (word.is("from") || word.is("table") || OUTSIDE_FROM.contains(keyword)) {
        isInFrom.set(depth, !OUTSIDE_FROM.contains(keyword));
      } else if (isInFrom.get(depth)
          && word.isName()
          && !Lexeme.reservedWords().contains(keyword)
          && mayBeRelation(query, at)) {
        names.add(word.text());
      }
    }
    return names;
  }

  static Lexemes from(Lexemes words, int start) {
    return new Lexemes(words.all().subList(Math.min(start, words.size()), words.size()));
  }

  /** Without the parentheses around it. */
  static Lexemes bare(Lexemes expression) {
    Lexemes inner = expression;
    for (int depth = 0;
        depth < Limits.NESTING
            && inner.at(0).is("(")
            && inner.until(1, Set.of()).size() == inner.size() - 2;
        depth++) {
      inner = inner.until(1, Set.of());
    }
    return inner;
  }

  /** The index of the first of some keywords outside any parentheses, or else that of the end. */
  static int find(Lexemes words, int start, Set<String> keywords) {
    int at = start + words.until(start, keywords).size();
    // Neither t.order nor IS DISTINCT FROM begins a clause.
    while (keywords.contains(words.at(at).keyword())
        && (words.at(at - 1).is(".")
            || (words.at(at - 1).is("distinct") && words.at(at).is("from")))) {
      at += 1 + words.until(at + 1, keywords).size();
    }
    return at;
  }

  /** What follows a keyword, up to one of some others. It is empty if the keyword is missing. */
  static Lexemes clause(Lexemes words, String keyword, Set<String> ends) {
    int start = Math.min(find(words, 0, Set.of(keyword)) + 1, words.size());
    return new Lexemes(words.all().subList(start, find(words, start, ends)));
  }

  static boolean hasOutsideParentheses(Lexemes words, String keyword) {
    return find(words, 0, Set.of(keyword)) < words.size();
  }

  /** Whether it is one name, with or without qualifiers. */
  static boolean isName(Lexemes expression) {
    Lexeme first = expression.at(0);
    return first.isName()
        && !Lexeme.reservedWords().contains(first.keyword())
        && expression.endOfName(0) == expression.size() - 1;
  }

  /** The column that an expression is, of the relation that goes by an alias; otherwise empty. */
  static String columnOf(Lexemes written, String alias) {
    Lexemes expression = bare(written);
    int last = expression.size() - 1;
    return isName(expression) && (last == 0 || expression.at(last - 2).text().equals(alias))
        ? expression.at(last).text()
        : "";
  }

  /** The index after a relation's name, and after the star that may ask for its children. */
  static int afterRelation(Lexemes words, int name) {
    return name + (words.at(name + 1).is("*") ? 2 : 1);
  }

  /** What a relation goes by in the rest of its statement, given the index of its name. */
  static String aliasOf(Lexemes words, int name) {
    int after = afterRelation(words, name);
    Lexeme next = words.at(after);
    if (next.is("as")) {
      return words.at(after + 1).text();
    }
    boolean isAlias =
        next.isName()
            && !Lexeme.reservedWords().contains(next.keyword())
            && !next.keyword().matches("set|values|overriding");
    return (isAlias ? next : words.at(name)).text();
  }
}
