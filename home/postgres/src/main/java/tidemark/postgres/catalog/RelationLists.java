package tidemark.postgres.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ServerCatalog.Name;

/** What a reading says of all the users' relations, kept up as each changes. Lists are by id. */
final class RelationLists {
  private final Map<Long, Name> names = new TreeMap<>();
  private final Map<Long, Name> indexes = new TreeMap<>();
  private final Map<Long, RelationVersion> unstreamed = new TreeMap<>();
  private final Map<Long, Long> grounds = new HashMap<>();
  private long ground;

  /** Its version is null if it has gone. */
  void update(long oid, @Nullable RelationVersion relation) {
    names.remove(oid);
    indexes.remove(oid);
    unstreamed.remove(oid);
    ground -= grounds.getOrDefault(oid, 0L);
    grounds.remove(oid);
    if (relation == null || !relation.isUsers()) {
      return;
    }
    (relation.isAmong("iI") ? indexes : names).put(oid, relation.name());
    if (relation.isAmong("mf") && !relation.isPartition()) {
      unstreamed.put(oid, relation);
    }
    long share = relation.isAmong("vc") ? relation.definition() : relation.rules();
    grounds.put(oid, share);
    ground += share;
  }

  /** Of all but the indexes. */
  List<Name> names() {
    return List.copyOf(names.values());
  }

  List<Name> indexes() {
    return List.copyOf(indexes.values());
  }

  /** The materialized views and foreign tables. */
  Collection<RelationVersion> unstreamed() {
    return unstreamed.values();
  }

  /** Their part of {@link ServerCatalog#ground}. */
  long ground() {
    return ground;
  }
}
