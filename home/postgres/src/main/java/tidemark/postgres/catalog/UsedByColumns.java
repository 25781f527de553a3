package tidemark.postgres.catalog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import tidemark.postgres.catalog.ServerCatalog.Attribute;

/** The types and collations that the columns of some relations have. */
final class UsedByColumns {
  private final Map<Long, List<Attribute>> byRelation = new HashMap<>();

  // By id, how many columns have it.
  private final Map<Long, Integer> types = new TreeMap<>();
  private final Map<Long, Integer> collations = new TreeMap<>();

  void add(long relation, List<Attribute> columns) {
    remove(relation);
    byRelation.put(relation, columns);
    count(columns, 1);
  }

  void remove(long relation) {
    count(Objects.requireNonNullElse(byRelation.remove(relation), List.of()), -1);
  }

  private void count(List<Attribute> columns, int change) {
    for (Attribute column : columns) {
      count(types, column.type(), change);
      count(collations, column.collation(), change);
    }
  }

  private static void count(Map<Long, Integer> counts, long id, int change) {
    counts.merge(id, change, Integer::sum);
    counts.remove(id, 0);
  }

  /** As an array's text, like the next. */
  String types() {
    return CatalogReader.arrayOf(types.keySet().stream());
  }

  String collations() {
    return CatalogReader.arrayOf(collations.keySet().stream());
  }
}
