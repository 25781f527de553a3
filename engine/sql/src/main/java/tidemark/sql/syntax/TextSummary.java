package tidemark.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.SqlException;

/**
 * Whether a text of any SQL writes, going by its words. Those who read a text for more than that,
 * at a site or at home, ask {@link #deedOf} as they go, so that the rule is only here.
 *
 * @param onlyReads whether it has only queries that change no row, unless by a call
 * @param calls the names that it may call
 */
public record TextSummary(boolean onlyReads, List<String> calls) {

  private static final Set<String> QUERIES = Set.of("select", "with", "values", "table", "(");
  private static final Set<String> MUTATIONS = Set.of("insert", "update", "delete", "merge");

  /** What one keyword may do to rows. It errs wide, since some of these words can be names too. */
  public enum Deed {
    NONE,
    LOCKS_FOR_SHARE,
    LOCKS_FOR_UPDATE,
    MUTATES,

    /** It makes a table, except in PL/pgSQL, where it fills a variable. */
    SELECTS_INTO
  }

  public static TextSummary of(String sql) {
    List<SqlException> malformed = new ArrayList<>(0);
    Lexemes words = Lexemes.of(sql, malformed::add);
    boolean onlyReads =
        malformed.isEmpty() && words.all().stream().noneMatch(TextSummary::isEscapedName);
    for (int i = 0; i < words.size(); i++) {
      String before = i == 0 ? ";" : words.at(i - 1).keyword();
      String word = words.at(i).keyword();
      Deed deed = deedOf(before, word);
      onlyReads &= !before.equals(";") || word.equals(";") || beginsQuery(word);
      onlyReads &= deed != Deed.MUTATES && deed != Deed.SELECTS_INTO;
    }
    return new TextSummary(onlyReads, callsIn(words).distinct().toList());
  }

  /** Each name before a parenthesis, other than a table's before its columns. */
  public static Stream<String> callsIn(Lexemes words) {
    return IntStream.range(0, words.size())
        .filter(i -> words.at(i).isName() && words.at(i + 1).is("(") && !words.at(i - 1).is("into"))
        .mapToObj(i -> words.at(i).text());
  }

  /** Nobody decodes one with Unicode escapes, so it may be any. */
  public static boolean isEscapedName(Lexeme word) {
    return word.keyword().regionMatches(true, 0, "u&\"", 0, 3);
  }

  public static boolean beginsQuery(String keyword) {
    return QUERIES.contains(keyword);
  }

  public static boolean beginsMutation(String keyword) {
    return MUTATIONS.contains(keyword);
  }

  /** Both are in lower case. */
  public static Deed deedOf(String before, String keyword) {
    return switch (keyword) {
      case "share" -> beginsLocking(before) ? Deed.LOCKS_FOR_SHARE : Deed.NONE;
      case "update" -> beginsLocking(before) ? Deed.LOCKS_FOR_UPDATE : Deed.MUTATES;
      case "into" -> beginsMutation(before) ? Deed.MUTATES : Deed.SELECTS_INTO;
      default -> beginsMutation(keyword) ? Deed.MUTATES : Deed.NONE;
    };
  }

  private static boolean beginsLocking(String keyword) {
    return keyword.equals("for") || keyword.equals("key");
  }
}
