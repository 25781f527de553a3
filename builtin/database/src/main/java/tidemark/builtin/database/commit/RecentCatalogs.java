package tidemark.builtin.database.commit;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.SqlException;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;

/** The last catalogs, to tell whether the tables of a read at a cache have been redefined since. */
final class RecentCatalogs {
  private static final int KEPT = 64;

  private final TreeMap<Long, Catalog> byVersion = new TreeMap<>();

  /** For an older version, plans over just the tables that are still as they were in it. */
  private final Map<Long, Plans> unchanged = new HashMap<>();

  RecentCatalogs(Catalog first) {
    add(first);
  }

  void add(Catalog newest) {
    byVersion.put(newest.version(), newest);
    if (byVersion.size() > KEPT) {
      byVersion.pollFirstEntry();
    }
    unchanged.clear();
  }

  /**
   * Whether every table that a statement names is defined as it was at a timestamp. The ranges that
   * it reads would not tell, as it may name a table and read nothing of it.
   */
  boolean meansTheSame(Shape shape, long sinceTs) {
    if (sinceTs >= byVersion.lastKey()) {
      return true;
    }
    Map.Entry<Long, Catalog> then = byVersion.floorEntry(sinceTs);
    if (then == null) {
      return false;
    }
    Catalog newest = byVersion.lastEntry().getValue();
    try {
      unchanged
          .computeIfAbsent(then.getKey(), _ -> new Plans(newest.unchangedSince(then.getValue())))
          .plan(shape);
      return true;
    } catch (SqlException namesAChangedTable) {
      return false;
    }
  }
}
