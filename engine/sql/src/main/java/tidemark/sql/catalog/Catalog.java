package tidemark.sql.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/** The schema at one time. It is immutable. */
public final class Catalog {
  public static final Catalog EMPTY = new Catalog(0, 1, List.of());

  private final long version;
  private final int nextId;
  private final List<Table> tables;
  private final @Nullable Origin origin;
  private final Map<String, Table> byName = new HashMap<>();
  private final Map<Integer, Table> byIndexId = new HashMap<>();

  Catalog(long version, int nextId, List<Table> tables) {
    this(version, nextId, tables, null);
  }

  Catalog(long version, int nextId, List<Table> tables, @Nullable Origin origin) {
    this.origin = origin;
    this.version = version;
    this.nextId = nextId;
    this.tables = List.copyOf(tables);
    for (Table table : tables) {
      byName.put(table.name(), table);
      table.indexes().forEach(index -> byIndexId.put(index.id(), table));
    }
  }

  /** The catalog of a mirror, which has only the tables that are wholly copied and current. */
  public static Catalog mirroring(Origin origin, int nextId, List<Table> tables) {
    return new Catalog(0, nextId, tables, origin);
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
    return new Catalog(commitTs, nextId, tables, origin);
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
    return tables().stream()
        .flatMap(table -> table.indexes().stream())
        .map(Index::id)
        .filter(id -> later.index(id) == null)
        .toList();
  }
}
