package tidemark.frontend.routing.overwrite;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * What a query's words show of its use of one table. It errs wide.
 *
 * @param tellsRows whether the table's columns in one row of the result are all of the same row
 * @param isSorted whether the order of the result's rows means something
 * @param isAbridged whether it may give only the first of its rows, or totals of them
 * @param onlyCounts whether it gives a number of rows, and so nothing that could be written back
 * @param selected the values to which its {@code WHERE} confines the table's rows
 * @param named the columns that it may read
 * @param tested those by which it may choose or sort its rows
 * @param filtered those by which it may choose them
 */
record Reading(
    Layout table,
    boolean tellsRows,
    boolean isSorted,
    boolean isAbridged,
    boolean onlyCounts,
    Map<String, Set<Object>> selected,
    Set<String> named,
    Set<String> tested,
    Set<String> filtered) {

  private static final Set<String> TOTALS = Set.of("count", "sum", "avg", "min", "max");
  private static final Set<String> AFTER_WHERE =
      Set.of("group", "having", "window", "order", "limit", "offset", "fetch", "for");

  static List<Reading> of(Lexemes query, List<Layout> tables, Operands operands, Targets targets) {
    boolean isHidden = hidesReads(query, tables, targets);
    return tables.stream()
        .map(
            table ->
                Objects.requireNonNullElseGet(
                    isHidden ? null : of(query, table, operands), () -> anyOf(table)))
        .toList();
  }

  static Reading anyOf(Layout table) {
    return new Reading(
        table,
        false,
        /* isSorted= */ true,
        /* isAbridged= */ false,
        /* onlyCounts= */ false,
        Map.of(),
        table.columns().keySet(),
        table.columns().keySet(),
        table.columns().keySet());
  }

  /** Null if the query does not name the table. */
  static @Nullable Reading of(Lexemes query, Layout table, Operands operands) {
    Set<String> all = table.columns().keySet();
    boolean isSorted = query.has("order");
    int[] mentions = mentionsOf(query, table).toArray();
    if (mentions.length == 0) {
      return null;
    }
    Set<String> aliases = aliasesOf(query, table);
    boolean isSingle =
        query.at(0).is("select")
            && Stream.of("union", "intersect", "except")
                .noneMatch(word -> Words.hasOutsideParentheses(query, word));
    boolean renames =
        IntStream.of(mentions)
            .anyMatch(at -> hasColumnAliases(query, at) || isInNamedJoin(query, at));
    Lexemes from = Words.clause(query, "from", Set.of("where"));
    boolean isFlat = isSingle && !from.has("select") && !renames;
    boolean tellsRows = isSingle && mentions.length == 1 && !mixesRows(query);
    Map<String, Set<Object>> selected =
        isFlat && tellsRows && isOutermost(query, mentions[0])
            ? Conditions.of(
                Words.clause(query, "where", AFTER_WHERE),
                table,
                aliases.iterator().next(),
                operands)
            : Map.of();
    Set<String> named = renames ? all : columnsIn(query, table, aliases);
    boolean isAbridged =
        query.has("limit")
            || query.has("fetch")
            || !Collections.disjoint(query.routineNames(), TOTALS);
    boolean onlyCounts =
        isSingle
            && query.until(1, Set.of("from", "as")).isCallOf(Set.of("count"))
            && query.until(1, Set.of("from")).splitAt(",").size() == 1;
    Lexemes afterItems = Words.from(query, Words.find(query, 0, Set.of("from")));
    Set<String> tested = isFlat ? columnsIn(afterItems, table, aliases) : named;
    Set<String> filtered =
        isFlat ? columnsIn(afterItems.until(0, Set.of("order")), table, aliases) : named;
    return new Reading(
        table, tellsRows, isSorted, isAbridged, onlyCounts, selected, named, tested, filtered);
  }

  /** Whether it shows each row with one of some keys, for as long as that row exists. */
  boolean selectsOnlyByKey() {
    return table.isKeyedBy(selected) && table.key().containsAll(tested);
  }

  /** A view or a function may read any column of any row. */
  private static boolean hidesReads(Lexemes query, List<Layout> tables, Targets targets) {
    Map<String, Definitions.Routine> routines = Layout.definitionsOf(targets).routines();
    Set<String> operators = new HashSet<>();
    Map<String, Layout> byAlias = new HashMap<>();
    tables.forEach(table -> aliasesOf(query, table).forEach(alias -> byAlias.put(alias, table)));
    for (int i = 0; i < query.size(); i++) {
      Lexeme word = query.at(i);
      boolean isCast = word.is("::") || word.is("cast");
      Definitions.Routine routine = routines.get(isCast ? Definitions.CASTS : word.text());
      if (word.isName() && !isCast) {
        if ((routine != null && mayBeCall(query, i, byAlias))
            || (Words.mayBeRelation(query, i) && Layout.mayStandForAnother(word.text(), targets))) {
          return true;
        }
      } else if (routine != null
          && !word.isString()
          && operators.add(word.text())
          && mayReadTables(routine, routines.keySet())) {
        return true;
      }
    }
    return false;
  }

  /** A function of a row can be written as its column. */
  private static boolean mayBeCall(Lexemes query, int at, Map<String, Layout> byAlias) {
    Layout table = byAlias.get(query.at(at - 2).text());
    return query.at(at + 1).is("(")
        || (query.at(at - 1).is(".")
            && (table == null || !table.columns().containsKey(query.at(at).text())));
  }

  /** For an operator or a cast. Those that sites accept without a source read none. */
  private static boolean mayReadTables(Definitions.Routine routine, Set<String> routines) {
    return Stream.concat(routine.queries().stream(), routine.programs().stream())
        .map(source -> Lexemes.of(source, _ -> {}))
        .anyMatch(
            code ->
                code.has("from")
                    || code.has("table")
                    || code.all().stream()
                        .anyMatch(word -> word.isName() && routines.contains(word.text())));
  }

  /**
   * A query of a WITH may be joined to itself, and a window's function gives other rows' values.
   */
  private static boolean mixesRows(Lexemes query) {
    for (int i = 0; i < query.size(); i++) {
      if (query.at(i).is("(") && query.at(i + 1).is("with")) {
        return true;
      } else if (query.at(i).is("over") && query.at(i - 1).is(")")) {
        if (!query.at(i - 2).keyword().matches("[(*]") && !isCounted(query, i - 2)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether a name, with or without its table's, is all that a {@code count} is given. */
  private static boolean isCounted(Lexemes query, int at) {
    int start = query.at(at - 1).is(".") ? at - 2 : at;
    return query.at(start - 2).is("count")
        && query.at(start - 1).is("(")
        && query.at(at + 1).is(")");
  }

  /**
   * Whether it is in parentheses that have an alias and no query, so that its columns take that.
   */
  private static boolean isInNamedJoin(Lexemes query, int at) {
    int end = at;
    for (int start = at - 1, depth = 0; start >= 0; start--) {
      depth += query.at(start).is(")") ? 1 : query.at(start).is("(") ? -1 : 0;
      if (depth == 0 && query.at(start).is("select")) {
        return false;
      } else if (depth < 0) {
        depth = 0;
        end += 1 + query.until(end + 1, Set.of()).size();
        if (!Words.aliasOf(query, end).equals(")")) {
          return true;
        }
      }
    }
    return false;
  }

  private static IntStream mentionsOf(Lexemes query, Layout table) {
    return IntStream.range(0, query.size()).filter(at -> isMention(query, at, table));
  }

  private static Set<String> aliasesOf(Lexemes query, Layout table) {
    return mentionsOf(query, table)
        .mapToObj(at -> Words.aliasOf(query, at))
        .collect(Collectors.toSet());
  }

  private static boolean isMention(Lexemes query, int at, Layout table) {
    return query.at(at).isName()
        && query.at(at).text().equals(table.name())
        && Words.mayBeRelation(query, at);
  }

  private static boolean hasColumnAliases(Lexemes query, int at) {
    int next = Words.afterRelation(query, at);
    int alias = query.at(next).is("as") ? next + 1 : next;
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
              && (before.is(".") || aliases.contains(word.text()))
              && !words.at(i + 1).is(".")
              && !before.keyword().matches("from|join|only|as|[*]")
              && !before.text().equals(table.name());
      Layout.Field column = word.isName() ? table.columns().get(word.text()) : null;
      if (column != null && table.key().contains(column.name()) && isCounted(words, i)) {
        continue;
      }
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
