package tidemark.session.saves;

import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Keys;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets;

/**
 * A query of tables that the site has answered.
 *
 * @param tables the ids of their primary indexes
 * @param targets of the catalog that it was answered under
 * @param throughTs it has every commit up to this, in that history
 * @param cameNanos when its turn came
 * @param transaction how many its session had ended before, or {@link #NO_TRANSACTION}
 * @param isFresh whether it has waited for all that a read sent home would have seen
 */
public record SiteRead(
    Extent extent,
    List<Integer> tables,
    Targets targets,
    UUID history,
    long throughTs,
    long cameNanos,
    long answeredNanos,
    long transaction,
    boolean isFresh)
    implements Reread {
  public static final long NO_TRANSACTION = -1;

  private static final int MAX_JOINED_RANGES = 16;

  /** Null if the range is of no table of its catalog. */
  Targets.@Nullable Target tableOf(Scanned scanned) {
    Table table = targets.catalog().tableOfIndex(scanned.range().indexId());
    return table == null ? null : targets.ofTable(table.primaryKey().id());
  }

  void forEachTable(Consumer<Targets.Target> action) {
    for (int id : tables) {
      Targets.Target table = targets.ofTable(id);
      if (table != null) {
        action.accept(table);
      }
    }
  }

  Targets.@Nullable Target tableWithOid(long oid) {
    for (int id : tables) {
      Targets.Target table = targets.ofTable(id);
      if (table != null && table.oid() == oid) {
        return table;
      }
    }
    return null;
  }

  /** Gives the primary keys that it has sought, or null where its ranges do not tell them. */
  void forEachKey(BiConsumer<Targets.Target, byte @Nullable []> action) {
    int keyedTable = 0;
    boolean hasScanned = false;
    List<Scanned> ranges = extent.ranges();
    // A search has hundreds of ranges, and a list of keys begins with one.
    boolean isLong = ranges.size() > MAX_JOINED_RANGES;
    for (int i = 0; i < ranges.size(); i++) {
      KeyRange range = ranges.get(i).range();
      Targets.Target table = targets.ofTable(range.indexId());
      if (table != null && isOneKey(table.table(), range)) {
        action.accept(table, range.low());
        keyedTable = table.id();
      } else {
        hasScanned = true;
        if (isLong) {
          break;
        }
      }
    }
    Criteria criteria = hasScanned ? Criteria.of(extent.sql()) : null;
    for (int i = 0; criteria != null && !criteria.listed().isEmpty() && i < tables.size(); i++) {
      Targets.Target table = targets.ofTable(tables.get(i));
      if (table != null && table.id() != keyedTable && criteria.listsKeysOf(table)) {
        action.accept(table, null);
      }
    }
  }

  /** Whether a range holds just one primary key, which is then its lower end. */
  boolean isOneKey(KeyRange range) {
    Table table = targets.catalog().tableOfIndex(range.indexId());
    return table != null && isOneKey(table, range);
  }

  private static boolean isOneKey(Table table, KeyRange range) {
    return table.primaryKey().id() == range.indexId()
        && range.isPrefix()
        && Keys.countColumns(range.low()) == table.primaryKey().columns().size();
  }

  /** False only if the write changes no row that lies in this read's ranges, or ever has. */
  boolean mayHaveRowsOf(Write write) {
    Table table = targets.catalog().tableOfIndex(write.target().id());
    return !write.target().table().equals(table) || write.mayReach(extent.ranges());
  }

  @Override
  public boolean shows(Mark mark, byte @Nullable [] row) {
    if (throughTs < mark.missed().commitTs() || tableWithOid(mark.table().oid()) == null) {
      return false;
    }
    boolean isRepeat = extent.question().equals(mark.read().question());
    byte[] key = mark.key();
    if (isRepeat && mark.endsWithRepeat()) {
      return true;
    }
    if (key == null || !(extent instanceof Extent.Run run) || !mayHaveRead(mark.table(), key)) {
      return false;
    }
    if (run.includes(mark)) {
      return true;
    }
    List<Scanned> ranges = extent.ranges();
    if (ranges.stream().noneMatch(scanned -> holds(scanned.range(), mark, key, row))) {
      return false;
    }
    Criteria criteria = Criteria.of(this);
    if (mark.missed().exists()
        && (run.rows().count() == 0
            || (mark.missedAndShown() & ~criteria.shownIn(mark.table())) != 0)) {
      return false;
    } else if (criteria.isAbridged() && !(isRepeat && run.hasKey(key))) {
      // It has passed over rows, unless it is about a single one.
      boolean isByKey = ranges.size() == 1 && isOneKey(ranges.getFirst().range());
      ranges = isByKey ? ranges : List.of();
    }
    ScanFilters filters = extent.filtersOf(ranges);
    return ranges.stream().anyMatch(scanned -> shows(scanned, filters, mark, key, row));
  }

  /** A write asks this of each of its session's recent reads, and nearly all are of other rows. */
  private boolean mayHaveRead(Targets.Target table, byte[] key) {
    if (!tables.contains(table.id())) {
      return false;
    }
    for (Scanned scanned : extent.ranges()) {
      KeyRange range = scanned.range();
      if (range.indexId() == table.id() ? range.contains(key) : isOf(table, range)) {
        return true;
      }
    }
    // A large result comes without its ranges.
    return extent.ranges().isEmpty();
  }

  private boolean isOf(Targets.Target target, KeyRange range) {
    Table table = targets.catalog().tableOfIndex(range.indexId());
    return table != null && table.primaryKey().id() == target.id();
  }

  /** Whether the marked row is sure to lie in a range, or to have lain there if it has gone. */
  private boolean holds(KeyRange range, Mark mark, byte[] key, byte @Nullable [] row) {
    Table table = targets.catalog().tableOfIndex(range.indexId());
    Index index = targets.catalog().index(range.indexId());
    if (table == null || index == null || !isOf(mark.table(), range)) {
      return false;
    }
    return (row == null || isSoughtInVain(range, mark))
        ? isOneKey(range) && range.contains(key)
        : range.contains(table.key(index, row, 0, row.length));
  }

  private boolean isSoughtInVain(KeyRange range, Mark mark) {
    return !mark.missed().exists() && isOneKey(range);
  }

  private boolean shows(
      Scanned scanned, ScanFilters filters, Mark mark, byte[] key, byte @Nullable [] row) {
    if (!holds(scanned.range(), mark, key, row)
        || (mark.missed().exists()
            && (mark.missedAndShown() & ~filters.columns(scanned.scan())) != 0)) {
      return false;
    }
    return row == null
        || isSoughtInVain(scanned.range(), mark)
        || filters.mayKeep(scanned.scan(), row, 0, row.length);
  }
}
