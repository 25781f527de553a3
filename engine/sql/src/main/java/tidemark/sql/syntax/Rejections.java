package tidemark.sql.syntax;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.grammar.SqlGrammar;

/**
 * Explains why the grammar stopped at a token. The statement is unsupported, unless it is certain
 * that PostgreSQL would refuse it too. The tables of constructs only give the message a name, so
 * one that is missing from them still gives 0A000.
 */
final class Rejections {
  private static final Set<String> COMMANDS =
      words(
          "ANALYSE ANALYZE CALL CHECKPOINT CLOSE CLUSTER COMMENT DECLARE DO EXECUTE FETCH GRANT"
              + " IMPORT LISTEN LOAD LOCK MERGE MOVE NOTIFY PREPARE REASSIGN REFRESH REINDEX"
              + " RELEASE REVOKE SAVEPOINT SECURITY TABLE UNLISTEN VACUUM VALUES WITH"
              + " REPACK WAIT");

  private static final Set<String> DEFINING = words("CREATE ALTER DROP");
  private static final Set<String> OBJECTS =
      words(
          "AGGREGATE CAST COLLATION DATABASE DOMAIN EXTENSION FUNCTION GROUP INDEX LANGUAGE"
              + " OPERATOR OWNED POLICY PROCEDURE PUBLICATION ROLE ROUTINE RULE SCHEMA SEQUENCE"
              + " SERVER STATISTICS SUBSCRIPTION SYSTEM TABLESPACE TRIGGER TYPE USER VIEW"
              + " ACCESS ASSERTION CONVERSION LARGE PROCEDURAL PROPERTY TRANSFORM TRUSTED");

  /** Words that only begin the name of a kind of object, as in {@code MATERIALIZED VIEW}. */
  private static final Set<String> QUALIFIERS =
      words(
          "CONSTRAINT DEFAULT EVENT FOREIGN GLOBAL LOCAL MATERIALIZED OR RECURSIVE REPLACE TEMP"
              + " TEMPORARY TEXT UNLOGGED");

  private static final Set<String> ALTERATIONS =
      words(
          "ALTER ATTACH CLUSTER DETACH DISABLE DROP ENABLE FORCE INHERIT OWNER RENAME REPLICA RESET"
              + " SET VALIDATE");

  private static final Set<String> INTERVAL_FIELDS = words("YEAR MONTH DAY HOUR MINUTE SECOND");

  private static final Set<Integer> ENDS_OF_VALUES =
      Set.of(SqlGrammar.NAME, SqlGrammar.QUOTED_NAME, SqlGrammar.STRING, SqlGrammar.CLOSE);

  private static final Set<String> CLAUSES =
      words(
          "ANALYZE ASYMMETRIC AUTHORIZATION BINARY COLLATE CONCURRENTLY CONSTRAINTS DEFERRABLE"
              + " FORCE FREEZE INCLUDE INHERITS INITIALLY NOWAIT"
              + " OVERLAPS PARTITION PROGRAM SNAPSHOT SYMMETRIC TABLESAMPLE TABLESPACE"
              + " VARIADIC VERBOSE");

  /** By the words that end at the token or just before it, or by the two that begin at it. */
  private static final Map<String, String> PHRASES =
      Map.ofEntries(
          Map.entry("ALWAYS AS (", "a generated column"),
          Map.entry("AND CHAIN", "AND CHAIN"),
          Map.entry("AND NO", "AND NO CHAIN"),
          Map.entry("BIT VARYING", "type bit varying"),
          Map.entry("COMMIT PREPARED", "a prepared transaction"),
          Map.entry("COPY ( DELETE", "COPY of a write"),
          Map.entry("COPY ( INSERT", "COPY of a write"),
          Map.entry("COPY ( UPDATE", "COPY of a write"),
          Map.entry("CURRENT OF", "WHERE CURRENT OF"),
          Map.entry("EXCLUDE USING", "an exclusion constraint"),
          Map.entry("EXPLAIN (", "EXPLAIN with options"),
          Map.entry("FOREIGN", "a foreign key"),
          Map.entry("FROM ONLY", "ONLY"),
          Map.entry("FULL", "FULL JOIN"),
          Map.entry("BY ( )", "an empty grouping set"),
          Map.entry("GROUPING SETS", "GROUPING SETS"),
          Map.entry("IDENTITY (", "an identity column with options"),
          Map.entry("IS JSON", "IS JSON"),
          Map.entry("IS NOT JSON", "IS JSON"),
          Map.entry("LOCALTIMESTAMP (", "localtimestamp with a precision"),
          Map.entry("NATURAL", "NATURAL JOIN"),
          Map.entry("NOT VALID", "NOT VALID"),
          Map.entry("OPERATOR (", "OPERATOR()"),
          Map.entry("OVERRIDING USER", "OVERRIDING USER VALUE"),
          Map.entry("REFERENCES", "a foreign key"),
          Map.entry("RENAME CONSTRAINT", "RENAME CONSTRAINT"),
          Map.entry("ROLLBACK TO", "SAVEPOINT"),
          Map.entry("SET (", "assignment to a list of columns"),
          Map.entry("SET NAMES", "SET NAMES"),
          Map.entry("SET ROLE", "SET ROLE"),
          Map.entry("SET SCHEMA", "SET SCHEMA"),
          Map.entry("SIMILAR", "SIMILAR TO"),
          Map.entry("SKIP", "SKIP LOCKED"),
          Map.entry("TRUNCATE ONLY", "ONLY"),
          Map.entry("UNIQUE NULLS", "NULLS DISTINCT"),
          Map.entry("UPDATE ONLY", "ONLY"),
          Map.entry("USING INDEX", "USING INDEX"),
          Map.entry("WITHIN GROUP", "WITHIN GROUP"),
          Map.entry("ZONE INTERVAL", "an interval as a time zone"),
          Map.entry(": =", "a named argument"),
          Map.entry("=>", "a named argument"),
          Map.entry(") .", "a field of a composite value"),
          Map.entry("( LIKE", "CREATE TABLE LIKE"),
          Map.entry("ROW WITH", "WITH TIES"),
          Map.entry("ROWS WITH", "WITH TIES"));

  /** By the statement's first word and the token. */
  private static final Map<String, String> WITHIN_COMMAND =
      Map.of(
          "COPY WHERE", "COPY with WHERE",
          "CREATE AS", "CREATE TABLE AS",
          "CREATE WHERE", "a partial index",
          "CREATE WITH", "a storage parameter",
          "DELETE USING", "DELETE with USING",
          "INSERT WHERE", "a conflict target with WHERE",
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
    Rejections rejections = new Rejections(tokens, at);
    String construct = atEnd ? null : rejections.construct();
    if (construct != null) {
      return Errors.unsupported(construct);
    }
    if (rejections.isUnknownCommand() || Malformed.isCertain(tokens, at)) {
      return atEnd
          ? Errors.syntax("syntax error at end of input")
          : Errors.syntaxNear("syntax error", offending.getText());
    }
    return Errors.unsupportedNear(tokens.get(Math.min(at, tokens.size() - 1)).getText());
  }

  /** The words that can begin a command, or the name of a kind of object, are all known. */
  private boolean isUnknownCommand() {
    return at == 0 || (at == 1 && DEFINING.contains(word(0)));
  }

  private @Nullable String construct() {
    String first = word(0);
    String here = word(at);
    if (at == 0) {
      return first.equals("(") ? "this statement in parentheses" : namedIf(COMMANDS, first, first);
    }
    if (at == 1 && DEFINING.contains(first)) {
      return otherObject();
    }
    if (first.equals("ALTER") && ALTERATIONS.contains(here)) {
      return "ALTER TABLE " + here;
    }
    if (here.startsWith("U&")) {
      return "U& quoting";
    }
    int type = tokens.get(at).getType();
    if (type == SqlGrammar.OPEN_BRACKET) {
      return "an array of arrays";
    }
    if ((type == SqlGrammar.OTHER_SYMBOL || type == SqlGrammar.OPERATOR)
        && !here.equals("||")
        && isOperator(here)) {
      return "operator " + here;
    }
    for (int last = at; last >= at - 1; last--) {
      String phrase = phraseEndingAt(last);
      if (phrase != null) {
        return phrase;
      }
    }
    String phraseAhead = PHRASES.get(here + " " + word(at + 1));
    if (phraseAhead != null) {
      return phraseAhead;
    }
    String function = enclosingFunction();
    if (function.equals("OVERLAY")) {
      return function;
    }
    if (here.equals("(") && function.equals("CONFLICT")) {
      return "a conflict target with an expression";
    }
    if (first.equals("WITH") && Set.of("INSERT", "UPDATE", "DELETE").contains(here)) {
      return "WITH in a statement that writes";
    }
    String inDefinition = first.equals("CREATE") || first.equals("ALTER") ? inDefinition() : null;
    return inDefinition != null ? inDefinition : WITHIN_COMMAND.get(first + " " + here);
  }

  private @Nullable String otherObject() {
    int last = at;
    while (last < at + 3 && QUALIFIERS.contains(word(last))) {
      last++;
    }
    if (last == at && !OBJECTS.contains(word(at))) {
      return null;
    }
    return IntStream.rangeClosed(0, last).mapToObj(this::word).collect(joining(" ")).strip();
  }

  /** A question mark that follows no value is more likely a driver's placeholder. */
  private boolean isOperator(String symbol) {
    return symbol.startsWith("?")
        ? ENDS_OF_VALUES.contains(tokens.get(at - 1).getType())
        : "~!@#^&|<>-".indexOf(symbol.charAt(0)) >= 0;
  }

  private @Nullable String inDefinition() {
    String here = word(at);
    String before = word(at - 1);
    if (here.equals("ARRAY") || before.equals("[")) {
      return "an array column";
    }
    if (before.equals("INTERVAL") && INTERVAL_FIELDS.contains(here)) {
      return "type interval";
    }
    return here.endsWith("_OPS") ? "an operator class" : null;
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
        int before = tokens.get(i - 1).getType();
        return before == SqlGrammar.NAME || before == SqlGrammar.CONFLICT ? word(i - 1) : "";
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
