package tidemark.pool.effects;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A run of tokens, with nothing but {@link Token#END} on either side. */
record Tokens(List<Token> all) {
  int size() {
    return all.size();
  }

  Token at(int index) {
    return index >= 0 && index < all.size() ? all.get(index) : Token.END;
  }

  boolean has(String keyword) {
    return all.stream().anyMatch(token -> token.is(keyword));
  }

  /** From an index up to the first of some keywords or symbols outside any new parentheses. */
  Tokens until(int start, Set<String> ends) {
    int end = Math.min(start, size());
    for (int depth = 0; end < size(); end++) {
      String syntax = at(end).syntax();
      depth += syntax.equals("(") || syntax.equals("[") ? 1 : 0;
      depth -= syntax.equals(")") || syntax.equals("]") ? 1 : 0;
      if (depth < 0 || (depth == 0 && ends.contains(syntax))) {
        break;
      }
    }
    return new Tokens(all.subList(Math.min(start, end), end));
  }

  List<Tokens> splitAt(String symbol) {
    List<Tokens> parts = new ArrayList<>();
    for (int start = 0; start < size(); start += parts.getLast().size() + 1) {
      parts.add(until(start, Set.of(symbol)));
    }
    return parts;
  }

  /** The arguments of the call whose name is at an index. */
  List<Tokens> argumentsOf(int index) {
    return until(index + 2, Set.of()).splitAt(",");
  }

  /** Whether it is one call of one of these, and nothing more. */
  boolean isCallOf(Set<String> routines) {
    return routines.contains(at(0).syntax())
        && at(1).is("(")
        && until(2, Set.of()).size() == size() - 3;
  }

  /** The index of the last part of the dotted name that starts at an index. */
  int endOfName(int start) {
    int end = start;
    while (at(end + 1).is(".") && at(end + 2).isName()) {
      end += 2;
    }
    return end;
  }
}
