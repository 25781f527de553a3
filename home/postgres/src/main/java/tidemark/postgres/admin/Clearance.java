package tidemark.postgres.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;
import tidemark.sql.syntax.Lexer;
import tidemark.sql.syntax.Literals;

/**
 * Statements that take a table out of every cluster's publication just where a migration would trip
 * over it. They must run in the migration's own transaction, whose locks would keep the {@link
 * Keeper} out, and are undone with it. The words only say where to look: the catalog decides. They
 * run under the client's search path, so every name in them has its schema, and every operator too.
 *
 * @param insertions in the order of the text
 * @param blocks for each {@code DO} that PostgreSQL will report, whether it is one of ours
 */
public record Clearance(List<Insertion> insertions, List<Boolean> blocks) {
  public static final Clearance NONE = new Clearance(List.of(), List.of());

  /** Where a statement of ours goes, relative to the user's. */
  public enum Place {
    BEFORE,
    AFTER,
    /** In a transaction of its own, since the user's can share none. */
    APART
  }

  /**
   * One of our statements.
   *
   * @param isNested whether it goes into the body of a {@code DO}
   */
  public record Insertion(int offset, Place place, boolean isNested, String sql) {
    public String text() {
      return place == Place.BEFORE ? sql + ";" : ";" + sql;
    }
  }

  /** Searching a longer text would hold up all of a home node's sessions. */
  private static final int MAX_CHARS = 4 << 20;

  private static final List<String> WORTH_READING = List.of("alter", "drop", "create_hypertable");
  private static final Set<String> MAY_HARM = Set.of("drop", "generated", "identity", "access");
  private static final Set<String> HOLDS_KEYS = Set.of("index", "type", "domain", "function");
  private static final Set<String> LEADS_STATEMENT = Set.of(";", "begin", "then", "else", "loop");

  /** Extensions' functions that trip over a published table, with the parameter that names it. */
  private static final Map<String, String> CONVERSIONS =
      Map.of("create_hypertable", "relation", "alter_table_set_access_method", "table_name");

  private static final Set<String> CALLS = Set.of("select", "perform", "with");

  /**
   * For a conversion whose table is computed. It is mostly new, and these cost nothing to compare.
   */
  private static final String EMPTY_TABLES =
      """
      OPERATOR(pg_catalog.=) ANY (SELECT e.oid FROM pg_catalog.pg_class e
        WHERE CASE WHEN e.oid OPERATOR(pg_catalog.>=) 16384::pg_catalog.oid
          AND relkind OPERATOR(pg_catalog.=) 'r' AND relpersistence OPERATOR(pg_catalog.=) 'p'
          AND NOT relispartition AND NOT relhassubclass AND pg_catalog.pg_has_role(relowner, 'USAGE')
          AND pg_catalog.has_schema_privilege(relnamespace, 'CREATE')
          AND pg_catalog.has_schema_privilege(relnamespace, 'USAGE')
          THEN pg_catalog.pg_relation_size(e.oid) OPERATOR(pg_catalog.=) 0 END)
      """;

  /** Those that this transaction has altered, and whose writes PostgreSQL may now refuse. */
  private static final String HARMED =
      """
      prrelid OPERATOR(pg_catalog.=) ANY (SELECT relation FROM pg_catalog.pg_locks
        WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
          AND mode OPERATOR(pg_catalog.=) 'AccessExclusiveLock') AND
      """
          + Publisher.IS_HARMED;

  private record Token(Lexer.Kind kind, String source, int start, int end) {
    String word() {
      return source.toLowerCase(Locale.ROOT);
    }

    boolean isName() {
      return kind == Lexer.Kind.WORD || kind == Lexer.Kind.QUOTED_NAME;
    }
  }

  /** For a text in which strings conform to the standard. */
  public static Clearance of(String sql) {
    if (sql.length() > MAX_CHARS
        || WORTH_READING.stream().noneMatch(sql.toLowerCase(Locale.ROOT)::contains)) {
      return NONE;
    }
    Clearance found = new Clearance(new ArrayList<>(), new ArrayList<>());
    found.search(sql, 0, false);
    return found.insertions.isEmpty() ? NONE : found;
  }

  private void search(String sql, int offset, boolean isNested) {
    List<Token> statement = new ArrayList<>();
    try {
      Lexer lexer = new Lexer(sql);
      for (Lexer.Kind kind = lexer.next(); kind != Lexer.Kind.END; kind = lexer.next()) {
        Token token = new Token(kind, lexer.source(), offset + lexer.start(), offset + lexer.end());
        if (lexer.isSymbol(';')) {
          judge(statement, isNested);
          statement.clear();
        } else if (isNested && LEADS_STATEMENT.contains(token.word()) && !isDdl(statement)) {
          statement.clear();
        } else {
          statement.add(token);
        }
      }
      judge(statement, isNested);
    } catch (SqlException _) {
      // The rest goes as it is.
    }
  }

  private static boolean isDdl(List<Token> statement) {
    return !statement.isEmpty() && statement.getFirst().word().matches("alter|drop|create|grant");
  }

  private void judge(List<Token> statement, boolean isNested) {
    List<String> words = statement.stream().map(Token::word).toList();
    if (words.size() < 2 || words.contains("concurrently")) {
      if (words.size() > 3
          && words.subList(0, 3).equals(List.of("drop", "index", "concurrently"))
          && !isNested) {
        String index = Link.literal(nameAt(3, statement, words));
        add(
            0,
            Place.APART,
            false,
            """
            prrelid OPERATOR(pg_catalog.=) ANY (SELECT indrelid FROM pg_catalog.pg_index
              WHERE indisreplident AND indexrelid OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%s))
            """
                .formatted(index));
      }
      return;
    }
    if (words.getFirst().equals("do") && !isNested) {
      blocks.add(false);
      searchBody(statement, words);
      return;
    }
    if (isNested && words.getFirst().equals("execute")) {
      judgeComputed(statement);
    } else if (CALLS.contains(words.getFirst())) {
      judgeCalls(statement, words, isNested);
    } else {
      judgeWritten(statement, words, isNested);
    }
  }

  /** What it will run shows only in part, so the catalog is asked afterwards in any case. */
  private void judgeComputed(List<Token> statement) {
    Token text = statement.get(1);
    if (statement.size() == 2 && text.kind == Lexer.Kind.STRING) {
      Clearance within = of(Literals.string(text.source));
      within.insertions.stream()
          .filter(insertion -> insertion.place == Place.BEFORE)
          .forEach(
              insertion ->
                  insertions.add(
                      new Insertion(
                          statement.getFirst().start, Place.BEFORE, true, insertion.sql)));
    }
    add(statement.getLast().end, Place.AFTER, true, HARMED);
  }

  private void judgeCalls(List<Token> statement, List<String> words, boolean isNested) {
    for (int i = 0; i + 1 < words.size(); i++) {
      String parameter = CONVERSIONS.get(words.get(i).replace("\"", ""));
      if (parameter != null && words.get(i + 1).equals("(")) {
        int named = words.subList(i, words.size()).indexOf(parameter);
        String name = literalAt(named < 0 ? i + 2 : i + named + 2, statement, words);
        String tables =
            name == null
                ? EMPTY_TABLES
                : "OPERATOR(pg_catalog.=) pg_catalog.to_regclass(%s)".formatted(Link.literal(name));
        add(
            statement.getFirst().start,
            Place.BEFORE,
            isNested,
            locking(tables, "SHARE UPDATE EXCLUSIVE"),
            "prrelid " + tables);
      }
    }
  }

  /** The text of an argument that is a string and no more, but for a cast; else null. */
  private static @Nullable String literalAt(int at, List<Token> statement, List<String> words) {
    return at + 1 < words.size()
            && statement.get(at).kind == Lexer.Kind.STRING
            && words.get(at + 1).matches("[,)]|::")
        ? Literals.string(statement.get(at).source)
        : null;
  }

  private void judgeWritten(List<Token> statement, List<String> words, boolean isNested) {
    boolean altersTable = words.subList(0, 2).equals(List.of("alter", "table"));
    if (altersTable && (sets(words, "unlogged") || sets(words, "expression"))) {
      String tables =
          """
          OPERATOR(pg_catalog.=) ANY (SELECT pg_catalog.to_regclass(%1$s) UNION ALL
            SELECT relid FROM pg_catalog.pg_partition_tree(pg_catalog.to_regclass(%1$s)))
          """
              .formatted(Link.literal(nameAt(2, statement, words)));
      add(
          statement.getFirst().start,
          Place.BEFORE,
          isNested,
          locking(tables, "ACCESS EXCLUSIVE"),
          "prrelid " + tables);
    }
    if (altersTable
        ? words.stream().anyMatch(MAY_HARM::contains)
        : words.getFirst().equals("drop") && HOLDS_KEYS.contains(words.get(1))) {
      add(statement.getLast().end, Place.AFTER, isNested, HARMED);
    }
  }

  /**
   * Takes a lock that the statement will, so that home cannot publish the table in between. An
   * owner may have given up the right to {@code LOCK} it, and then gives it the owner that it has.
   */
  private static String locking(String tables, String mode) {
    return """
        FOR t IN SELECT oid FROM pg_catalog.pg_class WHERE oid %s
          AND relkind OPERATOR(pg_catalog.=) ANY ('{r,p}') AND pg_catalog.pg_has_role(relowner, 'USAGE')
          ORDER BY relispartition
        LOOP EXECUTE (SELECT pg_catalog.format(
            CASE WHEN pg_catalog.has_table_privilege(oid, 'UPDATE, DELETE, TRUNCATE')
              THEN 'LOCK TABLE ONLY %%s IN %s MODE' ELSE 'ALTER TABLE ONLY %%s OWNER TO %%s' END,
            t, relowner::pg_catalog.regrole)
          FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) t::pg_catalog.oid); END LOOP;
        """
        .formatted(tables, mode);
  }

  private static boolean sets(List<String> words, String what) {
    return Collections.indexOfSubList(words, List.of("set", what)) > 2;
  }

  private void searchBody(List<Token> statement, List<String> words) {
    if (words.contains("language") && !words.contains("plpgsql")) {
      return;
    }
    for (Token token : statement) {
      if (token.kind == Lexer.Kind.STRING && token.source.startsWith("$")) {
        int quote = token.source.indexOf('$', 1) + 1;
        search(
            token.source.substring(quote, token.source.length() - quote),
            token.start + quote,
            true);
      }
    }
  }

  /** One that is not plainly written names no table. */
  private static String nameAt(int start, List<Token> statement, List<String> words) {
    boolean isConditional =
        start + 2 < words.size() && words.subList(start, start + 2).equals(List.of("if", "exists"));
    int at = isConditional ? start + 2 : start;
    at += words.get(at).equals("only") && at + 1 < words.size() ? 1 : 0;
    Token first = statement.get(at);
    boolean isQualified = at + 2 < words.size() && words.get(at + 1).equals(".");
    Token last = isQualified ? statement.get(at + 2) : first;
    if (!first.isName() || !last.isName()) {
      return "pg_catalog.pg_class";
    }
    return isQualified ? first.source + "." + last.source : first.source;
  }

  private void add(int offset, Place place, boolean isNested, String condition) {
    add(offset, place, isNested, "", condition);
  }

  /** On one line, and with no dollar signs, so that it disturbs nothing around it. */
  private void add(int offset, Place place, boolean isNested, String prelude, String condition) {
    String body =
        """
      DECLARE t pg_catalog.regclass; own boolean; listing pg_catalog.name; BEGIN %5$s FOR t, listing, own IN
        SELECT prrelid, pubname, pg_catalog.pg_has_role(pubowner, 'USAGE')
        FROM pg_catalog.pg_publication_rel JOIN pg_catalog.pg_publication p ON p.oid OPERATOR(pg_catalog.=) prpubid
        JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) prrelid
        WHERE %1$s
          AND (pg_catalog.pg_has_role(pubowner, 'USAGE') OR %3$s)
        AND pg_catalog.pg_has_role(relowner, 'USAGE') AND %2$s LOOP BEGIN
        IF own THEN EXECUTE pg_catalog.format('ALTER PUBLICATION %%s DROP TABLE ONLY %%s', listing, t);
        ELSE EXECUTE pg_catalog.format('SELECT %%s%4$s(%%s::pg_catalog.regclass)', listing, t::pg_catalog.oid); END IF;
        EXCEPTION WHEN undefined_object OR undefined_function THEN END; END LOOP; END
        """
            .formatted(
                ClusterName.IS_PUBLICATION,
                condition,
                UnpublishFunction.EXISTS,
                UnpublishFunction.SUFFIX,
                prelude)
            .replace('\n', ' ');
    String sql = "DO " + Link.literal(body).replace("$", "\\044");
    insertions.add(new Insertion(offset, place, isNested, sql));
    if (!isNested && place != Place.APART) {
      blocks.add(true);
    }
  }
}
