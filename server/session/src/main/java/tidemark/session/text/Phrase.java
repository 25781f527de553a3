package tidemark.session.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Lexer;

/**
 * A statement that the built-in store lacks, and that a site can follow in front of PostgreSQL.
 * Only the forms that frameworks write are known.
 */
public sealed interface Phrase {
  /** Its rows are fixed at once, and it can only go forward. */
  record Declare(String cursor, String query) implements Phrase {}

  record FetchRows(String cursor, long count) implements Phrase {}

  record Close(String cursor) implements Phrase {}

  record Savepoint(String name) implements Phrase {}

  record Release(String name) implements Phrase {}

  record RollBackTo(String name) implements Phrase {}

  /**
   * Sets the role, the search path, a name with a dot or a fixed time zone, which the parser would
   * blur.
   */
  record Assign(String name, List<String> values, boolean isLocal) implements Phrase {}

  /** Null if the statement is anything else. */
  static @Nullable Phrase of(String sql) {
    Lexer lexer = new Lexer(sql);
    lexer.next();
    if (lexer.isWord("declare")) {
      for (int i = 0; i < 7; i++) {
        lexer.next();
      }
      Reader reader = new Reader(sql.substring(0, lexer.end()));
      String cursor = reader.take("declare") ? reader.name() : null;
      return cursor != null && reader.take("no scroll cursor with hold for")
          ? new Declare(cursor, sql.substring(lexer.end()))
          : null;
    }
    if (Reader.VERBS.stream().noneMatch(lexer::isWord)) {
      return null;
    }
    Reader reader = new Reader(sql);
    Phrase phrase = reader.phrase();
    return reader.isOver() ? phrase : null;
  }

  /** Reads the words of a short statement. */
  final class Reader {
    private static final Set<String> VERBS =
        Set.of("fetch", "close", "savepoint", "release", "rollback", "set");

    private final Lexemes words;
    private int next;

    private Reader(String sql) {
      words = Lexemes.of(sql);
    }

    private @Nullable Phrase phrase() {
      if (take("set")) {
        return assignment();
      }
      if (take("fetch")) {
        take("forward");
        long count = count();
        String cursor = take("from") || take("in") ? name() : null;
        return cursor == null || count == 0 ? null : new FetchRows(cursor, count);
      }
      String verb = words.at(next++).text();
      if (verb.equals("rollback") && !take("to")) {
        return null;
      }
      if (verb.startsWith("r")) {
        take("savepoint");
      }
      String name = name();
      if (name == null) {
        return null;
      }
      return switch (verb) {
        case "close" -> new Close(name);
        case "savepoint" -> new Savepoint(name);
        case "release" -> new Release(name);
        default -> new RollBackTo(name);
      };
    }

    private long count() {
      if (take("all")) {
        return Long.MAX_VALUE;
      }
      return isNumber() ? Long.parseLong(words.at(next++).text()) : 1;
    }

    private @Nullable Phrase assignment() {
      boolean isLocal = take("local");
      if (!isLocal) {
        take("session");
      }
      if (words.size() == next + 2 && take("role")) {
        String role = isNumber() ? null : value();
        return role == null ? null : new Assign("role", List.of(role), isLocal);
      }
      if (take("time zone interval")) {
        String offset = String.valueOf(value());
        return take("hour to minute") && offset.matches("(?!-00:00)[+-](0\\d|1[0-4]):[0-5]\\d")
            ? new Assign("timezone", List.of(zoneAt(offset.replace(":00", ""))), isLocal)
            : null;
      }
      String name = settingName();
      if (name == null || isOwn(name)) {
        return null;
      }
      List<String> values = new ArrayList<>();
      for (boolean more = take("to") || take("="); more; more = take(",")) {
        String value = value();
        if (value == null) {
          return null;
        }
        values.add(value);
      }
      boolean isKnown = name.contains(".") ? values.size() == 1 : name.equals("search_path");
      return isKnown && !values.isEmpty() ? new Assign(name, List.copyOf(values), isLocal) : null;
    }

    /** Quotes do not keep the case of a setting's name. */
    private @Nullable String settingName() {
      String name = name();
      while (name != null && take(".")) {
        String part = name();
        name = part == null ? null : name + "." + part;
      }
      return name == null ? null : Comparisons.lower(name);
    }

    /** As PostgreSQL names it, with POSIX's opposite sign. */
    private static String zoneAt(String offset) {
      return "<" + offset + ">" + (offset.startsWith("+") ? "-" : "+") + offset.substring(1);
    }

    private @Nullable String value() {
      return isNumber() || isA(Lexer.Kind.STRING) ? words.at(next++).text() : name();
    }

    private boolean isNumber() {
      return isA(Lexer.Kind.NUMBER) && words.at(next).text().matches("0|[1-9]\\d{0,8}");
    }

    /** PostgreSQL judges a name that is long, or may be a keyword. */
    private @Nullable String name() {

      String name = words.at(next).text();
      boolean isName =
          isA(Lexer.Kind.QUOTED_NAME) || (isA(Lexer.Kind.WORD) && !Keywords.contains(name));
      if (!isName || !name.matches("[ -~]{1,62}")) {
        return null;
      }
      next++;
      return name;
    }

    private boolean take(String expected) {
      int at = next;
      for (String word : expected.split(" ", -1)) {
        if (!words.at(at++).is(word)) {
          return false;
        }
      }
      next = at;
      return true;
    }

    private boolean isA(Lexer.Kind kind) {
      return words.at(next).kind() == kind;
    }

    private boolean isOver() {
      return next == words.size();
    }
  }

  static boolean isOwn(@Nullable String name) {
    return name != null && name.startsWith("tidemark.");
  }
}
