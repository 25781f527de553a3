package tidemark.frontend.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.SqlException;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexeme.Kind;

/** A parser's place among a statement's lexemes. */
final class Words {
  private static final Lexeme END = new Lexeme(Kind.SYMBOL, "the end of the statement");

  private final List<Lexeme> lexemes;
  private int position;

  Words(List<Lexeme> lexemes) {
    this.lexemes = lexemes;
  }

  Lexeme peek() {
    return peek(0);
  }

  Lexeme next() {
    Lexeme next = peek();
    position++;
    return next;
  }

  /** Whether these keywords or symbols come next. */
  boolean at(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (!peek(i).is(words[i])) {
        return false;
      }
    }
    return true;
  }

  boolean atSymbolIn(Set<String> symbols) {
    return peek().kind() == Kind.SYMBOL && symbols.contains(peek().value());
  }

  boolean take(String... words) {
    boolean found = at(words);
    position += found ? words.length : 0;
    return found;
  }

  void expect(String... words) {
    if (!take(words)) {
      throw unexpected();
    }
  }

  void expectEnd() {
    take(";");
    if (position < lexemes.size()) {
      throw unexpected();
    }
  }

  /** Whether a name comes next that is not a reserved word. */
  boolean atName() {
    return peek().kind() == Kind.QUOTED_NAME
        || (peek().kind() == Kind.WORD && !Lexeme.reservedWords().contains(peek().value()));
  }

  String name() {
    if (peek().kind() != Kind.WORD && peek().kind() != Kind.QUOTED_NAME) {
      throw unexpected();
    }
    return next().value();
  }

  <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (take(","));
    return items;
  }

  SqlException unexpected() {
    return Datums.unsupported("the syntax at \"" + peek().value() + '"');
  }

  private Lexeme peek(int ahead) {
    return position + ahead < lexemes.size() ? lexemes.get(position + ahead) : END;
  }
}
