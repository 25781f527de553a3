package tidemark.sql.catalog;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Errors;

/** A catalog while one statement changes it. Tables and indexes share one space of names. */
public final class CatalogEditor {
  private final Catalog before;
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private int nextId;

  public CatalogEditor(Catalog before) {
    this.before = before;
    this.nextId = before.nextId();
    before.tables().forEach(this::put);
  }

  /** A number for a new index or sequence. */
  public int newId() {
    return nextId++;
  }

  public void put(Table table) {
    tables.put(table.name(), table);
  }

  /** Puts a table in the place of one that had another name. */
  public void replace(String oldName, Table table) {
    List<Table> all = List.copyOf(tables.values());
    tables.clear();
    all.forEach(each -> put(each.name().equals(oldName) ? table : each));
  }

  public boolean isTaken(String name) {
    return tables.containsKey(name) || ownerOfIndex(name) != null;
  }

  /** Whether something of this name is to be created. Throws if it is taken, and should not be. */
  public boolean admits(String name, boolean ifNotExists) {
    if (isTaken(name) && !ifNotExists) {
      throw Errors.of("42P07", "relation \"%s\" already exists", name);
    }
    return !isTaken(name);
  }

  public void drop(String name, boolean isIndex, boolean ifExists) {
    Table owner = ownerOfIndex(name);
    if (!isTaken(name)) {
      if (!ifExists) {
        throw isIndex
            ? Errors.of("42704", "index \"%s\" does not exist", name)
            : Errors.of("42P01", "table \"%s\" does not exist", name);
      }
    } else if (isIndex != (owner != null)) {
      throw Errors.of("42809", "\"%s\" is not %s", name, isIndex ? "an index" : "a table");
    } else if (owner == null) {
      tables.remove(name);
    } else {
      List<Index> kept = new ArrayList<>(owner.indexes());
      if (!kept.removeIf(index -> index.name().equals(name) && !index.constraint())) {
        throw Errors.of("2BP01", "cannot drop index %s because a constraint requires it", name);
      }
      put(new Table(owner.name(), owner.columns(), List.copyOf(kept), owner.checks()));
    }
  }

  /** Empties a table by giving it new indexes, in which nothing has ever been stored. */
  public void truncate(Table table, boolean restartIdentity) {
    List<Index> indexes = new ArrayList<>();
    for (Index old : table.indexes()) {
      indexes.add(
          new Index(
              newId(), old.name(), old.columns(), old.forms(), old.unique(), old.constraint()));
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : table.columns()) {
      boolean restarts = restartIdentity && column.generation() != Column.Generation.NONE;
      columns.add(restarts ? column.withSequence(newId()) : column);
    }
    put(new Table(table.name(), List.copyOf(columns), List.copyOf(indexes), table.checks()));
  }

  public Catalog finish() {
    List<Table> after = List.copyOf(tables.values());
    return after.equals(before.tables()) ? before : new Catalog(before.version(), nextId, after);
  }

  private @Nullable Table ownerOfIndex(String name) {
    for (Table table : tables.values()) {
      if (table.indexes().stream().anyMatch(index -> index.name().equals(name))) {
        return table;
      }
    }
    return null;
  }
}
