package tidemark.frontend.routing.overwrite;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * What a query's words show of its use of one table. It errs wide.
 *
 * @param tellsRows whether the table's columns in one row of the result are all of the same row
 * @param isSorted whether the order of the result's rows means something
 * @param gathersRows whether one value may list many rows, as that of {@code json_agg} does
 * @param selected the values to which its {@code WHERE} confines the table's rows
 * @param named the columns that it may read
 */
record Reading(
    Layout table,
    boolean tellsRows,
    boolean isSorted,
    boolean gathersRows,
    Map<String, Set<Object>> selected,
    Set<String> named) {

  private static final Set<String> BEFORE_RELATION = Set.of("from", "join", "only", ",", "(");
  private static final Set<String> AFTER_WHERE =
      Set.of("group", "having", "window", "order", "limit", "offset", "fetch", "for");

  /** Null if only a policy reads the table. */
  static @Nullable Reading of(Lexemes query, Layout table, Operands operands, Targets targets) {
    Set<String> all = table.columns().keySet();
    boolean isSorted = query.has("order");
    if (hidesReads(query, targets)) {
      return new Reading(
          table, false, /* isSorted= */ true, /* gathersRows= */ true, Map.of(), all);
    }
    int[] mentions =
        IntStream.range(0, query.size()).filter(at -> isMention(query, at, table)).toArray();
    if (mentions.length == 0) {
      return null;
    }
    Set<String> aliases =
        IntStream.of(mentions).mapToObj(at -> Words.aliasOf(query, at)).collect(Collectors.toSet());
    boolean isSingle =
        query.at(0).is("select")
            && Stream.of("union", "intersect", "except")
                .noneMatch(word -> Words.hasOutsideParentheses(query, word));
    boolean renames = IntStream.of(mentions).anyMatch(at -> hasColumnAliases(query, at));
    Lexemes from = Words.clause(query, "from", Set.of("where"));
    boolean isFlat = isSingle && !from.has("select") && !renames;
    boolean tellsRows = isSingle && mentions.length == 1;
    Map<String, Set<Object>> selected =
        isFlat && tellsRows && isOutermost(query, mentions[0])
            ? Conditions.of(
                Words.clause(query, "where", AFTER_WHERE),
                table,
                aliases.iterator().next(),
                operands)
            : Map.of();
    Set<String> named = renames ? all : columnsIn(query, table, aliases);
    boolean gathersRows = query.routineNames().stream().anyMatch(name -> name.contains("agg"));
    return new Reading(table, tellsRows, isSorted, gathersRows, selected, named);
  }

  /** Whatever it may have missed, before anything is known. */
  Difference unseen() {
    return new Difference(Difference.Kind.UNSEEN, table, named, keyOnly(selected));
  }

  Difference moved(Set<String> columns) {
    return new Difference(Difference.Kind.MOVED, table, columns, keyOnly(selected));
  }

  /** What still holds of a row that may no longer meet the query's conditions. */
  Map<String, Set<Object>> keyOnly(Map<String, Set<Object>> values) {
    Map<String, Set<Object>> key = new HashMap<>(values);
    key.keySet().retainAll(table.key());
    return key;
  }

  /** A view or a function may read any column of any row. */
  private static boolean hidesReads(Lexemes query, Targets targets) {
    Set<String> routines = Layout.definitionsOf(targets).routines().keySet();
    for (int i = 0; i < query.size(); i++) {
      String name = query.at(i).text();
      if (query.at(i).isName()
          && ((query.at(i + 1).is("(") && routines.contains(name))
              || (mayBeRelation(query, i) && Layout.mayStandForAnother(name, targets)))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isMention(Lexemes query, int at, Layout table) {
    return query.at(at).isName()
        && query.at(at).text().equals(table.name())
        && mayBeRelation(query, at);
  }

  private static boolean mayBeRelation(Lexemes query, int at) {
    int start = at;
    while (query.at(start - 1).is(".")) {
      start -= 2;
    }
    Lexeme before = query.at(start - 1);
    return !query.at(at + 1).is(".")
        && (BEFORE_RELATION.contains(before.keyword()) || before.is("table"));
  }

  private static boolean hasColumnAliases(Lexemes query, int at) {
    int alias = query.at(at + 1).is("as") ? at + 2 : at + 1;
    return query.at(alias).isName()
        && query.at(alias).text().equals(Words.aliasOf(query, at))
        && query.at(alias + 1).is("(");
  }

  /** Whether a mention is in the query's own {@code FROM}, and not in a subquery's. */
  private static boolean isOutermost(Lexemes query, int at) {
    int from = Words.find(query, 0, Set.of("from"));
    return from < at && at < Words.find(query, from, Set.of("where"));
  }

  private static Set<String> columnsIn(Lexemes words, Layout table, Set<String> aliases) {
    Set<String> columns = new HashSet<>();
    for (int i = 0; i < words.size(); i++) {
      Lexeme word = words.at(i);
      Lexeme before = words.at(i - 1);
      if (before.is(".") && !aliases.contains(words.at(i - 2).text())) {
        continue;
      }
      boolean isStar = word.is("*") && before.keyword().matches("select|distinct|all|[.,)]");
      boolean isWholeRow =
          word.isName()
              && aliases.contains(word.text())
              && !words.at(i + 1).is(".")
              && (!before.isName() || before.keyword().matches("select|distinct|by"))
              && !before.is(".");
      Layout.Field column = word.isName() ? table.columns().get(word.text()) : null;
      // A generated column may be computed from any other.
      if (column != null && !column.isGenerated()) {
        columns.add(word.text());
      } else if (column != null || isStar || isWholeRow || word.is("table") || word.is("natural")) {
        return table.columns().keySet();
      }
    }
    return columns;
  }
}
