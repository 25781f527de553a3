package tidemark.sql.syntax;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tidemark.core.Comparisons;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.syntax.Lexer.Kind;
import tidemark.sql.syntax.TextSummary.Deed;

/**
 * What a text of any of PostgreSQL's SQL may refer to, going by its words alone. It errs wide. It
 * throws if the words show that the text writes, locks or reads the clock.
 */
public final class Mentions {
  /**
   * As a date, PostgreSQL reads each of these from its clock. Arrays and ranges may quote any
   * letter.
   */
  public static final Pattern CLOCK_WORD =
      Pattern.compile(
          "(?i)(?<![a-z])(n_o_w|t_o_d_a_y|t_o_m_o_r_r_o_w|y_e_s_t_e_r_d_a_y)(?![a-z])"
              .replace("_", "[\\\\\"]*+"));

  private static final Pattern ESCAPED_V = Pattern.compile("(?s)[eE]'.*\\\\v");

  private static final Set<String> CLOCKS =
      words("current_date current_time current_timestamp localtime localtimestamp");
  private static final Set<String> UNFOLLOWED =
      words(
          "ctid xmin xmax cmin cmax tableoid tablesample system_user regcollation"
              + " regoper regoperator regproc regprocedure regrole");

  /** A text that names one of these counts as reading the catalog. */
  public static final Set<String> OBJECT_TYPES = words("regclass regnamespace regtype");

  /** In PL/pgSQL these run what no word names, or reach beyond the call. */
  private static final Set<String> NOT_IN_PROGRAMS =
      words("execute show explain fetch move open refcursor debug log info notice warning");

  private static final Set<String> AFTER_FROM =
      words(
          "select values where group having window order limit offset fetch for union intersect except into");
  private static final Set<String> HAVE_OWN_FROM = words("extract substring trim overlay");

  /** Before a parenthesis, these call nothing. */
  private static final Set<String> KEYWORDS =
      words(
          """
          all and any array as asymmetric between bit by case cast char character coalesce cube dec
          decimal distinct else elsif escape except exists filter first float from greatest group
          grouping having if ilike in intersect interval is join lateral least like limit
          materialized next not nullif numeric offset on only or over overlaps perform placing query
          range return rollup row rows second select sets some symmetric then time timestamp to trim
          union using values varchar variadic varying when where while zone for""");

  /** What a text is. */
  public enum Form {
    /** One query. */
    STATEMENT,
    /** The body of a function in SQL. */
    QUERIES,
    /** The body of a function in PL/pgSQL, in which PostgreSQL itself forbids writes. */
    PROGRAM
  }

  /** A name, and the one before its dot or else nothing. */
  public record Name(String qualifier, String name) {}

  /** Where the text stands within one pair of brackets. */
  private static final class Level {
    boolean hasOwnFrom;
    boolean isInFrom;
    boolean isInWith;
    boolean isInJoinCondition;
    boolean expectsRelation;
    boolean isRecursive;

    /** The queries of its {@code WITH}, each with the token from which it hides a relation. */
    final Map<String, Integer> withQueries = new HashMap<>();
  }

  /** Every name that is no call, of which any may be a relation's. */
  public final Set<Name> names = new HashSet<>();

  /** Those that stand where only a relation can, other than the text's own. */
  public final Set<Name> relations = new HashSet<>();

  public final Set<String> calls = new HashSet<>();

  /** Operators, and other words before a parenthesis, for which users may have routines. */
  public final Set<String> possibleCalls = new HashSet<>();

  /** Names after a dot. PostgreSQL lets {@code x.f} call f. */
  public final Set<Name> fields = new HashSet<>();

  public final Set<String> settings = new HashSet<>();

  public final Conversions conversions;

  /** Whether a name may stand for another column than a table's or a view's of that name. */
  public boolean renames;

  /** Whether it has a type whose values are looked up in the catalog. */
  public boolean namesObjects;

  /** Whether it names a collation that not every database has. */
  public boolean namesCollation;

  /** The text without the comments around it, and the token that any comment hands in. */
  public final String core;

  public final long token;

  private final Form form;
  private final List<Lexeme> tokens = new ArrayList<>();
  private final ArrayDeque<Level> levels = new ArrayDeque<>(List.of(new Level()));
  private final Map<Integer, Integer> partners = new HashMap<>();
  private final Set<String> namesInFrom = new HashSet<>();
  private final Set<String> namesOfValues = new HashSet<>();
  private final Set<String> allNames = new HashSet<>();
  private final Set<Name> possibleRelations = new HashSet<>();

  /** The names that may stand for a single value before a dot, as a function's alias does. */
  private final Set<String> singleValues = new HashSet<>();

  /** Whether {@code FROM} has such a value under a name that the text need not show. */
  private boolean hasUnnamedValue;

  private boolean hasStar;

  public Mentions(String sql, Form form) {
    this.form = form;
    Lexer lexer = new Lexer(sql);
    int start = 0;
    int end = 0;
    for (Kind kind = lexer.next(); kind != Kind.END; kind = lexer.next()) {
      start = tokens.isEmpty() ? lexer.start() : start;
      end = lexer.isSymbol(';') ? end : lexer.end();
      if (kind == Kind.STRING && ESCAPED_V.matcher(lexer.source()).lookingAt()) {
        throw because("it has \\v, which PostgreSQL reads otherwise before version 17");
      }
      tokens.add(inContext(Lexeme.of(kind, lexer.source())));
    }
    core = sql.substring(start, Math.max(start, end));
    token = lexer.takeToken();
    requireQuery(0);
    pairBrackets();
    conversions = new Conversions(this, form);
    for (int i = 0; i < tokens.size(); i++) {
      take(i);
    }
    for (int i = 0; i < tokens.size(); i++) {
      conversions.take(i);
    }
    hasStar |= !Collections.disjoint(namesInFrom, namesOfValues);
  }

  /** After a dot or {@code AS}, no word is a keyword. */
  private Lexeme inContext(Lexeme next) {
    Lexeme previous = at(tokens.size() - 1);
    boolean isLabel =
        next.isName()
            && (previous.is(".")
                || (previous.is("as") && !next.text().matches("not|materialized")));
    return isLabel || next.is("!=")
        ? new Lexeme(next.kind(), next.text(), isLabel ? "" : "<>")
        : next;
  }

  /** Whether a field may be a column that the text itself makes. */
  public boolean mayDefine(Name field) {
    return !field.qualifier.isEmpty() && names.contains(new Name("", field.name));
  }

  /** Whether what stands before a field's dot may be a single value, rather than a row. */
  public boolean mayBeOfValue(Name field) {
    return field.qualifier.isEmpty()
        || hasUnnamedValue
        || singleValues.contains(field.qualifier)
        || (form == Form.QUERIES && !isInFrom(field.qualifier));
  }

  /** Goes by the word in front alone, so it holds even where the clauses have been misread. */
  public boolean mayBeRelation(Name name) {
    return possibleRelations.contains(name);
  }

  /** Whether a name may be that of something in {@code FROM}, or its alias. */
  public boolean isInFrom(String name) {
    return namesInFrom.contains(name);
  }

  /** Notes that one of its fields may be a call, which takes a whole row. */
  public void takeWholeRows() {
    hasStar = true;
  }

  /** Whether it names a column, or may take whole rows. */
  public boolean mayName(String column) {
    return hasStar || allNames.contains(column);
  }

  /** The same, or whether it may give the column another name. */
  public boolean mayRead(String column) {
    return renames || mayName(column);
  }

  /** Whether it may make a value of a type that it names without a schema. */
  public boolean looksUpType(String type) {
    return (names.contains(new Name("", type)) || possibleCalls.contains(type))
        && conversions.casts.stream().anyMatch(cast -> cast.type().equals(type));
  }

  private void pairBrackets() {
    ArrayDeque<Integer> open = new ArrayDeque<>();
    for (int i = 0; i < tokens.size(); i++) {
      if (at(i).is("(") || at(i).is("[")) {
        open.add(i);
      } else if (at(i).is(")") || at(i).is("]")) {
        if (open.isEmpty()) {
          throw because("its brackets do not match");
        }
        partners.put(i, open.getLast());
        partners.put(open.removeLast(), i);
      }
    }
  }

  /** The other bracket of a pair. Any other token is its own. */
  int partnerOf(int index) {
    return partners.getOrDefault(index, index);
  }

  Lexeme at(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : Lexeme.END;
  }

  private void requireQuery(int start) {
    int first = start;
    while (at(first).is("(")) {
      first++;
    }
    boolean mayFollow = start == 0 || form == Form.QUERIES;
    if (form != Form.PROGRAM && !(mayFollow && TextSummary.beginsQuery(at(first).keyword()))) {
      throw because("it is not a single query");
    }
  }

  private void take(int i) {
    Lexeme token = at(i);
    if (token.kind() == Kind.STRING && CLOCK_WORD.matcher(token.text()).find()) {
      throw because("it has a word such as 'now', which may stand for the time");
    } else if (token.kind() == Kind.SYMBOL) {
      takeSymbol(i);
    } else if (token.isName()) {
      requireFollowed(i);
      takeName(i);
    }
  }

  private void takeSymbol(int i) {
    Level level = levels.getLast();
    String symbol = at(i).keyword();
    switch (symbol) {
      case "(", "[" -> {
        takeSingleValue(i, level);
        if (level.isInFrom && !level.isInJoinCondition) {
          renames = true;
          if (at(i - 1).is("as") || at(i - 2).is(")") || at(i - 2).is("as")) {
            conversions.takeColumnDefinitions(i + 1);
          }
        }
        Level inner = new Level();
        inner.hasOwnFrom = HAVE_OWN_FROM.contains(at(i - 1).keyword());
        inner.isInFrom = level.expectsRelation;
        inner.expectsRelation = level.expectsRelation;
        level.expectsRelation = false;
        levels.add(inner);
      }
      case ")", "]" -> levels.removeLast();
      case "," -> {
        level.expectsRelation = level.isInFrom;
        level.isInJoinCondition = false;
      }
      case ";" -> {
        level.isInFrom = false;
        level.withQueries.clear();
        if (i + 1 < tokens.size()) {
          requireQuery(i + 1);
        }
      }
      default -> {
        if (Character.isLetter(symbol.charAt(0))) {
          throw because("it has Unicode escapes");
        }
        possibleCalls.add(symbol);
        Lexeme next = at(i + 1);
        hasStar |=
            symbol.equals("*")
                && !at(i - 1).is("(")
                && (at(i - 1).is(".") || next.keyword().matches(",|from|into"));
      }
    }
  }

  /** A call in {@code FROM} goes by its function's name or by the alias after its brackets. */
  private void takeSingleValue(int bracket, Level level) {
    Lexeme function = at(bracket - 1);
    Lexeme before = at(bracket - 2);
    boolean isAlias = before.is("as") || before.is(")");
    boolean isSubquery = function.keyword().matches("from|join|lateral") && !before.is("rows");
    if (function.isName() && !isSubquery && !isAlias) {
      int next = partnerOf(bracket) + 1;
      singleValues.add(function.text());
      singleValues.add(at(at(next).is("as") ? next + 1 : next).text());
      hasUnnamedValue |=
          level.isInFrom && !level.isInJoinCondition && function.keyword().matches("cast|trim");
    }
  }

  /** Notes what the words around a name, or around the dotted names that it is in, let it be. */
  private void takePlace(int i, Name name) {
    int start = i;
    while (at(start - 1).is(".") && at(start - 2).isName()) {
      start -= 2;
    }
    if (at(start - 1).is(".")) {
      singleValues.add(name.name);
    }
    if (!at(i + 1).is(".")
        && name.qualifier.matches("|pg_catalog|pg_t(oast|emp).*|information_schema")
        && at(start - 1).keyword().matches("from|join|only|table|[,(]|::")) {
      possibleRelations.add(name);
    }
  }

  private void requireFollowed(int i) {
    String word = at(i).keyword();
    Deed deed = TextSummary.deedOf(at(i - 1).keyword(), word);
    if (deed != Deed.NONE && !(deed == Deed.SELECTS_INTO && form == Form.PROGRAM)) {
      throw because("it writes or locks rows");
    }
    if (CLOCKS.contains(word)) {
      throw because("it reads the clock");
    }
    if (UNFOLLOWED.contains(at(i).text())
        || (form == Form.PROGRAM && NOT_IN_PROGRAMS.contains(word))) {
      throw because("it uses " + at(i).text() + ", which sites do not follow");
    }
  }

  private void takeName(int i) {
    Lexeme token = at(i);
    Level level = levels.getLast();
    boolean isDotted = at(i - 1).is(".");
    Name name = new Name(isDotted && at(i - 2).isName() ? at(i - 2).text() : "", token.text());
    int body = bodyOfWithQuery(i);
    if (body >= 0) {
      level.isInWith = true;
      level.isRecursive = at(i - 1).is("recursive") || (level.isRecursive && at(i - 1).is(","));
      level.withQueries.put(token.text(), level.isRecursive ? i : partnerOf(body));
      renames = true;
      return;
    }
    boolean isClause = movesOn(i, level);
    allNames.add(token.text());
    namesObjects |= OBJECT_TYPES.contains(token.text());
    namesCollation |=
        token.is("collate")
            && !at(i + (at(i + 1).text().equals("pg_catalog") ? 3 : 1))
                .text()
                .matches("C|POSIX|default");
    if (token.is("similar")) {
      possibleCalls.addAll(Lexemes.OPERATORS_OF_SIMILAR);
    }
    hasStar |= token.is("table") || token.is("natural");
    if (!isClause && !at(i + 1).is(".") && !token.is("as")) {
      (level.isInFrom && !level.isInJoinCondition ? namesInFrom : namesOfValues).add(token.text());
    }
    if (at(i + 1).is("(")) {
      takeCall(i, level);
      level.expectsRelation &= isClause;
      return;
    }
    names.add(name);
    takePlace(i, name);
    if (level.expectsRelation && !isClause && !at(i + 1).is(".")) {
      if (isDotted || !isWithQuery(token.text(), i)) {
        relations.add(name);
      }
      level.expectsRelation = false;
    } else if (isDotted) {
      fields.add(name);
    }
  }

  /** Follows the clauses. Gives whether the word belongs to them. */
  private boolean movesOn(int i, Level level) {
    String word = at(i).keyword();
    boolean startsLoop = form == Form.PROGRAM && word.equals("loop");
    if (startsLoop) {
      level.withQueries.clear();
    }
    if (word.equals("values") && level.isInFrom && !(level.expectsRelation && at(i + 1).is("("))) {
      // It is no reserved word, so here it is a name.
      return false;
    }
    if (startsLoop || AFTER_FROM.contains(word) || (word.equals("with") && level.expectsRelation)) {
      level.isInFrom = false;
      level.isInWith = false;
      level.expectsRelation = false;
    } else if (word.equals("table")
        || word.equals("join")
        || (word.equals("from") && !level.hasOwnFrom && !at(i - 1).is("distinct"))) {
      level.isInFrom = true;
      level.isInWith = false;
      level.isInJoinCondition = false;
      level.expectsRelation = true;
    } else if (word.equals("on") || word.equals("using")) {
      level.isInJoinCondition = true;
      return false;
    } else {
      return word.equals("only")
          || word.equals("lateral")
          || (word.equals("rows") && at(i + 1).is("from"));
    }
    return true;
  }

  private boolean isWithQuery(String name, int i) {
    return levels.stream().anyMatch(level -> level.withQueries.getOrDefault(name, i) < i);
  }

  /** Where the bracket of the query is that {@code WITH} names here, or -1 if it names none. */
  private int bodyOfWithQuery(int i) {
    Lexeme previous = at(i - 1);
    if (!(previous.is("with")
        || previous.is("recursive")
        || (previous.is(",") && levels.getLast().isInWith))) {
      return -1;
    }
    int next = i + 1;
    if (at(next).is("(")) {
      do {
        next += 2;
      } while (at(next).is(","));
      next++;
    }
    int body = next + 1;
    body += at(body).is("not") ? 1 : 0;
    body += at(body).is("materialized") ? 1 : 0;
    return at(next).is("as") && at(body).is("(") ? body : -1;
  }

  private void takeCall(int i, Level level) {
    Lexeme token = at(i);
    Lexeme previous = at(i - 1);
    boolean isTypeOrAlias =
        previous.is("as")
            || previous.is("::")
            || (level.isInFrom && (previous.is(")") || previous.is("ordinality")));
    if (isTypeOrAlias || KEYWORDS.contains(token.keyword())) {
      possibleCalls.add(token.text());
    } else if (token.text().equals("current_setting") && namesSetting(i + 2)) {
      possibleCalls.add(token.text());
      settings.add(Comparisons.lower(at(i + 2).text()));
    } else {
      calls.add(token.text());
    }
  }

  private boolean namesSetting(int i) {
    Lexeme after = at(at(i + 1).is("::") ? i + 3 : i + 1);
    return at(i).kind() == Kind.STRING && (after.is(")") || after.is(","));
  }

  static Set<String> words(String list) {
    return Set.of(list.split("\\s+"));
  }

  static SqlException because(String reason) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }
}
