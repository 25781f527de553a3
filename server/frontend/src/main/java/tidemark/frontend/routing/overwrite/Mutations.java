package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/** Finds the {@link Overwrite}s in the words of one statement. It errs wide. */
final class Mutations {
  /** Each call of one gives a value that no row has had, and writes to no table. */
  static final Set<String> KEY_MAKERS =
      Set.of(
          "nextval",
          "gen_random_uuid",
          "uuidv4",
          "uuidv7",
          "uuid_generate_v1",
          "uuid_generate_v1mc",
          "uuid_generate_v4");

  private static final Set<String> VERBS = Set.of("insert", "update", "delete", "merge");

  /** After these a verb is a name, or a part of a locking clause or of another mutation. */
  private static final Set<String> BEFORE_OTHER_USES =
      Set.of(".", "as", "for", "key", "do", "then");

  private static final Set<String> AFTER_SET = Set.of("from", "where", "returning");
  private static final Set<String> AFTER_WHERE = Set.of("returning");
  private static final Set<String> AFTER_ROWS = Set.of("on", "returning");

  private final List<Overwrite> found = new ArrayList<>(1);
  private final Targets targets;
  private final Operands operands;
  private final Set<String> setColumns;

  private Mutations(Targets targets, Operands operands, Set<String> setColumns) {
    this.targets = targets;
    this.operands = operands;
    this.setColumns = setColumns;
  }

  /**
   * @param setColumns those that the transaction has set, and whose values therefore say nothing of
   *     which rows are meant. It adds the statement's own.
   */
  static List<Overwrite> in(
      Lexemes statement, Targets targets, Operands operands, Set<String> setColumns) {
    Mutations mutations = new Mutations(targets, operands, setColumns);
    for (int i = 0; i < statement.size(); i++) {
      if (isVerb(statement.at(i)) && !BEFORE_OTHER_USES.contains(statement.at(i - 1).keyword())) {
        mutations.take(statement.until(i, Set.of()));
      }
    }
    if (statement.at(0).is("copy") && Words.hasOutsideParentheses(statement, "from")) {
      int name = statement.endOfName(1);
      for (Layout table : Layout.named(statement.at(name).text(), targets)) {
        mutations.insert(Words.from(statement, name + 1), table, "");
      }
    }
    return mutations.found;
  }

  static boolean isVerb(Lexeme word) {
    return VERBS.contains(word.keyword());
  }

  private void take(Lexemes mutation) {
    String verb = mutation.at(0).keyword();
    int start = verb.equals("update") ? 1 : 2;
    int name = mutation.endOfName(mutation.at(start).is("only") ? start + 1 : start);
    String alias = Words.aliasOf(mutation, name);
    boolean isPlainInsert = verb.equals("insert") && conflictClause(mutation).size() == 0;
    if (!mutation.at(name).isName()
        || (!isPlainInsert && Layout.mayStandForAnother(mutation.at(name).text(), targets))) {
      found.add(Overwrite.ANYTHING);
      return;
    }
    if (Layout.mayStandForAnother(mutation.at(name).text(), targets)) {
      found.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, Overwrite.ANY_TABLE, Map.of()));
    }
    if (!isPlainInsert && Layout.mayHaveLeft(mutation.at(name).text(), targets)) {
      found.add(Overwrite.wholeRows(Overwrite.Kind.REPLACE, mutation.at(name).text(), Map.of()));
    }
    for (Layout table : Layout.named(mutation.at(name).text(), targets)) {
      switch (verb) {
        case "update" ->
            set(
                Overwrite.Kind.UPDATE,
                mutation,
                table,
                alias,
                selected(mutation, table, alias),
                Map.of());
        case "delete" -> replace(table, selected(mutation, table, alias));
        case "insert" -> insert(Words.from(mutation, name + 1), table, alias);
        default -> merge(mutation, table, alias);
      }
    }
  }

  private Map<String, Set<Object>> selected(Lexemes mutation, Layout table, String alias) {
    Map<String, Set<Object>> rows =
        Conditions.of(Words.clause(mutation, "where", AFTER_WHERE), table, alias, operands);
    rows.keySet().removeAll(setColumns);
    return rows;
  }

  private void replace(Layout table, Map<String, Set<Object>> rows) {
    found.add(Overwrite.wholeRows(Overwrite.Kind.REPLACE, table.name(), rows));
  }

  private void set(
      Overwrite.Kind kind,
      Lexemes mutation,
      Layout table,
      String alias,
      Map<String, Set<Object>> rows,
      Map<String, List<Lexemes>> proposed) {
    Assignments set =
        new Assignments(Words.clause(mutation, "set", AFTER_SET), table, alias, operands, proposed);
    if (!set.overwritten.isEmpty() || !set.stamps.isEmpty()) {
      // An upsert that only adds to a row, and stamps it, loses nothing if the row is new.
      Overwrite.Kind effect = set.overwritten.isEmpty() ? Overwrite.Kind.UPDATE : kind;
      found.add(new Overwrite(effect, table.name(), set.overwritten, rows, set.stamps));
    }
    setColumns.addAll(set.all);
  }

  /** What follows {@code ON CONFLICT}, if that updates. */
  private static Lexemes conflictClause(Lexemes insert) {
    for (int i = 0; i < insert.size(); i++) {
      if (insert.at(i).is("on") && insert.at(i + 1).is("conflict")) {
        Lexemes clause = Words.from(insert, i + 2);
        return Words.hasOutsideParentheses(clause, "update") ? clause : new Lexemes(List.of());
      }
    }
    return new Lexemes(List.of());
  }

  /** It takes the words after the table's name. */
  private void insert(Lexemes insert, Layout table, String alias) {
    List<String> columns = columnsOf(insert, table);
    List<List<Lexemes>> listed = rowsOf(insert);
    Map<String, List<Lexemes>> proposed = byColumn(columns, listed);
    Map<String, Set<Object>> inserted = valuesIn(proposed, table);
    if (table.key().stream().allMatch(key -> mayRepeat(columns.indexOf(key), listed))) {
      // A row is brought back even if its other values are new.
      Map<String, Set<Object>> keys = new HashMap<>(inserted);
      keys.keySet().retainAll(table.key());
      found.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), keys));
    }
    Lexemes conflict = conflictClause(insert);
    if (conflict.size() > 0) {
      Lexemes update = Words.from(conflict, Words.find(conflict, 0, Set.of("update")));
      Map<String, Set<Object>> rows = selected(update, table, alias);
      for (Lexemes item : listAt(conflict, 0)) {
        String column = Words.columnOf(item, alias);
        Set<Object> values = inserted.get(column);
        if (values != null && !setColumns.contains(column)) {
          rows.put(column, values);
        }
      }
      set(Overwrite.Kind.UPSERT, update, table, alias, rows, proposed);
    }
  }

  /**
   * Whether an insert may give a column a value that it has had, and not leave it to PostgreSQL.
   */
  private static boolean mayRepeat(int position, List<List<Lexemes>> rows) {
    return position >= 0
        && (rows.isEmpty()
            || !rows.stream()
                .allMatch(row -> position < row.size() && isMadeAnew(row.get(position))));
  }

  private static boolean isMadeAnew(Lexemes value) {
    return value.at(0).is("default") || value.isCallOf(KEY_MAKERS);
  }

  private static List<String> columnsOf(Lexemes insert, Layout table) {
    List<Lexemes> named = listAt(insert, insert.at(0).is("as") ? 2 : 0);
    if (insert.at(0).is("default")) {
      return List.of();
    } else if (named.isEmpty() || named.getFirst().at(0).is("select")) {
      return table.columns().values().stream()
          .sorted(Comparator.comparingInt(column -> column.source().number()))
          .map(Layout.Field::name)
          .toList();
    }
    return named.stream().map(item -> item.size() == 1 ? item.at(0).text() : "").toList();
  }

  /** None unless it lists them all. */
  private static List<List<Lexemes>> rowsOf(Lexemes insert) {
    List<List<Lexemes>> rows = new ArrayList<>();
    for (Lexemes row : Words.clause(insert, "values", AFTER_ROWS).splitAt(",")) {
      rows.add(row.until(1, Set.of()).size() == row.size() - 2 ? listAt(row, 0) : List.of());
    }
    return Words.hasOutsideParentheses(insert, "select") ? List.of() : rows;
  }

  private static Map<String, List<Lexemes>> byColumn(
      List<String> columns, List<List<Lexemes>> rows) {
    Map<String, List<Lexemes>> byColumn = new HashMap<>();
    int known =
        rows.isEmpty() ? 0 : rows.stream().mapToInt(List::size).reduce(columns.size(), Math::min);
    for (int i = 0; i < known; i++) {
      int position = i;
      byColumn.put(columns.get(i), rows.stream().map(row -> row.get(position)).toList());
    }
    return byColumn;
  }

  private Map<String, Set<Object>> valuesIn(Map<String, List<Lexemes>> proposed, Layout table) {
    Map<String, Set<Object>> inserted = new HashMap<>();
    proposed.forEach(
        (name, expressions) -> {
          Layout.Field column = table.columns().get(name);
          Set<Object> values = column == null ? null : operands.valuesOf(expressions, column);
          if (values != null) {
            inserted.put(name, values);
          }
        });
    return inserted;
  }

  /** The items in the parentheses that open at an index; none if none do. */
  private static List<Lexemes> listAt(Lexemes words, int index) {
    return words.at(index).is("(") ? words.until(index + 1, Set.of()).splitAt(",") : List.of();
  }

  private void merge(Lexemes merge, Layout table, String alias) {
    if (Words.hasOutsideParentheses(merge, "case")) {
      replace(table, Map.of());
      return;
    }
    Map<String, Set<Object>> rows =
        merge.has("source")
            ? new HashMap<>()
            : Conditions.of(Words.clause(merge, "on", Set.of("when")), table, alias, operands);
    rows.keySet().removeAll(setColumns);
    for (Lexemes branch : merge.splitAt("when")) {
      Lexemes action = Words.clause(branch, "then", Set.of());
      if (action.at(0).is("delete")) {
        replace(table, rows);
      } else if (action.at(0).is("update")) {
        set(Overwrite.Kind.UPSERT, action, table, alias, rows, Map.of());
      } else if (action.at(0).is("insert")) {
        found.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), rows));
      }
    }
  }
}
