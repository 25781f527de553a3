package tidemark.postgres.mirror;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.Succession;
import tidemark.postgres.connect.Link;

/**
 * The evidence on a table's new files, at one seal.
 *
 * @param horizon from an earlier seal; null if there was none on this connection
 * @param truncations by heap, the transaction of the last one that the stream has told of
 */
record NewFiles(
    Link link, Followable source, @Nullable Horizon horizon, Map<Long, Integer> truncations)
    implements Succession.Evidence {
  @Override
  public boolean isFromTruncation(long heap) {
    return Integer.valueOf(leaf(heap).writer()).equals(truncations.get(heap));
  }

  /** A file from before the horizon was another table's, and its old rows prove nothing. */
  @Override
  public boolean isFaithfulCopy(long heap) {
    Relation leaf = leaf(heap);
    return horizon != null
        && leaf.file() > horizon.newestFile()
        && HeapChecks.hasOldRow(link, leaf, horizon);
  }

  private Relation leaf(long heap) {
    return source.leaves().stream()
        .map(Followable.Leaf::table)
        .filter(leaf -> leaf.oid() == heap)
        .findAny()
        .orElseThrow();
  }
}
