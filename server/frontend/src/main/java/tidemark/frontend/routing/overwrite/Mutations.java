package tidemark.frontend.routing.overwrite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;
import tidemark.sql.syntax.TextSummary;

/** Finds the {@link Overwrite}s and {@link Change}s in the words of one statement. It errs wide. */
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

  /** After these a verb is a name, or a part of a locking clause or of another mutation. */
  private static final Set<String> BEFORE_OTHER_USES = Set.of(".", "as", "for", "key", "do");

  private static final Set<String> AFTER_SET = Set.of("from", "where", "returning");
  private static final Set<String> AFTER_WHERE = Set.of("returning");
  private static final Set<String> AFTER_ROWS = Set.of("on", "returning");

  final List<Overwrite> overwrites = new ArrayList<>(1);
  final List<Change> changes = new ArrayList<>(1);

  private final Lexemes statement;
  private final Targets targets;
  private final Operands operands;
  private final Set<String> setColumns;

  private Mutations(Lexemes statement, Targets targets, Operands operands, Set<String> setColumns) {
    this.statement = statement;
    this.targets = targets;
    this.operands = operands;
    this.setColumns = setColumns;
  }

  /**
   * @param setColumns those that the transaction has set, and whose values therefore say nothing of
   *     which rows are meant. It adds the statement's own.
   */
  static Mutations in(
      Lexemes statement, Targets targets, Operands operands, Set<String> setColumns) {
    Mutations mutations = new Mutations(statement, targets, operands, setColumns);
    for (int i = 0; i < statement.size(); i++) {
      if (beginsMutation(statement, i)) {
        mutations.take(statement.until(i, Set.of()));
      } else if (statement.at(i).isName()
          && Layout.reactsToReads(statement.at(i).text(), targets)) {
        mutations.changes.add(Change.anywhereIn(statement.at(i).text(), Reaction.READ));
      }
    }
    if (statement.at(0).is("copy") && Words.hasOutsideParentheses(statement, "from")) {
      int name = statement.endOfName(statement.at(1).is("binary") ? 2 : 1);
      mutations.changes.add(Change.anywhereIn(statement.at(name).text(), Reaction.INSERT));
      for (Layout table : Layout.named(statement.at(name).text(), targets)) {
        mutations.insert(Words.from(statement, name + 1), table, "");
      }
    }
    return mutations;
  }

  static boolean isVerb(Lexeme word) {
    return TextSummary.beginsMutation(word.keyword());
  }

  private static boolean beginsMutation(Lexemes words, int at) {
    if (!isVerb(words.at(at))
        || !(words.at(at + 1).isName() || TextSummary.isEscapedName(words.at(at + 1)))
        || BEFORE_OTHER_USES.contains(words.at(at - 1).keyword())) {
      return false;
    } else if (!words.at(at - 1).is("then")) {
      return true;
    }
    // A statement in a branch of PL/pgSQL names its table, and a branch of a MERGE does not.
    return words.at(at).is("update")
        ? !words.at(at + 1).is("set") || words.at(at + 2).is("set")
        : words.at(at + 1).keyword().matches("into|from");
  }

  private void take(Lexemes mutation) {
    String verb = mutation.at(0).keyword();
    int start = verb.equals("update") ? 1 : 2;
    int name = mutation.endOfName(mutation.at(start).is("only") ? start + 1 : start);
    String alias = Words.aliasOf(mutation, name);
    boolean isPlainInsert = verb.equals("insert") && conflictClause(mutation).size() == 0;
    String relation = mutation.at(name).text();
    if (!mutation.at(name).isName()
        || !Layout.isKnown(relation, targets)
        || Layout.mayStandForAnother(relation, targets)) {
      if (!isPlainInsert || !mutation.at(name).isName()) {
        overwrites.add(
            Overwrite.anythingWith(operands.printsIn(mutation.until(0, Set.of("where")), null)));
        return;
      }
      overwrites.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, Overwrite.ANY_TABLE, Map.of()));
    } else if (Layout.mayHaveLeft(relation, targets)) {
      Overwrite.Kind kind = isPlainInsert ? Overwrite.Kind.INSERT : Overwrite.Kind.REPLACE;
      overwrites.add(Overwrite.wholeRows(kind, relation, Map.of()));
    }
    List<Layout> tables = Layout.named(relation, targets);
    if (tables.isEmpty() || Layout.mayHaveLeft(relation, targets) || verb.equals("merge")) {
      changes.add(Change.anywhereIn(relation, eventsOf(mutation)));
    } else if (verb.equals("insert") || mutation.has("default")) {
      changes.add(Change.anywhereIn(relation, Reaction.INSERT));
    }
    for (Layout table : tables) {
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

  private static int eventsOf(Lexemes mutation) {
    return (mutation.has("insert") || mutation.has("default") ? Reaction.INSERT : 0)
        | (mutation.has("update") ? Reaction.UPDATE : 0)
        | (mutation.has("delete") ? Reaction.DELETE : 0);
  }

  private Map<String, Set<Object>> selected(Lexemes mutation, Layout table, String alias) {
    Map<String, Set<Object>> rows =
        Conditions.of(Words.clause(mutation, "where", AFTER_WHERE), table, alias, operands);
    rows.keySet().removeAll(setColumns);
    return rows;
  }

  private void replace(Layout table, Map<String, Set<Object>> rows) {
    overwrites.add(Overwrite.wholeRows(Overwrite.Kind.REPLACE, table.name(), rows));
    changes.add(new Change(table.name(), Reaction.DELETE, Set.of(), rows));
  }

  private void set(
      Overwrite.Kind kind,
      Lexemes mutation,
      Layout table,
      String alias,
      Map<String, Set<Object>> rows,
      Map<String, List<Lexemes>> proposed) {
    Assignments set =
        new Assignments(
            Words.clause(mutation, "set", AFTER_SET).splitAt(","),
            table,
            alias,
            isReadAgain(table),
            operands,
            proposed);
    Lexemes sources = Words.clause(mutation, "from", Set.of("where"));
    set.values.put(Overwrite.ANY_COLUMN, operands.printsIn(sources, null));
    overwrites.add(new Overwrite(kind, table.name(), rows, set.overwritten, set.values));
    if (table.hasKey() && table.isIdentifiedByAny(set.all)) {
      overwrites.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), set.keys));
    }
    setColumns.addAll(set.all);
    int events = Reaction.UPDATE | (kind == Overwrite.Kind.UPSERT ? Reaction.INSERT : 0);
    changes.add(new Change(table.name(), events, set.all, rows));
  }

  private boolean isReadAgain(Layout table) {
    return IntStream.range(0, statement.size())
            .filter(at -> statement.at(at).isName() && !statement.at(at + 1).is("."))
            .filter(at -> statement.at(at).text().equals(table.name()))
            .count()
        > 1;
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
    Map<String, Set<Object>> added = new HashMap<>(inserted);
    table.key().stream()
        .filter(key -> !mayRepeat(table, key, columns, listed))
        .forEach(key -> added.put(key, Set.of()));
    overwrites.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), added));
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

  /** Whether an insert may give a column of the key a value that a row has had. */
  private boolean mayRepeat(
      Layout table, String key, List<String> columns, List<List<Lexemes>> rows) {
    boolean byDefault =
        key.isEmpty()
            || Layout.definitionsOf(targets)
                .reactionsOf(table.name(), Reaction.RepeatingDefault.class)
                .anyMatch(each -> each.column().equals(key));
    int position = key.isEmpty() ? -1 : columns.indexOf(key);
    if (position < 0) {
      return byDefault;
    }
    return rows.isEmpty()
        || rows.stream().anyMatch(row -> position >= row.size())
        || rows.stream()
            .map(row -> row.get(position))
            .anyMatch(value -> value.at(0).is("default") ? byDefault : !makesKey(value));
  }

  static boolean makesKey(Lexemes value) {
    Lexemes call = value.until(0, Set.of("::"));
    return Words.from(call, call.endOfName(0)).isCallOf(KEY_MAKERS)
        && value.size() - call.size() <= 2;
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
        overwrites.add(Overwrite.wholeRows(Overwrite.Kind.INSERT, table.name(), rows));
      }
    }
  }
}
