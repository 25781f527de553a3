package tidemark.session.saves;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets.Target;
import tidemark.sql.syntax.Lexeme;
import tidemark.sql.syntax.Lexemes;

/**
 * How a query picks the rows that it shows. PostgreSQL's own answers have no plan here, so this
 * goes by words, and errs wide.
 *
 * @param names all by which it may choose or sort, and those of its tables
 * @param shown those of its select list
 * @param ofTables the same, each as {@code table.column}, or {@code .column} if of any table
 * @param listed in that form, the columns that it compares with values, if one has a list of them
 * @param mayShowMore whether its answer may be made of other columns too
 * @param isAbridged whether it may pass over rows without showing them, as a total or a top ten
 *     does
 * @param seeksAbsence whether it may show a row for there being none in another table
 */
record Criteria(
    Set<String> names,
    Set<String> shown,
    Set<String> ofTables,
    Set<String> listed,
    boolean mayShowMore,
    boolean isAbridged,
    boolean seeksAbsence) {
  private static final String ALL = "*";
  private static final int CACHED_CHARS = 1 << 20;
  private static final int MAX_VIEWS = 16;

  /** By the texts of a query and of the views that it reads. */
  private static final LoadingCache<List<String>, Criteria> CACHE =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHED_CHARS)
          .<List<String>, Criteria>weigher(
              (texts, _) -> texts.stream().mapToInt(String::length).sum())
          .build(Criteria::read);

  static Criteria of(String sql) {
    return CACHE.get(List.of(sql));
  }

  /** With those of its views, if it has read a table that it does not name. */
  static Criteria of(SiteRead read) {
    List<String> texts = new ArrayList<>(List.of(read.extent().sql()));
    Criteria criteria = of(texts.getFirst());
    Set<String> tables = new HashSet<>();
    read.forEachTable(table -> tables.add(table.name()));
    while (!criteria.names.containsAll(tables)) {
      String view = criteria.viewBeyond(texts, Definitions.of(read.targets().catalog()));
      if (view == null || texts.size() > MAX_VIEWS) {
        return new Criteria(
            criteria.names, Set.of(), Set.of(), Set.of(), true, true, criteria.seeksAbsence);
      }
      texts.add(view);
      criteria = CACHE.get(List.copyOf(texts));
    }
    return criteria;
  }

  private @Nullable String viewBeyond(List<String> texts, Definitions definitions) {
    for (Definitions.Schema schema : definitions.schemas().values()) {
      for (String name : names) {
        if (schema.relations().get(name) instanceof Definitions.View view
            && !texts.contains(view.sql())) {
          return view.sql();
        }
      }
    }
    return null;
  }

  /** As {@link Table#bit}s. A table that it does not name lies behind a function or a policy. */
  long columnsIn(Target target) {
    return columnsAmong(names::contains, target);
  }

  /** It errs wide. */
  long mayShowIn(Target target) {
    return mayShowMore ? Rows.ALL_COLUMNS : columnsAmong(shown::contains, target);
  }

  /** It errs narrow. */
  long shownIn(Target target) {
    Predicate<String> isShown = name -> hasColumn(ofTables, target, name);

    return isShown.test(ALL) || !names.contains(target.name())
        ? Rows.ALL_COLUMNS
        : target.columnsIfAll(isShown);
  }

  /** Whether it asks for a list of primary keys. A plan may scan the table for those. */
  boolean listsKeysOf(Target target) {
    Table table = target.table();
    return !listed.isEmpty()
        && table.primaryKey().columns().stream()
            .allMatch(position -> hasColumn(listed, target, table.columns().get(position).name()));
  }

  private static boolean hasColumn(Set<String> columns, Target target, String name) {
    return columns.contains("." + name) || columns.contains(target.name() + "." + name);
  }

  private long columnsAmong(Predicate<String> some, Target target) {
    if (some.test(ALL) || !names.contains(target.name())) {
      return Rows.ALL_COLUMNS;
    }
    long columns = 0;
    for (int position = 0; position < target.table().columns().size(); position++) {
      columns |= some.test(target.table().columns().get(position).name()) ? Table.bit(position) : 0;
    }
    return columns;
  }

  private static Criteria read(List<String> texts) {
    Criteria criteria = new Criteria(Set.of(), Set.of(), Set.of(), Set.of(), false, false, false);
    for (String sql : texts) {
      criteria = criteria.and(sql);
    }
    return criteria;
  }

  /** Adds a query whose columns this one may use by their aliases. */
  private Criteria and(String sql) {
    Lexemes words = Lexemes.of(sql, _ -> {});
    Lexemes before = words.until(0, Set.of("select"));
    Lexemes list = words.until(before.size() + 1, Set.of("from"));
    Lexemes after = words.until(before.size() + 1 + list.size(), Set.of());
    Set<String> names = new HashSet<>(this.names);
    addNames(before, names);
    addNames(after, names);
    Set<String> ordinals = ordinalsIn(after);
    List<Lexemes> items = list.splitAt(",");
    for (int i = 0; i < items.size(); i++) {
      Lexemes item = items.get(i);
      Lexeme last = item.at(item.size() - 1);
      if (last.is(ALL) && !ordinals.isEmpty()) {
        names.add(ALL);
      } else if (ordinals.contains(String.valueOf(i + 1))
          || names.contains(last.text())
          || hasAny(item, "select", "distinct", "over", "filter")) {
        addNames(item, names);
      }
    }
    boolean isAbridged =
        this.isAbridged
            || list.has("(")
            || before.has("select")
            || after.has("select")
            || hasAny(words, "group", "distinct", "offset")
            || (words.has("order") && hasAny(words, "limit", "fetch"));
    Set<String> shown = new HashSet<>(this.shown);
    items.stream()
        .filter(
            item -> this.shown.isEmpty() || this.shown.contains(item.at(item.size() - 1).text()))
        .forEach(item -> addNames(item, shown));
    if (items.stream().anyMatch(item -> item.at(item.size() - 1).is(ALL))) {
      shown.add(ALL);
    }
    // A function may be given a whole row, and a subquery may rename columns.
    boolean mayShowMore =
        this.mayShowMore || list.has("(") || before.has("select") || after.has("select");
    boolean seeksAbsence =
        this.seeksAbsence
            || (words.has("not") && after.has("select"))
            || (hasAny(words, "left", "right", "full") && hasAny(words, "null", "isnull"));
    Set<String> ofTables = new HashSet<>();
    for (int at = 0; at < list.size(); at++) {
      if (shown.contains(list.at(at).text()) && !list.at(at + 1).is(".")) {
        ofTables.add(columnAt(list, at, after));
      }
    }
    return new Criteria(
        names, shown, ofTables, listedIn(after), mayShowMore, isAbridged, seeksAbsence);
  }

  private static Set<String> listedIn(Lexemes clauses) {
    Set<String> columns = new HashSet<>();
    boolean hasList = false;
    for (int at = 0; at < clauses.size(); at++) {
      boolean isEqual = clauses.at(at + 1).is("=");
      boolean isList =
          (clauses.at(at + 1).is("in") && !clauses.at(at + 3).is("select"))
              || (isEqual && clauses.at(at + 2).is("any"));
      if (isList || (isEqual && !clauses.at(at + 2).isName())) {
        columns.add(columnAt(clauses, at, clauses));
        hasList |= isList;
      }
    }
    return hasList ? columns : Set.of();
  }

  private static String columnAt(Lexemes words, int at, Lexemes from) {
    String table = words.at(at - 1).is(".") ? tableOf(words.at(at - 2).text(), from) : "";
    return table + "." + words.at(at).text();
  }

  /** What an alias stands for in a {@code FROM}; nothing if that is a subquery. */
  private static String tableOf(String alias, Lexemes from) {
    for (int at = 0; at < from.size(); at++) {
      if (from.at(at).text().equals(alias) && !from.at(at + 1).is(".")) {
        Lexeme before = from.at(from.at(at - 1).is("as") ? at - 2 : at - 1);
        if (before.is(")")) {
          return "";
        }
        return before.isName() && !before.keyword().matches("from|join|only")
            ? before.text()
            : alias;
      }
    }
    return alias;
  }

  /** The numbers by which {@code ORDER BY} or {@code GROUP BY} may name items. */
  private static Set<String> ordinalsIn(Lexemes clauses) {
    Set<String> ordinals = new HashSet<>();
    for (int at = 0; at < clauses.size(); at++) {
      if (clauses.at(at).is("by")) {
        clauses.until(at + 1, Set.of("order", "limit", "offset")).splitAt(",").stream()
            .map(item -> item.at(0).text())
            .filter(first -> first.matches("\\d+"))
            .forEach(ordinals::add);
      }
    }
    return ordinals;
  }

  private static void addNames(Lexemes words, Set<String> names) {
    words.all().stream().filter(Lexeme::isName).map(Lexeme::text).forEach(names::add);
  }

  private static boolean hasAny(Lexemes words, String... keywords) {
    return Stream.of(keywords).anyMatch(words::has);
  }
}
