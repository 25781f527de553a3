package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.core.SqlException;

/**
 * The lexemes of any SQL text, for all who judge it without parsing it. There is nothing but {@link
 * Lexeme#END} on either side.
 */
public record Lexemes(List<Lexeme> all) {
  /** PostgreSQL turns {@code SIMILAR TO} into these. */
  static final Set<String> OPERATORS_OF_SIMILAR = Set.of("~", "!~");

  private static final int LONG_CHARS = 256 << 10;

  /** Throws if any part of the text is malformed. */
  public static Lexemes of(String sql) {
    return of(
        sql,
        malformed -> {
          throw malformed;
        });
  }

  /** Goes on after a part that it cannot read. */
  public static Lexemes of(String sql, Consumer<SqlException> onMalformed) {
    List<Lexeme> all = new ArrayList<>();
    LongLexemes places = sql.length() > LONG_CHARS ? new LongLexemes(sql) : null;
    Lexer lexer = new Lexer(sql);
    while (lexer.end() < sql.length()) {
      try {
        Lexer.Kind kind = lexer.next();
        if (kind != Lexer.Kind.END) {
          Lexeme wellFormed = Lexeme.of(kind, lexer.source());
          if (places == null) {
            all.add(wellFormed);
          } else {
            places.append(kind, lexer.start(), lexer.end());
          }
        }
      } catch (SqlException malformed) {
        onMalformed.accept(malformed);
      }
    }
    return new Lexemes(places == null ? all : places);
  }

  /** Its operators, and every name that stands before a parenthesis. */
  public Set<String> routineNames() {
    Set<String> names = new HashSet<>(has("similar") ? OPERATORS_OF_SIMILAR : Set.of());
    for (int i = 0; i < size(); i++) {
      if (at(i).kind() == Lexer.Kind.SYMBOL) {
        names.add(at(at(i).is("(") && at(i - 1).isName() ? i - 1 : i).text());
      }
    }
    return names;
  }

  /** Whether it only selects values as they are, and so can call no routine. */
  public boolean selectsOnlyConstants() {
    for (int i = 1; i < size(); i++) {
      boolean isValue = !at(i).isName() && at(i).kind() != Lexer.Kind.SYMBOL;
      boolean isLabel = at(i).isName() && (at(i - 1).is("as") || i == size() - 1);
      if (!isValue && !isLabel && !at(i).keyword().matches("as|true|false|null|[,;]")) {
        return false;
      }
    }
    return true;
  }

  public int size() {
    return all.size();
  }

  public Lexeme at(int index) {
    return index >= 0 && index < all.size() ? all.get(index) : Lexeme.END;
  }

  public boolean has(String keyword) {
    return all.stream().anyMatch(lexeme -> lexeme.is(keyword));
  }

  /** From an index up to the first of some keywords or symbols outside any new parentheses. */
  public Lexemes until(int start, Set<String> ends) {
    int end = Math.min(start, size());
    for (int depth = 0; end < size(); end++) {
      String syntax = at(end).keyword();
      depth += syntax.equals("(") || syntax.equals("[") ? 1 : 0;
      depth -= syntax.equals(")") || syntax.equals("]") ? 1 : 0;
      if (depth < 0 || (depth == 0 && ends.contains(syntax))) {
        break;
      }
    }
    return new Lexemes(all.subList(Math.min(start, end), end));
  }

  public List<Lexemes> splitAt(String symbol) {
    List<Lexemes> parts = new ArrayList<>();
    for (int start = 0; start < size(); start += parts.getLast().size() + 1) {
      parts.add(until(start, Set.of(symbol)));
    }
    return parts;
  }

  /** The arguments of the call whose name is at an index. */
  public List<Lexemes> argumentsOf(int index) {
    return until(index + 2, Set.of()).splitAt(",");
  }

  /** Whether it is one call of one of these, and nothing more. */
  public boolean isCallOf(Set<String> routines) {
    return routines.contains(at(0).keyword())
        && at(1).is("(")
        && until(2, Set.of()).size() == size() - 3;
  }

  /** The index of the last part of the dotted name that starts at an index. */
  public int endOfName(int start) {
    int end = start;
    while (at(end + 1).is(".") && at(end + 2).isName()) {
      end += 2;
    }
    return end;
  }
}
