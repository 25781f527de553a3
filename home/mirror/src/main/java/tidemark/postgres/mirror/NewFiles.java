package tidemark.postgres.mirror;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.catalog.ServerCatalog.Relation;

/** The evidence on a table's new files, at one seal. */
final class NewFiles implements RowFate.Evidence {
  private final HeapChecks checks;
  private final Followable source;
  private final @Nullable Horizon horizon;
  private final Map<Long, Integer> truncations;
  private final LongUnaryOperator streamedRows;

  /** Null until it is asked, which is once for all partitions. */
  private @Nullable Set<Long> emptied;

  /**
   * @param horizon from an earlier seal; null if there was none on this connection
   * @param truncations by heap, the transaction of the last one that the stream has told of
   * @param streamedRows by heap, how many changes the stream has had since
   */
  NewFiles(
      HeapChecks checks,
      Followable source,
      @Nullable Horizon horizon,
      Map<Long, Integer> truncations,
      LongUnaryOperator streamedRows) {
    this.checks = checks;
    this.source = source;
    this.horizon = horizon;
    this.truncations = truncations;
    this.streamedRows = streamedRows;
  }

  /**
   * Another file may have followed the truncation's, even in the same transaction. Not so if that
   * one's first command was the last to write of the table, or if the file has just the stream's
   * rows.
   */
  @Override
  public boolean isFromTruncation(long heap) {
    Integer xid = truncations.get(heap);
    if (xid == null) {
      return false;
    }
    Relation leaf = leaf(heap);
    if (xid == leaf.writtenFirstBy()) {
      return true;
    }
    long rows = streamedRows.applyAsLong(heap);
    return rows == 0 ? emptied().contains(heap) : checks.hasOnlyLaterRows(leaf, xid, rows);
  }

  /** The truncated heaps on which the stream and the file agree that there is no row. */
  private Set<Long> emptied() {
    if (emptied == null) {
      List<Heap> heaps =
          source.basis().heaps().stream()
              .filter(
                  heap ->
                      truncations.containsKey(heap.oid())
                          && streamedRows.applyAsLong(heap.oid()) == 0)
              .toList();
      emptied =
          !heaps.isEmpty() && checks.areEmpty(heaps)
              ? heaps.stream().map(Heap::oid).collect(Collectors.toSet())
              : Set.of();
    }
    return emptied;
  }

  /** A file from before the horizon was another table's, and its old rows prove nothing. */
  @Override
  public boolean isFaithfulCopy(long heap) {
    Relation leaf = leaf(heap);
    return horizon != null && leaf.file() > horizon.newestFile() && checks.hasOldRow(leaf, horizon);
  }

  private Relation leaf(long heap) {
    return source.leaves().stream()
        .map(Followable.Leaf::table)
        .filter(leaf -> leaf.oid() == heap)
        .findAny()
        .orElseThrow();
  }
}
