package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.sql.catalog.Definitions.Entry;

/**
 * What the sites' last catalog has for each table. The next gets the very same for a table that has
 * not changed, which spares making it, and makes the two quick to compare.
 */
public final class KeptEntries {
  private record Made(Relation table, List<Integer> key, Entry entry) {}

  private final Map<Long, Made> byTable = new HashMap<>();
  private @Nullable ServerCatalog last;

  /** Call it before the entries of each catalog are asked for. */
  void turnTo(ServerCatalog server) {
    if (last != null
        && last.types().equals(server.types())
        && last.collations().keySet().equals(server.collations().keySet())) {
      byTable.keySet().retainAll(server.tables().keySet());
    } else {
      byTable.clear();
    }
    last = server;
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
