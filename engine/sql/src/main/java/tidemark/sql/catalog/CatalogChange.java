package tidemark.sql.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.sql.Limits;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Definitions.Role;
import tidemark.sql.catalog.Definitions.Schema;
import tidemark.sql.catalog.Definitions.View;

/**
 * Which statements may mean something else under a mirror's later catalog. It goes by a statement's
 * words, and errs towards saying that it may: a statement can depend on a relation or a type only
 * by naming it, or by naming a view or a table with policies that does.
 */
public final class CatalogChange {
  /** With more, searching every statement for each name costs more than planning it again. */
  private static final int MAX_NAMES = 200;

  /** An empty name stands for all that is in the schema. */
  private record Name(String schema, String name) {}

  private final Set<Name> names = new HashSet<>();
  private final Set<String> roles = new HashSet<>();
  private final boolean countsColumns;
  private boolean isTotal;

  public static CatalogChange between(Catalog before, Catalog after) {
    return new CatalogChange(before, after, /* countsColumns= */ true);
  }

  /** As if no mirrored table's columns or secondary indexes had changed. */
  public static CatalogChange apartFromColumnsAndIndexes(Catalog before, Catalog after) {
    return new CatalogChange(before, after, /* countsColumns= */ false);
  }

  private CatalogChange(Catalog before, Catalog after, boolean countsColumns) {
    this.countsColumns = countsColumns;
    Origin from = before.origin();
    Origin to = after.origin();
    isTotal = from == null || to == null || !CatalogPatch.haveSameGround(from, to);
    if (from == null || to == null || isTotal) {
      return;
    }
    Definitions old = from.definitions();
    Definitions now = to.definitions();
    roles.addAll(differing(old.roles(), now.roles(), CatalogChange::haveSameRights));
    differing(old.schemas(), now.schemas(), Schema::equals)
        .forEach(name -> addChanges(name, old, now));
    Set<String> changedTables = differing(before.byName(), after.byName(), this::isSame);
    List<Map.Entry<Name, Entry>> dependents = new ArrayList<>();
    now.schemas()
        .forEach(
            (schemaName, schema) ->
                schema
                    .relations()
                    .forEach(
                        (name, entry) -> {
                          if (entry instanceof Mirrored table
                              && changedTables.contains(table.name())) {
                            names.add(new Name(schemaName, name));
                          } else if (entry instanceof View
                              || (entry instanceof Mirrored table && table.security() != null)) {
                            dependents.add(Map.entry(new Name(schemaName, name), entry));
                          }
                        }));
    List<Map.Entry<String, UserFunction>> functions = new ArrayList<>();
    now.routines()
        .forEach(
            (name, routine) ->
                routine.functions().forEach(function -> functions.add(Map.entry(name, function))));
    Set<String> anywhere = new HashSet<>(old.schemas().keySet());
    anywhere.addAll(now.schemas().keySet());
    Set<Long> changedRoles =
        roles.stream()
            .map(old.roles()::get)
            .filter(Objects::nonNull)
            .map(Role::id)
            .collect(Collectors.toSet());
    // Views, policies and functions may be made of each other.
    for (int known = -1; known < names.size() && names.size() <= MAX_NAMES; ) {
      known = names.size();
      for (Map.Entry<Name, Entry> each : dependents) {
        if (!names.contains(each.getKey()) && affects(each.getValue())) {
          names.add(each.getKey());
        }
      }
      for (Map.Entry<String, UserFunction> each : functions) {
        UserFunction function = each.getValue();
        if (changedRoles.contains(function.definer()) || affects(function.query(), anywhere, "")) {
          names.add(new Name(function.schema(), each.getKey()));
        }
      }
    }
    isTotal |= names.size() > MAX_NAMES;
  }

  /**
   * Whether it may affect a statement.
   *
   * @param path the schemas in which its bare names are looked for
   * @param role the one as which it runs, or empty if that makes no difference to it
   */
  public boolean affects(String sql, Collection<String> path, String role) {
    if (isTotal || roles.contains(role)) {
      return true;
    }
    if (names.isEmpty()) {
      return false;
    }
    String words = fold(sql);
    return words.contains("u&\"")
        || names.stream()
            .anyMatch(
                each ->
                    (path.contains(each.schema) || has(words, each.schema))
                        && (each.name.isEmpty() || has(words, each.name)));
  }

  private boolean affects(Entry entry) {
    if (entry instanceof View view) {
      return affects(view.sql(), List.of(), view.runsAs());
    }
    return Objects.requireNonNull(((Mirrored) entry).security()).policies().stream()
        .anyMatch(policy -> affects(policy.condition(), List.of(), ""));
  }

  private void addChanges(String schemaName, Definitions old, Definitions now) {
    // It is on every path.
    isTotal |= schemaName.equals("pg_catalog");
    Schema before = old.schemas().get(schemaName);
    Schema after = now.schemas().get(schemaName);
    if (before == null
        || after == null
        || !before.users().equals(after.users())
        || !before.routines().equals(after.routines())) {
      names.add(new Name(schemaName, ""));
    } else {
      Set<String> changed = differing(before.relations(), after.relations(), this::isSame);
      Set<String> enums = differing(before.enums(), after.enums(), Object::equals);
      // A function can take or give an enum that no text names.
      isTotal |=
          !enums.isEmpty()
              && now.routines().values().stream()
                  .anyMatch(routine -> !routine.functions().isEmpty());
      changed.addAll(enums);
      before.types().stream().filter(name -> !after.types().contains(name)).forEach(changed::add);
      after.types().stream().filter(name -> !before.types().contains(name)).forEach(changed::add);
      changed.forEach(name -> names.add(new Name(schemaName, name)));
    }
  }

  private boolean isSame(Table one, Table other) {
    if (countsColumns) {
      return one.equals(other);
    }
    return one.primaryKey().id() == other.primaryKey().id()
        && one.goneParts().equals(other.goneParts());
  }

  private boolean isSame(Entry one, Entry other) {
    if (!(one instanceof Mirrored old && other instanceof Mirrored now)) {
      return one.equals(other);
    }
    // A plan that computes a virtual column names all the others.
    if (countsColumns
        || Stream.of(old, now)
            .flatMap(table -> table.columns().stream())
            .anyMatch(column -> !column.expression().isEmpty())) {
      return old.withPartitions(now.partitions()).equals(now);
    }
    return now.equals(
        new Mirrored(
            old.name(),
            old.readers(),
            now.columns(),
            old.hasPrimaryKey(),
            now.indexedInOrder(),
            now.indexedOtherwise(),
            old.security(),
            old.statistics(),
            now.partitions()));
  }

  private static boolean haveSameRights(Role one, Role other) {
    return one.holds().equals(other.holds())
        && one.readsAll() == other.readsAll()
        && one.bypassesPolicies() == other.bypassesPolicies();
  }

  private static <T> Set<String> differing(
      Map<String, T> before, Map<String, T> after, BiPredicate<T, T> isSame) {
    Set<String> keys = PersistentMap.differingKeys(before, after);
    keys.removeIf(
        key ->
            before.containsKey(key)
                && after.containsKey(key)
                && isSame.test(before.get(key), after.get(key)));
    return keys;
  }

  /** Whether a text may have a name as one of its words. */
  private static boolean has(String words, String written) {
    if (!written.chars().allMatch(c -> c < 0x80 && c != '"' && c != '\'')) {
      return true;
    }
    String name = fold(written);
    // A longer word is cut to this name.
    boolean mayBeCut = name.length() > Limits.NAME_BYTES - Integer.BYTES;
    for (int at = words.indexOf(name); at >= 0; at = words.indexOf(name, at + 1)) {
      if (!isLetter(words, at - 1) && (mayBeCut || !isInWord(words, at + name.length()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLetter(String text, int at) {
    return at >= 0
        && at < text.length()
        && (Character.isLetter(text.charAt(at)) || text.charAt(at) == '_');
  }

  private static boolean isInWord(String text, int at) {
    return isLetter(text, at) || (at < text.length() && Character.isDigit(text.charAt(at)));
  }

  private static String fold(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
