package tidemark.pgclient.effects;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.SqlException;
import tidemark.postgres.connect.Batch;
import tidemark.sql.syntax.Conversions;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.Mentions;
import tidemark.sql.syntax.Mentions.Form;

/**
 * Finds code that may make a date of computed text. That text may say {@code now}, and PostgreSQL
 * then reads its clock. It errs wide.
 */
final class TextDates {
  /** The dates and times with all types that contain one, and whether each is that of a row. */
  private static final String TYPES =
      """
      WITH RECURSIVE parts (whole, part) AS MATERIALIZED (
        SELECT oid, typelem FROM pg_type UNION SELECT oid, typbasetype FROM pg_type
        UNION SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range
        UNION SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
          WHERE attnum > 0 AND reltype <> 0),
      dated (oid) AS (
        SELECT unnest('{date, time, timetz, timestamp, timestamptz}'::regtype[])::oid
        UNION SELECT whole FROM parts JOIN dated ON part = oid)
      SELECT oid, typname, typtype = 'c' FROM pg_type JOIN dated USING (oid)
      """;

  /** The columns that have the name of a date's, and whether each is a date itself. */
  private static final String COLUMNS =
      """
      SELECT attname, relname, is_date FROM (
        SELECT attname, relname, typcategory = 'D' AS is_date,
          bool_or(typcategory = 'D') OVER (PARTITION BY attname) AS matters
        FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
        WHERE attnum > 0 AND reltype <> 0 AND relpersistence <> 't') AS columns
      WHERE matters
      """;

  /** In a tree: a cast by way of text, a list of columns, and what SQL/JSON returns. */
  private static final Pattern MADE_TYPES =
      Pattern.compile(
          "(?<=:resulttype )\\d+(?= :resultcollid \\d+ :coerceformat)"
              + "|(?<=:funccoltypes \\(o )[\\d ]+|(?<=:typid )\\d+");

  private static final Pattern TABLE_TYPES = Pattern.compile("(?<=:coltypes \\(o )[\\d ]+");

  /** These name their types where {@link Conversions} does not look. */
  private static final Pattern TYPED_FORMS =
      Pattern.compile("xmltable|json_(query|table|value)|jsonb?_to_record(set)?");

  private static final Set<String> BEFORE_STATEMENT = Set.of(";", "begin", "then", "else", "loop");

  /** The names of the user's routines, any of which may stand for a built-in one. */
  private final Set<String> usersRoutines = new HashSet<>();

  private final Set<String> typeIds = new HashSet<>();
  private final Set<String> rowTypes = new HashSet<>();
  private final Set<String> otherTypes = new HashSet<>();

  /** By a column's name and then its relation's. */
  private final Map<String, Map<String, Boolean>> isDate = new HashMap<>();

  /** It is of use to whatever follows in that batch. */
  TextDates(Batch batch) {
    batch.each(TYPES, this::addType);
    batch.each(COLUMNS, this::addColumn);
    batch.each(
        "SELECT DISTINCT proname FROM pg_proc WHERE oid >= 16384",
        row -> usersRoutines.add(row.getString(1)));
  }

  private void addType(ResultSet row) throws SQLException {
    typeIds.add(row.getString(1));
    (row.getBoolean(3) ? rowTypes : otherTypes).add(row.getString(2));
  }

  private void addColumn(ResultSet row) throws SQLException {
    isDate
        .computeIfAbsent(row.getString(1), _ -> new HashMap<>())
        .merge(row.getString(2), row.getBoolean(3), Boolean::logicalAnd);
  }

  /** For ids of types, with spaces between them. */
  boolean isAnyDated(String ids) {
    return Stream.of(ids.split(" ")).anyMatch(typeIds::contains);
  }

  boolean areInTree(String tree) {
    return hasDated(MADE_TYPES, tree)
        || (tree.contains("{TABLEFUNC ") && hasDated(TABLE_TYPES, tree));
  }

  private boolean hasDated(Pattern types, String tree) {
    return types.matcher(tree).results().anyMatch(found -> isAnyDated(found.group()));
  }

  /**
   * PL/pgSQL converts whatever it assigns or returns.
   *
   * @param signature the ids of the types of its arguments and its result
   */
  boolean areInProgram(String source, String signature) {
    Lexemes words = Lexemes.of(source, _ -> {});
    return areInText(source, Form.PROGRAM)
        || (isAnyDated(signature) && isAnywhere(words, at -> assigns(words, at)));
  }

  private static boolean assigns(Lexemes words, int at) {
    return switch (words.at(at).keyword()) {
      case "into", "for", "foreach", "get", "declare" -> true;
      case "return" -> !words.at(at + 1).is("query") && !words.at(at + 1).is(";");
      default ->
          BEFORE_STATEMENT.contains(words.at(at - 1).keyword())
              && words.at(at + 1).keyword().matches("[:=\\[.].*");
    };
  }

  boolean areInText(String sql, Form form) {
    Lexemes words = Lexemes.of(sql, _ -> {});
    if (isAnywhere(words, at -> convertsUnseen(words, at))) {
      return true;
    }
    boolean namesType = isAnywhere(words, at -> namesType(words, at));
    if (namesType && isAnywhere(words, at -> hidesOperand(words.at(at)))) {
      return true;
    }
    try {
      return (namesType || form == Form.PROGRAM) && hasCastOfText(new Mentions(sql, form), form);
    } catch (SqlException _) {
      return namesType || isAnywhere(words, at -> assigns(words, at));
    }
  }

  /** As hstore's operator on rows does, and a type's name when it is called like a function. */
  private boolean convertsUnseen(Lexemes words, int at) {
    String word = words.at(at).text();
    return words.at(at).is("#=")
        || (words.at(at + 1).is("(")
            && otherTypes.contains(word)
            && !words.at(at).keyword().matches("date|time|timestamp(tz)?|(date|ts|tstz)range"));
  }

  private static boolean hidesOperand(Lexeme word) {
    return TYPED_FORMS.matcher(word.text()).matches()
        || word.keyword().regionMatches(true, 0, "u&'", 0, 3);
  }

  private boolean namesType(Lexemes words, int at) {
    return (words.at(at).isName() && otherTypes.contains(words.at(at).text()))
        || ((words.at(at - 1).is("::") || words.at(at - 1).is("as"))
            && rowTypes.contains(words.at(words.endOfName(at)).text()));
  }

  private boolean hasCastOfText(Mentions text, Form form) {
    return text.conversions.casts.stream()
        .filter(
            cast ->
                otherTypes.contains(cast.type())
                    || (cast.isCertain() && rowTypes.contains(cast.type())))
        .map(Conversions.Cast::operand)
        .anyMatch(
            operand ->
                switch (operand.source()) {
                  case HARMLESS -> false;
                  case CALL -> usersRoutines.contains(operand.name());
                  case COLUMN ->
                      form != Form.STATEMENT || text.renames || !isDateIn(text, operand.name());
                  case UNKNOWN -> true;
                });
  }

  private boolean isDateIn(Mentions text, String column) {
    Map<String, Boolean> byRelation = isDate.getOrDefault(column, Map.of());
    return text.relations.stream().anyMatch(name -> byRelation.containsKey(name.name()))
        && text.names.stream().allMatch(name -> byRelation.getOrDefault(name.name(), true));
  }

  private static boolean isAnywhere(Lexemes words, IntPredicate test) {
    return IntStream.range(0, words.size()).anyMatch(test);
  }
}
