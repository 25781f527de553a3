package tidemark.store.intake;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.log.Passing;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Layer;
import tidemark.store.rows.References;

/** The last state of some rows of one table. It must not change once an {@link Intake} has it. */
public final class Delta {
  private static final int BYTES_PER_ENTRY = 110;
  private static final int BYTES_PER_FIRST_TS = 40;
  private static final int MIN_OUTLINED_ROWS = 1_000;

  /** Stands for the timestamp of a change that is no known commit's. It is below all others. */
  public static final long UNKNOWN_TS = 0;

  private final Table table;
  private Map<RowKey, byte[]> rows = new LinkedHashMap<>();

  /** The keys whose rows are stored with a mark, as {@link References} has it. */
  private Predicate<RowKey> marked = _ -> false;

  /** For each key that only known commits have changed, the first of them. */
  private final Map<RowKey, Long> firstTsByKey = new HashMap<>();

  /** It is boxed once, since all rows of a commit share it. */
  private Long currentTs = UNKNOWN_TS;

  private long firstTs = Long.MAX_VALUE;
  private long draftTs = UNKNOWN_TS;
  private @Nullable Draft draft;
  private @Nullable PassingVersions passing;
  private long bytes;
  private int bulkRows;
  private boolean startsEmpty;

  public Delta(Table table) {
    this.table = table;
  }

  /** Makes room at once, which costs less than growing. */
  public void expect(int count) {
    if (rows.isEmpty()) {
      rows = LinkedHashMap.newLinkedHashMap(count);
    }
  }

  /** Names the commit from which the next rows or the next draft come, or {@link #UNKNOWN_TS}. */
  public void setCommit(long ts) {
    if (ts != currentTs) {
      currentTs = ts;
    }
  }

  /** The first commit that changed any row. It errs low. */
  long firstTs() {
    return firstTs;
  }

  /** The first commit that changed this row. It errs low. */
  long firstTs(RowKey key) {
    long ts = firstTsByKey.getOrDefault(key, UNKNOWN_TS);
    return draft != null && draft.isDrafted(key) ? Math.min(ts, draftTs) : ts;
  }

  /** A null row is a deletion. A {@code LeanRow} keeps the long values that the key has stored. */
  public void put(RowKey key, byte @Nullable [] row) {
    byte[] stored = row == null ? Layer.DELETED : row;
    byte[] replaced = rows.put(key, stored);
    bytes += stored.length;
    bytes += replaced == null ? BYTES_PER_ENTRY + key.bytes().length : -replaced.length;
    firstTs = Math.min(firstTs, currentTs);
    if (currentTs == UNKNOWN_TS) {
      firstTsByKey.remove(key);
    } else if (replaced == null) {
      firstTsByKey.put(key, currentTs);
      bytes += BYTES_PER_FIRST_TS;
    }
    if (replaced != null) {
      passing = passing == null ? new PassingVersions(table) : passing;
      passing.add(key, replaced, stored);
    }
  }

  /** What the rows that it has replaced were like. */
  Passing passing(long commitTs) {
    if (draft != null) {
      return new Passing(commitTs, primaryIndexId(), Rows.ALL_COLUMNS, List.of());
    }
    return passing == null
        ? new Passing(commitTs, primaryIndexId(), 0, List.of())
        : passing.toRecord(commitTs, this);
  }

  public boolean hasDraft() {
    return draft != null;
  }

  /** Whether it has no draft yet, and this one was made for the indexes that it maintains. */
  public boolean accepts(Draft offered) {
    return draft == null && idsOf(offered.table()).equals(idsOf(table));
  }

  private static List<Integer> idsOf(Table table) {
    return table.indexes().stream().map(Index::id).toList();
  }

  /**
   * Is as if the draft's rows were put now, but that most of them count for no {@link #keys},
   * {@link #size} or {@link #bytes}. Only the thread that seals may call it, for the next seal.
   */
  public void lay(Draft accepted) {
    Delta loose = accepted.lay();
    for (RowKey key : List.copyOf(rows.keySet())) {
      if (accepted.isDrafted(key)) {
        put(key, accepted.row(key));
      }
    }
    loose.forEach(this::put);
    draft = accepted;
    draftTs = currentTs;
    firstTs = Math.min(firstTs, currentTs);
  }

  @Nullable Draft draft() {
    return draft;
  }

  /** The last row came from a commit that is too large to be sent to the sites row by row. */
  public void countBulkRow() {
    bulkRows++;
  }

  /** The table's indexes are new, and enter the catalog with no rows but these. */
  public void startEmpty() {
    startsEmpty = true;
  }

  void setMarked(Predicate<RowKey> keys) {
    marked = keys;
  }

  boolean isMarked(RowKey key) {
    return marked.test(key);
  }

  boolean startsEmpty() {
    return startsEmpty;
  }

  boolean isMostlyBulk() {
    return bulkRows >= MIN_OUTLINED_ROWS && bulkRows > rows.size() / 2;
  }

  /** Says nothing of these keys any more. It walks the smaller of the two sets. */
  public void forgetAll(Set<RowKey> keys) {
    rows.keySet().removeAll(keys);
  }

  /** Takes from a later delta, if that is of the same table, the rows of the keys that it has. */
  void refreshFrom(Delta later) {
    if (later.primaryIndexId() == primaryIndexId()) {
      rows.replaceAll(
          (key, row) ->
              later.covers(key) ? Objects.requireNonNullElse(later.row(key), Layer.DELETED) : row);
    }
  }

  /** Null if the row is deleted, or is not here. */
  public byte @Nullable [] row(RowKey key) {
    byte[] row = rows.get(key);
    if (row == null && draft != null) {
      return draft.row(key);
    }
    return row == null || Layer.isDeleted(row) ? null : row;
  }

  /** A deleted row is null. */
  public void forEach(BiConsumer<RowKey, byte @Nullable []> action) {
    rows.forEach((key, row) -> action.accept(key, Layer.isDeleted(row) ? null : row));
  }

  public boolean covers(RowKey key) {
    return rows.containsKey(key) || (draft != null && draft.isDrafted(key));
  }

  public int size() {
    return rows.size();
  }

  /** About the memory that it takes. */
  public long bytes() {
    return bytes;
  }

  public Table table() {
    return table;
  }

  int primaryIndexId() {
    return table.primaryKey().id();
  }

  public Set<RowKey> keys() {
    return rows.keySet();
  }
}
