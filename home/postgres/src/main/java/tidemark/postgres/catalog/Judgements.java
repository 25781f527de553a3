package tidemark.postgres.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.sql.catalog.PersistentMap;

/**
 * Judges one reading of the catalog after another, and gives the very same verdict on a table for
 * which nothing has changed. A migration among thousands of tables then costs what one does.
 */
public final class Judgements {
  private @Nullable ServerCatalog last;
  private Map<Long, TableVerdict> verdicts = Map.of();

  /** As {@link TableVerdict#on}. */
  public List<TableVerdict> on(ServerCatalog server) {
    ServerCatalog earlier = last != null && haveSameGround(last, server) ? last : null;
    Judge judge = new Judge(server, /* isSetUp= */ false);
    List<TableVerdict> all = new ArrayList<>();
    Map<Long, TableVerdict> byTable = HashMap.newHashMap(server.tables().size());
    Set<Long> changedSchemas =
        earlier == null
            ? Set.of()
            : PersistentMap.differingKeys(earlier.schemas(), server.schemas());
    for (Relation table : server.tables().values()) {
      if (table.parent() == 0) {
        TableVerdict known = verdicts.get(table.oid());
        all.add(
            known != null && earlier != null && isUnchanged(table, earlier, server, changedSchemas)
                ? known
                : judge.judge(table));
        byTable.put(table.oid(), all.getLast());
      }
    }
    last = server;
    verdicts = byTable;
    return all;
  }

  /** This and the next must cover all that a {@link Judge} reads. */
  private static boolean haveSameGround(ServerCatalog one, ServerCatalog other) {
    Publication before = one.publication();
    Publication after = other.publication();
    return before != null
        && after != null
        && before.isSound() == after.isSound()
        && before.version().equals(after.version())
        && one.database().equals(other.database())
        && one.roles().equals(other.roles())
        && one.types().equals(other.types())
        && one.collations().keySet().equals(other.collations().keySet())
        && one.labelled().equals(other.labelled());
  }

  private static boolean isUnchanged(
      Relation table, ServerCatalog earlier, ServerCatalog now, Set<Long> changedSchemas) {
    return table.equals(earlier.tables().get(table.oid()))
        && !changedSchemas.contains(table.schema())
        && Objects.equals(earlier.published(table.oid()), now.published(table.oid()))
        && (table.partitions().isEmpty()
            || table.partitions().stream()
                .map(partition -> now.tables().get(partition.oid()))
                .allMatch(
                    child -> child != null && isUnchanged(child, earlier, now, changedSchemas)));
  }
}
