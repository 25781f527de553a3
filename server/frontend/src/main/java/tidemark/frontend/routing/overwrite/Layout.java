package tidemark.frontend.routing.overwrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Reaction;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets;
import tidemark.sql.syntax.Lexemes;

/**
 * A mirrored table, as statements name it and results describe it.
 *
 * @param id that of its primary index
 * @param name without its schema
 * @param key the columns that tell its rows apart; a hidden one has an empty name
 */
record Layout(int id, String name, Map<String, Field> columns, List<String> key) {
  private static final int MAX_PREFIXES = 256;
  private static final Cache<Catalog, Map<Integer, Optional<Layout>>> BY_ID =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  /**
   * @param isComparable whether PostgreSQL takes two of its values for equal only if Java does
   * @param hasPlainSums whether it is an exact number, to which only PostgreSQL's operators add
   */
  record Field(
      String name, SqlType type, ColumnSource source, boolean isComparable, boolean hasPlainSums) {
    private static final Pattern STAMP = Pattern.compile("(?i).*(updated|modified).*");

    /** ORMs give such a column the time of each write, which takes nothing from a read. */
    boolean isStamp() {
      return (type == SqlType.TIMESTAMP || type == SqlType.TIMESTAMPTZ)
          && STAMP.matcher(name).matches();
    }

    boolean isGenerated() {
      return source.isGenerated();
    }
  }

  /** Null unless a result's field is one of its columns. */
  @Nullable Field columnOf(Answer.Field field) {
    return columns.values().stream()
        .filter(
            column ->
                column.source().table() == field.table()
                    && column.source().number() == field.number())
        .findAny()
        .orElse(null);
  }

  boolean hasKey() {
    return key.stream().anyMatch(column -> !column.isEmpty());
  }

  /** Whether any of these columns has a part in telling its rows apart. */
  boolean isIdentifiedByAny(Set<String> names) {
    return hasKey() ? key.stream().anyMatch(names::contains) : !names.isEmpty();
  }

  /** What some values say of its key. */
  Map<String, Set<Object>> keysIn(Map<String, Set<Object>> values) {
    Map<String, Set<Object>> keys = new HashMap<>(values);
    keys.keySet().retainAll(key);
    return keys;
  }

  boolean isKeyedBy(Map<String, Set<Object>> values) {
    return values.keySet().containsAll(key);
  }

  boolean isOneRow(Map<String, Set<Object>> values) {
    return key.stream().allMatch(column -> values.getOrDefault(column, Set.of()).size() == 1);
  }

  /** The combinations that some values allow in the first columns of its key; null if too many. */
  @Nullable List<List<Object>> prefixesIn(Map<String, Set<Object>> values, int length) {
    List<List<Object>> prefixes = List.of(List.of());
    for (String column : key.subList(0, length)) {
      Set<Object> next = values.getOrDefault(column, Set.of());
      if (next.isEmpty() || next.size() * prefixes.size() > MAX_PREFIXES) {
        return null;
      }
      prefixes =
          prefixes.stream()
              .flatMap(
                  prefix ->
                      next.stream()
                          .map(last -> Stream.concat(prefix.stream(), Stream.of(last)).toList()))
              .toList();
    }
    return prefixes;
  }

  /** Whether it has lost its name, or that of a column, in a later catalog. */
  boolean isRenamedIn(Targets later, boolean ifUnmirrored) {
    List<Layout> now = allOf(List.of(id), later);
    return now.isEmpty()
        ? ifUnmirrored
        : !now.getFirst().name.equals(name)
            || columns.values().stream().anyMatch(now.getFirst()::hasRenamed);
  }

  private boolean hasRenamed(Field earlier) {
    return columns.values().stream()
        .anyMatch(
            it -> it.source.number() == earlier.source.number() && !it.name.equals(earlier.name));
  }

  /** One of which sites know only the name. */
  static Layout unmirrored(String name) {
    return new Layout(0, name, Map.of(), List.of(""));
  }

  /** By the ids of their primary indexes. It leaves out those that the catalog has lost. */
  static List<Layout> allOf(List<Integer> ids, Targets targets) {
    var known = BY_ID.get(targets.catalog(), _ -> new ConcurrentHashMap<>());
    return ids.stream()
        .flatMap(
            id -> known.computeIfAbsent(id, _ -> Optional.ofNullable(of(id, targets))).stream())
        .toList();
  }

  private static @Nullable Layout of(int id, Targets targets) {
    Table table = targets.catalog().tableOfIndex(id);
    if (table == null) {
      return null;
    }
    String full = table.name();
    String name =
        full.startsWith("\"")
            ? Lexemes.of(full).all().getLast().text()
            : full.substring(full.indexOf('.') + 1);
    return named(name, targets).stream().filter(each -> each.id == id).findAny().orElse(null);
  }

  /** Those of this name in any schema. */
  static List<Layout> named(String name, Targets targets) {
    return entriesNamed(name, targets)
        .flatMap(entry -> entry instanceof Definitions.Mirrored it ? Stream.of(it) : Stream.empty())
        .map(mirrored -> of(name, mirrored, targets))
        .toList();
  }

  static boolean isKnown(String name, Targets targets) {
    return entriesNamed(name, targets).findAny().isPresent();
  }

  /** Whether the name may be of a view or a partition, whose rows are another table's. */
  static boolean mayStandForAnother(String name, Targets targets) {
    return entriesNamed(name, targets)
        .anyMatch(
            entry ->
                entry instanceof Definitions.View
                    || (entry instanceof Definitions.PassedThrough it && it.mayBeNoTable()));
  }

  /** Whether the name may be of a table that the site had a moment ago. */
  static boolean mayHaveLeft(String name, Targets targets) {
    return entriesNamed(name, targets)
        .anyMatch(entry -> entry instanceof Definitions.PassedThrough);
  }

  /** Whether a view or a policy calls a volatile routine as the relation is read. */
  static boolean reactsToReads(String name, Targets targets) {
    return targets.hasReactionsToReads()
        && definitionsOf(targets).reactionsOf(name, Reaction.class).anyMatch(Reaction::isToReads);
  }

  static Definitions definitionsOf(Targets targets) {
    Origin origin = targets.catalog().origin();
    return origin == null ? Definitions.NONE : origin.definitions();
  }

  private static Stream<Definitions.Entry> entriesNamed(String name, Targets targets) {
    return definitionsOf(targets).schemas().values().stream()
        .map(schema -> schema.relations().get(name))
        .filter(Objects::nonNull);
  }

  private static boolean mayAddOtherwise(Definitions database, ColumnSource column) {
    return Stream.of("+", "-")
        .anyMatch(
            sign ->
                (database.routines().containsKey(sign)
                        && (column.isDomain() || database.hasOwnCasts()))
                    || database.schemas().values().stream()
                        .anyMatch(schema -> schema.routines().contains(sign)));
  }

  private static Layout of(String name, Definitions.Mirrored mirrored, Targets targets) {
    Table table = targets.catalog().requireTable(mirrored.name());
    boolean hasPlainEquality = !targets.named(name).isEmpty();
    Set<Long> deterministic = definitionsOf(targets).collations().keySet();
    Map<String, Field> columns = new HashMap<>();
    for (int position : table.visiblePositions().toArray()) {
      Column column = table.columns().get(position);
      ColumnSource source = mirrored.columns().get(position);
      boolean isComparable =
          hasPlainEquality
              && Operands.canRead(column.type())
              && (source.collation() == 0 || deterministic.contains(source.collation()));
      boolean hasPlainSums =
          (column.type().isInteger() || column.type() == SqlType.NUMERIC)
              && !mayAddOtherwise(definitionsOf(targets), source);
      columns.put(
          column.name(),
          new Field(column.name(), column.type(), source, isComparable, hasPlainSums));
    }
    List<String> key =
        table.primaryKey().columns().stream().map(at -> table.columns().get(at).name()).toList();
    return new Layout(table.primaryKey().id(), name, columns, key);
  }
}
