package tidemark.sql.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/** The schema at one time. It is immutable. */
public final class Catalog {
  public static final Catalog EMPTY = new Catalog(0, 1, List.of());

  private final long version;
  private final int nextId;
  private final List<Table> tables;
  private final @Nullable Origin origin;
  private final PersistentMap<String, Table> byName;
  private final PersistentMap<Integer, Table> byIndexId;

  Catalog(long version, int nextId, List<Table> tables) {
    this(version, nextId, tables, null);
  }

  Catalog(long version, int nextId, List<Table> tables, @Nullable Origin origin) {
    this(
        version,
        nextId,
        tables,
        origin,
        PersistentMap.copyOf(byName(tables)),
        PersistentMap.copyOf(byIndexId(tables)));
  }

  private Catalog(
      long version,
      int nextId,
      List<Table> tables,
      @Nullable Origin origin,
      PersistentMap<String, Table> byName,
      PersistentMap<Integer, Table> byIndexId) {
    this.origin = origin;
    this.version = version;
    this.nextId = nextId;
    this.tables = List.copyOf(tables);
    this.byName = byName;
    this.byIndexId = byIndexId;
  }

  private static Map<String, Table> byName(List<Table> tables) {
    Map<String, Table> byName = new HashMap<>();
    tables.forEach(table -> byName.put(table.name(), table));
    return byName;
  }

  private static Map<Integer, Table> byIndexId(List<Table> tables) {
    Map<Integer, Table> byId = new HashMap<>();
    tables.forEach(table -> table.indexes().forEach(index -> byId.put(index.id(), table)));
    return byId;
  }

  /** The catalog of a mirror, which has only the tables that are wholly copied and current. */
  public static Catalog mirroring(Origin origin, int nextId, List<Table> tables) {
    return new Catalog(0, nextId, tables, origin);
  }

  /** The same, but it shares with this one all that the two have in common. */
  public Catalog successor(Origin newOrigin, int newNextId, List<Table> newTables) {
    ListChange<Table> change = ListChange.between(tables, newTables);
    return new Catalog(
        0,
        newNextId,
        newTables,
        newOrigin,
        byName.with(byName(change.gone()).keySet(), byName(change.added())),
        byIndexId.with(byIndexId(change.gone()).keySet(), byIndexId(change.added())));
  }

  /** This mirror's catalog with other definitions. */
  public Catalog with(Definitions definitions) {
    Origin old = Objects.requireNonNull(origin);
    return new Catalog(
        version,
        nextId,
        tables,
        new Origin(old.database(), old.walOffset(), definitions),
        byName,
        byIndexId);
  }

  Map<String, Table> byName() {
    return byName;
  }

  /** Null unless the database is a mirror of PostgreSQL. */
  public @Nullable Origin origin() {
    return origin;
  }

  /** The timestamp of the commit that made it. */
  public long version() {
    return version;
  }

  public Catalog withVersion(long commitTs) {
    return new Catalog(commitTs, nextId, tables, origin, byName, byIndexId);
  }

  /** Whether they differ in nothing but their versions. */
  public boolean hasSameContents(Catalog other) {
    Definitions own = Definitions.of(this);
    Definitions others = Definitions.of(other);
    return nextId == other.nextId
        && tables.equals(other.tables)
        && own.roles().equals(others.roles())
        && own.schemas().equals(others.schemas())
        && ((origin == null || other.origin == null)
            ? (origin == null && other.origin == null)
            : CatalogPatch.haveSameGround(origin, other.origin));
  }

  /** The tables that an older catalog has just as they are here. */
  public Catalog unchangedSince(Catalog older) {
    return new Catalog(
        version,
        nextId,
        tables.stream().filter(table -> table.equals(older.table(table.name()))).toList(),
        origin);
  }

  /** In the order of their creation. */
  public List<Table> tables() {
    return tables;
  }

  public @Nullable Table table(String name) {
    return byName.get(name);
  }

  /** Like {@link #table}, but throws 42P01 if there is none. */
  public Table requireTable(String name) {
    Table table = table(name);
    if (table == null) {
      throw new SqlException("42P01", "relation \"" + name + "\" does not exist");
    }
    return table;
  }

  public @Nullable Table tableOfIndex(int indexId) {
    return byIndexId.get(indexId);
  }

  public @Nullable Index index(int indexId) {
    Table table = tableOfIndex(indexId);
    if (table != null) {
      for (Index index : table.indexes()) {
        if (index.id() == indexId) {
          return index;
        }
      }
    }
    return null;
  }

  /** The lowest number that no index or sequence has ever had. */
  public int nextId() {
    return nextId;
  }

  public byte[] encode() {
    return CatalogCodec.encode(this);
  }

  public static Catalog decode(byte[] encoded) {
    return CatalogCodec.decode(encoded);
  }

  /** The ids of the indexes that a later catalog no longer has. */
  public List<Integer> indexesMissingFrom(Catalog later) {
    return PersistentMap.differingKeys(byIndexId, later.byIndexId).stream()
        .filter(id -> !later.byIndexId.containsKey(id))
        .sorted()
        .toList();
  }
}
