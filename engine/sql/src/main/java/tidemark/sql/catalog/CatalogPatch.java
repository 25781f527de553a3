package tidemark.sql.catalog;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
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
          Map<String, Entry> earlier = relationsOf(old, name);
          goneRelations.put(name, gone(earlier, schema.relations()));
          return schema.with(changed(earlier, schema.relations()));
        });
    Definitions definitions = Definitions.NONE.with(changed(old.roles(), now.roles()), schemas);
    List<Table> tables =
        after.tables().stream().filter(table -> !table.equals(before.table(table.name()))).toList();
    ByteWriter out = new ByteWriter().varLong(before.version());
    out.bytes(Catalog.mirroring(new Origin("", 0, definitions), after.nextId(), tables).encode());
    writeNames(gone(byName(before), byName(after)), out);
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
    Map<String, Table> tables = patched(byName(before), readNames(in), byName(changes));
    Map<String, Definitions.Role> roles = patched(old.roles(), readNames(in), changed.roles());
    Map<String, Schema> schemas = patched(old.schemas(), readNames(in), changed.schemas());
    BiFunction<String, List<String>, Map.Entry<String, Schema>> whole =
        (name, gone) -> {
          Schema schema = Objects.requireNonNull(changed.schemas().get(name));
          return Map.entry(
              name, schema.with(patched(relationsOf(old, name), gone, schema.relations())));
        };
    in.list(from -> whole.apply(from.string(), readNames(from)))
        .forEach(each -> schemas.put(each.getKey(), each.getValue()));
    return Catalog.mirroring(
        new Origin(origin.database(), origin.walOffset(), old.with(roles, schemas)),
        changes.nextId(),
        tables.values().stream()
            .sorted(Comparator.comparingInt(table -> table.primaryKey().id()))
            .toList());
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

  private static Map<String, Entry> relationsOf(Definitions definitions, String schemaName) {
    Schema schema = definitions.schemas().get(schemaName);
    return schema == null ? Map.of() : schema.relations();
  }

  private static Map<String, Table> byName(Catalog catalog) {
    Map<String, Table> tables = new LinkedHashMap<>();
    catalog.tables().forEach(table -> tables.put(table.name(), table));
    return tables;
  }

  private static <T> Map<String, T> changed(Map<String, T> before, Map<String, T> after) {
    Map<String, T> changed = new HashMap<>(after);
    changed.entrySet().removeIf(each -> each.getValue().equals(before.get(each.getKey())));
    return changed;
  }

  private static List<String> gone(Map<String, ?> before, Map<String, ?> after) {
    return before.keySet().stream().filter(name -> !after.containsKey(name)).toList();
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
