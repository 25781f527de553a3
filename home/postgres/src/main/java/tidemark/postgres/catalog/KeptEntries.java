package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.View;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions.Entry;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;

/**
 * What the sites' last catalog has for each table. The next gets the very same for a table that has
 * not changed, which spares making it, and makes the two quick to compare.
 */
public final class KeptEntries {
  private record Made(Relation table, List<Integer> key, Entry entry) {}

  private record MadeView(View view, String sql, String owner, Entry entry) {}

  final SchemaEntries schemas = new SchemaEntries();
  private final Map<Long, Made> byTable = new HashMap<>();
  private final Map<Long, MadeView> byView = new HashMap<>();
  private Catalog catalog = Catalog.EMPTY;
  private @Nullable ServerCatalog last;

  /** Call it before the entries of each catalog are asked for. */
  void turnTo(ServerCatalog server) {
    if (last != null
        && last.types().equals(server.types())
        && last.collations().keySet().equals(server.collations().keySet())) {
      forgetSomeDropped(server);
    } else {
      byTable.clear();
      byView.clear();
    }
    last = server;
  }

  private void forgetSomeDropped(ServerCatalog server) {
    if (byTable.size() > 2 * server.tables().size()) {
      byTable.keySet().retainAll(server.tables().keySet());
    }
    if (byView.size() > 2 * server.views().size()) {
      byView.clear();
    }
  }

  Catalog next(Origin origin, int nextId, List<Table> tables) {
    catalog = catalog.successor(origin, nextId, tables);
    return catalog;
  }

  Entry of(View view, String sql, String owner, Supplier<Entry> maker) {
    MadeView made = byView.get(view.oid());
    if (made == null
        || !made.view.equals(view)
        || !made.sql.equals(sql)
        || !made.owner.equals(owner)) {
      made = new MadeView(view, sql, owner, maker.get());
      byView.put(view.oid(), made);
    }
    return made.entry;
  }

  /** A table that has {@link StoredQueries} is made anew, as those can change without it. */
  Entry of(Relation table, List<Integer> key, Supplier<Entry> maker) {
    Made made = byTable.get(table.oid());
    if (made != null && made.table.equals(table) && made.key.equals(key)) {
      return made.entry;
    }
    Entry entry = maker.get();
    if (table.policies().isEmpty() && table.columns().stream().allMatch(Attribute::isStreamed)) {
      byTable.put(table.oid(), new Made(table, key, entry));
    }
    return entry;
  }
}
