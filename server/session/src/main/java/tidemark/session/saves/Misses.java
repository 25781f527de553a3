package tidemark.session.saves;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.core.Opaque;
import tidemark.core.Rows;
import tidemark.log.KeyChange;
import tidemark.origin.LogSight;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.footprint.Footprint;
import tidemark.sql.imprint.Targets.Target;

/** Asks the log what one read has missed. */
final class Misses {
  private static final int MAX_ROWS = 1_000;

  private record RowInScan(Mark.Row row, int scan) {}

  /** What the missed commits did to one row, as one scan sees it. */
  private static final class History {
    final Target table;
    long firstCommitTs = Long.MAX_VALUE;
    long commitTs;
    long token;
    long firstToken = Long.MAX_VALUE;
    long columns;
    boolean existed;
    boolean exists;
    boolean wasKept;
    boolean isKept;
    boolean isReadByKey;

    /** The columns that the scan has fixed, and a version of the row that it keeps. */
    long pinned;

    byte[] keptRow = KeyChange.UNKNOWN;

    History(Target table) {
      this.table = table;
    }

    /** A row that moves within an index has two changes in one commit. */
    void add(KeyChange change, ScanFilters filters, int scan) {
      boolean isUpdate = change.changedColumns() != Rows.ALL_COLUMNS;
      boolean keptBefore = change.mayKeepBefore(filters, scan);
      boolean keptAfter = change.mayKeepAfter(filters, scan);
      if (change.commitTs() <= firstCommitTs) {
        boolean isSame = change.commitTs() == firstCommitTs;
        wasKept = keptBefore || (isSame && wasKept);
        existed = isUpdate || !KeyChange.isAbsent(change.before()) || (isSame && existed);
        firstCommitTs = change.commitTs();
      }
      if (change.commitTs() >= commitTs) {
        boolean isSame = change.commitTs() == commitTs;
        isKept = keptAfter || (isSame && isKept);
        exists = isUpdate || !KeyChange.isAbsent(change.after()) || (isSame && exists);
        commitTs = change.commitTs();
        token = change.firstTs();
      }
      firstToken = Math.min(firstToken, change.firstTs());
      columns |= change.changedColumns() & filters.columns(scan);
      keptRow = keptBefore ? change.knownBefore() : change.knownAfter();
    }
  }

  private final SiteRead read;
  private final long throughTs;
  private final Map<RowInScan, History> rows = new LinkedHashMap<>();
  private final Set<Integer> unnamed = new LinkedHashSet<>();

  /** All that it has found, and those of updated rows that were read by their keys. */
  final List<Mark> marks = new ArrayList<>();

  final List<Mark> byKey = new ArrayList<>();

  private Misses(SiteRead read, long throughTs) {
    this.read = read;
    this.throughTs = throughTs;
  }

  /**
   * Null if it has missed nothing, as is usual.
   *
   * @param throughTs a position from after the read came, which the log has reached
   */
  static @Nullable Misses of(SiteRead read, LogSight sight, long throughTs) {
    if (!sight.history().equals(read.history()) || !sight.point().reachesBackTo(read.throughTs())) {
      return ofAnything(read, throughTs);
    }
    boolean isMigrated = sight.mayHaveSchemaChange(read.throughTs(), throughTs);
    List<Scanned> suspects = sight.suspectsAmong(read.extent().ranges(), read.throughTs());
    if (suspects.isEmpty() && !isMigrated) {
      return null;
    }
    // The rows that a migration has rewritten reach the log only once home has compared them.
    boolean mayBeRewritten =
        isMigrated
            && !sight
                .point()
                .isUntouchedSince(
                    read.tables().stream().map(id -> id | Footprint.DEFINITION).toList(),
                    read.throughTs());
    Misses misses =
        new Misses(
            read, mayBeRewritten ? Math.max(throughTs, sight.catalog().version()) : throughTs);
    for (int table : isMigrated ? read.tables() : List.<Integer>of()) {
      if (!Objects.equals(
              read.targets().catalog().tableOfIndex(table), sight.catalog().tableOfIndex(table))
          || !isServed(read.targets().ofTable(table), sight)) {
        misses.unnamed.add(table);
      }
    }
    ScanFilters filters = read.extent().filtersOf(suspects);
    suspects.forEach(scanned -> misses.search(scanned, filters, sight));
    return misses.marked();
  }

  /** A table that home is comparing keeps its place in the catalog, but its log has gaps. */
  static boolean isServed(@Nullable Target table, LogSight sight) {
    Definitions.Schema schema =
        table == null ? null : Definitions.of(sight.catalog()).schemas().get(table.schema());
    return table != null
        && schema != null
        && schema.relations().get(table.name()) instanceof Definitions.Mirrored;
  }

  /** For a read that the log cannot judge. */
  static Misses ofAnything(SiteRead read, long throughTs) {
    Misses misses = new Misses(read, throughTs);
    misses.unnamed.addAll(read.tables());
    return misses.marked();
  }

  private void search(Scanned scanned, ScanFilters filters, LogSight sight) {
    Target target = read.tableOf(scanned);
    if (target == null || unnamed.contains(target.id())) {
      return;
    }
    Index index = Objects.requireNonNull(read.targets().catalog().index(scanned.range().indexId()));
    List<KeyChange> changes = sight.missedBy(scanned, filters, read.throughTs(), throughTs);
    for (KeyChange change : changes == null ? List.<KeyChange>of() : changes) {
      Mark.Row row = new Mark.Row(target.id(), target.table().primaryKeyIn(index, change.key()));
      History history =
          rows.computeIfAbsent(new RowInScan(row, scanned.scan()), _ -> new History(target));
      history.add(change, filters, scanned.scan());
      history.isReadByKey |=
          read.isOneKey(scanned.range()) || Criteria.of(read.extent().sql()).listsKeysOf(target);
      history.pinned = filters.pinnedColumns(scanned.scan()) | fixedBy(scanned, index);
    }
    if (changes == null || rows.size() > MAX_ROWS) {
      unnamed.add(target.id());
      rows.keySet().removeIf(each -> each.row.table() == target.id());
    }
  }

  private static long fixedBy(Scanned scanned, Index index) {
    long columns = 0;
    int count = Math.min(Keys.countSharedColumns(scanned.range()), index.columns().size());
    for (int i = 0; i < count; i++) {
      columns |= index.form(i).isPlain() ? Table.bit(index.columns().get(i)) : 0;
    }
    return columns;
  }

  private Misses marked() {
    if (rows.isEmpty() && unnamed.isEmpty()) {
      return this;
    }
    Object question = read.extent().question();
    Criteria criteria = Criteria.of(read);
    Map<Integer, Mark.Read> readsByTable = new LinkedHashMap<>();
    Function<Target, Mark.Read> readOf =
        table ->
            readsByTable.computeIfAbsent(
                table.id(),
                _ ->
                    new Mark.Read(
                        question,
                        criteria.columnsIn(table),
                        criteria.mayShowIn(table),
                        read.cameNanos(),
                        read.answeredNanos(),
                        read.transaction()));
    Set<Mark.Row> left = new HashSet<>();
    rows.forEach(
        (each, history) -> {
          if (mayHaveLeft(each.row, history, readOf.apply(history.table), criteria)) {
            left.add(each.row);
          }
        });
    rows.forEach(
        (each, history) ->
            mark(each.row, history, readOf.apply(history.table), !left.contains(each.row)));
    for (int id : unnamed) {
      Target table = read.targets().ofTable(id);
      if (table != null) {
        Mark.Missed missed = Mark.Missed.anythingThrough(throughTs);
        Mark mark = new Mark(table, new Mark.Unnamed(id, read), missed, readOf.apply(table), true);
        marks.add(mark);
        read.forEachKey(
            (of, key) -> {
              if (of.id() == id && key != null) {
                byKey.add(mark.ofRow(of, key));
              }
            });
      }
    }
    return this;
  }

  /** Whether the same query may no longer show a row that is still in its table. */
  private boolean mayHaveLeft(Mark.Row row, History history, Mark.Read origin, Criteria criteria) {
    if (!history.exists || !history.wasKept) {
      return false;
    }
    return (criteria.isAbridged() && read.extent() instanceof Extent.Run run && history.isKept)
        ? (history.columns & origin.chosenBy()) != 0 && run.hasKey(row.key())
        : !history.isKept;
  }

  private void mark(Mark.Row row, History history, Mark.Read origin, boolean endsWithRepeat) {
    boolean isUpdate = history.existed && history.exists;
    Mark.Missed missed =
        new Mark.Missed(
            history.commitTs,
            history.token,
            history.firstToken,
            history.columns,
            history.exists,
            isUpdate);
    Mark mark = new Mark(history.table, row, missed, origin, endsWithRepeat);
    marks.add(mark);
    if (history.isReadByKey && isUpdate) {
      byKey.add(mark);
    }
    if (history.wasKept != history.isKept && (history.wasKept || showsNone())) {
      marks.add(new Mark(history.table, like(row, history), missed, origin, true));
    }
  }

  private boolean showsNone() {
    return read.extent().showsNone() || Criteria.of(read).seeksAbsence();
  }

  private static Mark.NewRow like(Mark.Row cause, History history) {
    List<Integer> columns = new ArrayList<>();
    List<Object> values = new ArrayList<>();
    Table table = history.table.table();
    byte[] row = history.keptRow;
    @Nullable Object[] all = row.length == 0 ? new Object[0] : table.decode(row, 0, row.length);
    // The last bit stands for several columns.
    for (int position = 0; position < Math.min(all.length, Long.SIZE - 1); position++) {
      Object value = all[position];
      if ((history.pinned & Table.bit(position)) != 0
          && value != null
          && !(value instanceof Opaque)
          && !table.columns().get(position).isHidden()) {
        columns.add(position);
        values.add(value);
      }
    }
    return new Mark.NewRow(cause, columns, values);
  }
}
