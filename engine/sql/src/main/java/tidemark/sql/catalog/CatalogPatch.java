package tidemark.sql.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Definitions.Schema;

/**
 * Turns one catalog of a mirror into the next. With thousands of tables a catalog is megabytes, and
 * a migration changes one of them. The new catalog shares all the rest with the old one.
 *
 * <p>It is written as a catalog that has only the changed tables, roles, schemas and relations,
 * followed by the names of those that have gone.
 */
public final class CatalogPatch {
  private CatalogPatch() {}

  /** Null unless both are of one database, and differ in nothing but what a patch can hold. */
  public static byte @Nullable [] between(Catalog before, Catalog after) {
    Origin from = before.origin();
    Origin to = after.origin();
    if (from == null || to == null || !haveSameGround(from, to)) {
      return null;
    }
    Definitions old = from.definitions();
    Definitions now = to.definitions();
    Map<String, Schema> schemas = changed(old.schemas(), now.schemas());
    Map<String, List<String>> goneRelations = new HashMap<>();
    schemas.replaceAll(
        (name, schema) -> {
          Map<String, Entry> earlier = old.relationsOf(name);
          goneRelations.put(name, gone(earlier, schema.relations()));
          return schema.with(changed(earlier, schema.relations()));
        });
    Definitions definitions = Definitions.NONE.with(changed(old.roles(), now.roles()), schemas);
    List<Table> tables = List.copyOf(changed(before.byName(), after.byName()).values());
    ByteWriter out = new ByteWriter().varLong(before.version());
    out.bytes(Catalog.mirroring(new Origin("", 0, definitions), after.nextId(), tables).encode());
    writeNames(gone(before.byName(), after.byName()), out);
    writeNames(gone(old.roles(), now.roles()), out);
    writeNames(gone(old.schemas(), now.schemas()), out);
    out.list(
        goneRelations.entrySet(),
        (each, o) -> writeNames(each.getValue(), o.string(each.getKey())));

    return out.toBytes();
  }

  public static Catalog apply(Catalog before, byte[] patch) {
    ByteReader in = new ByteReader(patch);
    if (in.varLong() != before.version()) {
      throw new IllegalStateException("a patch is not for the catalog of " + before.version());
    }
    Catalog changes = Catalog.decode(in.bytes());
    Origin origin = Objects.requireNonNull(before.origin());
    Definitions old = origin.definitions();
    Definitions changed = Objects.requireNonNull(changes.origin()).definitions();
    List<Table> tables = patched(before, readNames(in), changes.tables());
    Map<String, Definitions.Role> roles = patched(old.roles(), readNames(in), changed.roles());
    Map<String, Schema> schemas = patched(old.schemas(), readNames(in), changed.schemas());
    BiFunction<String, List<String>, Map.Entry<String, Schema>> whole =
        (name, gone) -> {
          Schema schema = Objects.requireNonNull(changed.schemas().get(name));
          return Map.entry(name, schema.with(old.relationsOf(name).with(gone, schema.relations())));
        };
    in.list(from -> whole.apply(from.string(), readNames(from)))
        .forEach(each -> schemas.put(each.getKey(), each.getValue()));
    return before.successor(
        new Origin(origin.database(), origin.walOffset(), old.with(roles, schemas)),
        changes.nextId(),
        tables);
  }

  /** Whether all but the roles and the schemas is the same. */
  static boolean haveSameGround(Origin one, Origin other) {
    return Arrays.equals(ground(one), ground(other));
  }

  private static byte[] ground(Origin origin) {
    ByteWriter out = new ByteWriter();
    new Origin(origin.database(), origin.walOffset(), origin.definitions().with(Map.of(), Map.of()))
        .writeTo(out);
    return out.toBytes();
  }

  private static <T> Map<String, T> changed(Map<String, T> before, Map<String, T> after) {
    return PersistentMap.differingKeys(before, after).stream()
        .filter(after::containsKey)
        .collect(Collectors.toMap(name -> name, after::get));
  }

  private static <T> List<String> gone(Map<String, T> before, Map<String, T> after) {
    return PersistentMap.differingKeys(before, after).stream()
        .filter(name -> !after.containsKey(name))
        .toList();
  }

  private static List<Table> patched(Catalog before, List<String> gone, List<Table> changed) {
    List<Table> replaced =
        Stream.concat(gone.stream(), changed.stream().map(Table::name))
            .map(before::table)
            .filter(Objects::nonNull)
            .toList();
    List<Table> tables = new ArrayList<>(ListChange.without(before.tables(), replaced));
    tables.addAll(changed);
    tables.sort(Comparator.comparingInt(table -> table.primaryKey().id()));
    return tables;
  }

  private static <T> Map<String, T> patched(
      Map<String, T> before, List<String> gone, Map<String, T> changed) {
    Map<String, T> after = new LinkedHashMap<>(before);
    gone.forEach(after::remove);
    after.putAll(changed);
    return after;
  }

  private static void writeNames(List<String> names, ByteWriter out) {
    out.list(names, (name, to) -> to.string(name));
  }

  private static List<String> readNames(ByteReader in) {
    return in.list(ByteReader::string);
  }
}
