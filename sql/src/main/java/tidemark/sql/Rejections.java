package tidemark.sql;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.sql.grammar.SqlGrammar;

/**
 * Explains why the grammar stopped at a token: as SQL outside the subset, by name, if the words
 * around it are a construct that PostgreSQL has, and otherwise as a syntax error.
 */
final class Rejections {
  private static final Set<String> COMMANDS =
      words(
          "ANALYSE ANALYZE CALL CHECKPOINT CLOSE CLUSTER COMMENT DECLARE DO EXECUTE FETCH GRANT"
              + " IMPORT LISTEN LOAD LOCK MERGE MOVE NOTIFY PREPARE REASSIGN REFRESH REINDEX"
              + " RELEASE REVOKE SAVEPOINT SECURITY TABLE UNLISTEN VACUUM VALUES WITH");

  private static final Set<String> OBJECTS =
      words(
          "AGGREGATE CAST COLLATION DATABASE DEFAULT DOMAIN EXTENSION FOREIGN FUNCTION GLOBAL"
              + " GROUP INDEX LOCAL MATERIALIZED OPERATOR OR POLICY PROCEDURE PUBLICATION"
              + " RECURSIVE ROLE RULE SCHEMA SEQUENCE SERVER STATISTICS SUBSCRIPTION SYSTEM"
              + " TABLESPACE TEMP TEMPORARY TRIGGER TYPE UNLOGGED USER VIEW");

  private static final Set<String> ALTERATIONS =
      words("ALTER ATTACH CLUSTER DETACH DISABLE DROP ENABLE OWNER RENAME REPLICA SET VALIDATE");

  private static final Set<String> KEYWORD_FUNCTIONS =
      words("EXTRACT OVERLAY POSITION SUBSTRING TRIM");

  private static final Set<String> CLAUSES =
      words(
          "ANALYZE ASYMMETRIC AUTHORIZATION BINARY COLLATE CONCURRENTLY CONSTRAINTS DEFERRABLE"
              + " EXCEPT FORCE FREEZE INCLUDE INHERITS INITIALLY INTERSECT LATERAL NOWAIT"
              + " OVERLAPS PARTITION PROGRAM SNAPSHOT SYMMETRIC TABLESAMPLE TABLESPACE UNION"
              + " VARIADIC VERBOSE WINDOW");

  /** By the words that end at the token, or just before it. */
  private static final Map<String, String> PHRASES =
      Map.ofEntries(
          Map.entry("ALWAYS AS (", "a generated column"),
          Map.entry("AND CHAIN", "AND CHAIN"),
          Map.entry("AND NO", "AND NO CHAIN"),
          Map.entry("ARRAY (", "ARRAY of a subquery"),
          Map.entry("AT TIME", "AT TIME ZONE"),
          Map.entry("COMMIT PREPARED", "a prepared transaction"),
          Map.entry("DISTINCT ON", "DISTINCT ON"),
          Map.entry("EXCLUDE USING", "an exclusion constraint"),
          Map.entry("EXPLAIN (", "EXPLAIN with options"),
          Map.entry("FILTER (", "FILTER"),
          Map.entry("FOREIGN", "a foreign key"),
          Map.entry("FROM ONLY", "ONLY"),
          Map.entry("FULL", "FULL JOIN"),
          Map.entry("GROUPING SETS", "GROUPING SETS"),
          Map.entry("IDENTITY (", "an identity column with options"),
          Map.entry("NATURAL", "NATURAL JOIN"),
          Map.entry("OVER", "a window function"),
          Map.entry("OVERRIDING USER", "OVERRIDING USER VALUE"),
          Map.entry("REFERENCES", "a foreign key"),
          Map.entry("RIGHT", "RIGHT JOIN or right()"),
          Map.entry("LEFT (", "left()"),
          Map.entry("ROLLBACK TO", "SAVEPOINT"),
          Map.entry("SET (", "assignment to a list of columns"),
          Map.entry("SET ROLE", "SET ROLE"),
          Map.entry("SIMILAR", "SIMILAR TO"),
          Map.entry("SKIP", "SKIP LOCKED"),
          Map.entry("UNIQUE NULLS", "NULLS DISTINCT"),
          Map.entry("WITHIN GROUP", "WITHIN GROUP"),
          Map.entry("( LIKE", "CREATE TABLE LIKE"),
          Map.entry("( VALUES", "VALUES as a table"),
          Map.entry("( WITH", "WITH"),
          Map.entry("ROW WITH", "WITH TIES"),
          Map.entry("ROWS WITH", "WITH TIES"),
          Map.entry("SELECT FROM", "an empty select list"));

  /** By the statement's first word and the token. */
  private static final Map<String, String> WITHIN_COMMAND =
      Map.of(
          "COPY WHERE", "COPY with WHERE",
          "CREATE AS", "CREATE TABLE AS",
          "CREATE WHERE", "a partial index",
          "CREATE WITH", "a storage parameter",
          "DELETE USING", "DELETE with USING",
          "INSERT WHERE", "a conflict target with WHERE",
          "INSERT WITH", "WITH",
          "SELECT INTO", "SELECT INTO",
          "SELECT USING", "ORDER BY with USING",
          "UPDATE FROM", "UPDATE with FROM");

  private final List<Token> tokens;
  private final int at;

  private Rejections(List<Token> tokens, int at) {
    this.tokens = tokens;
    this.at = at;
  }

  static SqlException explain(List<Token> tokens, Token offending) {
    boolean atEnd = offending.getType() == Token.EOF;
    int at = atEnd ? tokens.size() : offending.getTokenIndex();
    String construct = atEnd ? null : new Rejections(tokens, at).construct();
    if (construct != null) {
      return Errors.unsupported(construct);
    }
    return atEnd
        ? Errors.syntax("syntax error at end of input")
        : Errors.syntaxNear("syntax error", offending.getText());
  }

  private @Nullable String construct() {
    String first = word(0);
    String here = word(at);
    if (at == 0) {
      return first.equals("(") ? "a statement in parentheses" : namedIf(COMMANDS, first, first);
    }
    if (at == 1 && Set.of("CREATE", "ALTER", "DROP").contains(first)) {
      return namedIf(OBJECTS, here, first + " " + here);
    }
    if (first.equals("ALTER") && (ALTERATIONS.contains(here) || word(at - 1).equals("DROP"))) {
      return "ALTER TABLE " + (ALTERATIONS.contains(here) ? here : "DROP COLUMN");
    }
    int type = tokens.get(at).getType();
    if (type == SqlGrammar.OPEN_BRACKET) {
      return "an array subscript";
    }
    if (type == SqlGrammar.OTHER_SYMBOL && "~!@#^&|<>-".indexOf(here.charAt(0)) >= 0) {
      return "operator " + here;
    }
    for (int last = at; last >= at - 1; last--) {
      String phrase = phraseEndingAt(last);
      if (phrase != null) {
        return phrase;
      }
    }
    String function = enclosingFunction();
    if (KEYWORD_FUNCTIONS.contains(function)) {
      return function;
    }
    if (here.equals("ORDER") && word(at + 1).equals("BY") && !function.isEmpty()) {
      return "ORDER BY in an aggregate";
    }
    return WITHIN_COMMAND.get(first + " " + here);
  }

  private @Nullable String phraseEndingAt(int last) {
    String phrase = word(last);
    String found = PHRASES.getOrDefault(phrase, namedIf(CLAUSES, phrase, phrase));
    for (int length = 2; length <= 3 && found == null; length++) {
      phrase = word(last - length + 1) + " " + phrase;
      found = PHRASES.get(phrase);
    }
    return found;
  }

  /** The name before the parenthesis that is open at the token, or nothing. */
  private String enclosingFunction() {
    int depth = 0;
    for (int i = at - 1; i > 0; i--) {
      int type = tokens.get(i).getType();
      depth += type == SqlGrammar.CLOSE ? 1 : type == SqlGrammar.OPEN ? -1 : 0;
      if (depth < 0) {
        return tokens.get(i - 1).getType() == SqlGrammar.NAME ? word(i - 1) : "";
      }
    }
    return "";
  }

  private String word(int index) {
    boolean exists = index >= 0 && index < tokens.size();
    return exists ? Comparisons.upper(tokens.get(index).getText()) : "";
  }

  private static @Nullable String namedIf(Set<String> known, String word, String name) {
    return known.contains(word) ? name : null;
  }

  private static Set<String> words(String spaced) {
    return Set.of(spaced.split(" ", -1));
  }
}
