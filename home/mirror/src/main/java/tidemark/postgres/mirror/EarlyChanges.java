package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.log.BulkChange;
import tidemark.log.EarlyFrame;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.StreamWatcher;
import tidemark.postgres.stream.StreamedCommit;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * Makes an {@link EarlyFrame} of each commit as the stream delivers it. The stream has no old
 * values, so they come from the {@link UnsealedRows}. Whatever it cannot tell quickly and exactly
 * counts as a change of the whole table, and what it cannot tell at all leaves a gap.
 *
 * <p>It runs on the stream's thread, ahead of the sealer, so the store never has a commit that it
 * has yet to see.
 */
final class EarlyChanges implements StreamWatcher {
  /** A larger commit would hold up the stream. */
  private static final int MAX_CHANGES = 256;

  private static final int MAX_BYTES = 64 << 10;

  /**
   * So many tables are described again at once after a migration. The others wait to be written.
   */
  private static final int MAX_RENEWED_FORMS = 1_024;

  /**
   * How to read the changes of a table or partition.
   *
   * @param table null if the sites do not have it
   * @param decoder null while its changes or its stored rows cannot be relied on
   */
  private record Form(@Nullable Table table, @Nullable Function<Change, Change.Images> decoder) {}

  private record Forms(long catalogVersion, long walOffset, Map<Long, Form> byLeaf) {}

  /**
   * What a seal has found.
   *
   * @param unstreamed the tables that are served though the stream omits some of their partitions,
   *     as it does a new one. Each seal asks PostgreSQL whether those are still empty.
   */
  private record Sealed(long position, List<Table> unstreamed) {}

  private final Intake intake;
  private final EarlyFrame.Outlet outlet;

  /** The tables and partitions that are to be described after the next seal. */
  private final Set<Long> undescribed = ConcurrentHashMap.newKeySet();

  /** Null until this stream's first seal, which proves its offset. */
  private volatile @Nullable Forms forms;

  private volatile Sealed sealed = new Sealed(0, List.of());

  /**
   * Nothing is told until a seal has come this far, and so has seen the last change of the catalog.
   */
  private long redefinedPosition;

  private final UnsealedRows unsealed = new UnsealedRows();
  private @Nullable Forms used;

  /** In the WAL, how far the stream had come at the last call. */
  private long position;

  /** The end of the last frame, or 0 after a gap. */
  private long closedTs;

  EarlyChanges(Intake intake, EarlyFrame.Outlet outlet) {
    this.intake = intake;
    this.outlet = outlet;
  }

  /** The sealer calls it just after each seal. */
  void onSealed(long walOffset, Tables tables) {
    Catalog catalog = intake.catalog();
    Forms current = forms;
    if (current == null
        || current.catalogVersion != catalog.version()
        || current.walOffset != walOffset) {
      if (current != null) {
        current.byLeaf.keySet().stream().limit(MAX_RENEWED_FORMS).forEach(undescribed::add);
      }
      current = new Forms(catalog.version(), walOffset, new ConcurrentHashMap<>());
    }
    for (long leaf : List.copyOf(undescribed)) {
      undescribed.remove(leaf);
      current.byLeaf.put(leaf, formOf(tables.ofLeaf(leaf), catalog));
    }
    forms = current;
    List<Table> unstreamed =
        tables.partlyUnpublished().stream()
            .map(table -> catalog.tableOfIndex(table.table().primaryKey().id()))
            .filter(Objects::nonNull)
            .toList();
    sealed = new Sealed(intake.closedTs() - walOffset, unstreamed);
  }

  private static Form formOf(@Nullable MirroredTable mirrored, Catalog catalog) {
    Table table =
        mirrored == null ? null : catalog.tableOfIndex(mirrored.table().primaryKey().id());
    boolean isReliable =
        mirrored != null && table != null && mirrored.isServed() && mirrored.canBeDrafted();
    return new Form(table, mirrored != null && isReliable ? mirrored.unalteredDecoder() : null);
  }

  /** A large commit's seal is slow, so a gap for its table would hold up the readers of all. */
  @Override
  public void onUnfinished(long leaf) {
    Forms current = forms;
    if (current == null || !current.byLeaf.containsKey(leaf)) {
      undescribed.add(leaf);
    }
  }

  @Override
  public void onCommit(StreamedCommit commit) {
    redefinedPosition = commit.followsCatalogChange() ? commit.endPosition() : redefinedPosition;
    Forms current = usableForms();
    if (current == null) {
      skipTo(commit.endPosition());
      return;
    }
    turnTo(current);
    boolean hasRows = !commit.changes().isEmpty() || !commit.spoiled().isEmpty();
    // A seal may end with this commit, and its timestamp is then that of the commit's end.
    long ts = commit.endPosition() + current.walOffset;
    List<LogRecord> records = hasRows ? describe(commit, ts, current) : List.of();
    if (records == null) {
      skipTo(commit.endPosition());
    } else {
      List<EarlyFrame.Commit> commits =
          hasRows ? List.of(new EarlyFrame.Commit(commit.xid(), ts)) : List.of();
      send(commit.endPosition(), records, commits, current);
    }
  }

  @Override
  public void onReached(long reached) {
    Forms current = usableForms();
    if (current != null && reached > position) {
      turnTo(current);
      send(reached, List.of(), List.of(), current);
    }
  }

  /** Null if nothing is to be told now. */
  private @Nullable Forms usableForms() {
    return position != 0 && sealed.position >= redefinedPosition && outlet.isWanted()
        ? forms
        : null;
  }

  @SuppressWarnings("ReferenceEquality") // They are replaced only when they differ.
  private void turnTo(Forms current) {
    if (used != current) {
      used = current;
      skipTo(position);
    }
  }

  private void skipTo(long end) {
    position = end;
    closedTs = 0;
    unsealed.forgetThrough(end);
  }

  private void send(
      long end, List<LogRecord> records, List<EarlyFrame.Commit> commits, Forms current) {
    long afterTs = closedTs == 0 ? position + current.walOffset : closedTs;
    position = end;
    // The token for a position lies one beyond it.
    closedTs = end + current.walOffset + 1;
    List<LogRecord> all = new ArrayList<>();
    sealed.unstreamed.forEach(table -> all.add(changeOfAll(table, afterTs + 1)));
    all.addAll(records);
    outlet.accept(
        new EarlyFrame(current.catalogVersion, Frame.of(afterTs, closedTs, all), commits));
  }

  /** Null if it changed a table that has yet to be described, or the catalog has just changed. */
  private @Nullable List<LogRecord> describe(StreamedCommit commit, long ts, Forms current) {
    Set<Long> leaves = new HashSet<>(commit.spoiled());
    commit.changes().forEach(change -> leaves.add(change.layout().table()));
    Map<Long, Form> known = new HashMap<>();
    for (long leaf : leaves) {
      Form form = current.byLeaf.get(leaf);
      if (form == null || (form.table != null && form.decoder == null)) {
        undescribed.add(leaf);
      }
      if (form != null) {
        known.put(leaf, form);
      }
    }
    if (known.size() < leaves.size()) {
      return null;
    }
    long sealedPosition = intake.closedTs() - current.walOffset;
    try (Intake.Head head = intake.head()) {
      unsealed.begin(head, sealedPosition, commit.endPosition());
      List<LogRecord> records = changesOf(commit, ts, known);
      return intake.catalog().version() == current.catalogVersion ? records : null;
    } catch (SqlException tenureIsOver) {
      return null;
    }
  }

  private List<LogRecord> changesOf(StreamedCommit commit, long ts, Map<Long, Form> known) {
    boolean isListed =
        commit.changes().size() <= MAX_CHANGES
            && commit.bytes() <= MAX_BYTES
            && commit.spoiled().isEmpty()
            && !commit.mayHaveRolledBackChanges();
    List<LogRecord> records = new ArrayList<>();
    Map<Integer, Table> wholly = new HashMap<>();
    if (isListed) {
      for (Change change : commit.changes()) {
        Form form = Objects.requireNonNull(known.get(change.layout().table()));
        if (form.table != null && !list(change, form.table, form.decoder, ts, records)) {
          wholly.put(form.table.primaryKey().id(), form.table);
        }
      }
    } else {
      for (Form form : known.values()) {
        if (form.table != null) {
          unsealed.forget(form.table);
          wholly.put(form.table.primaryKey().id(), form.table);
        }
      }
    }
    wholly.values().forEach(table -> records.add(changeOfAll(table, ts)));
    return records;
  }

  /** Gives false unless the records that it has added tell all of the change. */
  private boolean list(
      Change change,
      Table table,
      @Nullable Function<Change, Change.Images> decoder,
      long ts,
      List<LogRecord> records) {
    try {
      if (decoder != null && !change.isTruncation()) {
        return list(decoder.apply(change), table, ts, records);
      }
    } catch (RuntimeException unreadable) {
      // The seal finds out what is wrong with it.
    }
    unsealed.forget(table);
    return false;
  }

  private boolean list(Change.Images images, Table table, long ts, List<LogRecord> records) {
    @Nullable Object[] before = images.before();
    @Nullable Object[] after = images.after();
    RowKey oldKey = keyOf(table, Objects.requireNonNull(before == null ? after : before));
    UnsealedRows.Version old = unsealed.get(table, oldKey);
    byte[] oldRow = old.row();
    if (after == null) {
      return replace(table, oldKey, old, UnsealedRows.Version.ABSENT, ts, records);
    }
    if (before != null) {
      MirroredTable.fill(after, before, /* skipsNulls= */ true);
    }
    if (oldRow != null && !RowWriter.isComplete(after)) {
      MirroredTable.fill(after, table.decode(oldRow, 0, oldRow.length), /* skipsNulls= */ false);
    }
    UnsealedRows.Version next =
        RowWriter.isComplete(after)
            ? UnsealedRows.Version.of(Rows.encode(after))
            : UnsealedRows.Version.UNKNOWN;
    RowKey newKey = before == null ? oldKey : keyOf(table, after);
    if (newKey.equals(oldKey)) {
      return replace(table, oldKey, old, next, ts, records);
    }
    boolean isLeavingKnown = replace(table, oldKey, old, UnsealedRows.Version.ABSENT, ts, records);
    return replace(table, newKey, UnsealedRows.Version.ABSENT, next, ts, records) && isLeavingKnown;
  }

  private boolean replace(
      Table table,
      RowKey key,
      UnsealedRows.Version old,
      UnsealedRows.Version next,
      long ts,
      List<LogRecord> records) {
    unsealed.put(table, key, next);
    if (!old.isKnown() || !next.isKnown()) {
      return false;
    }
    RowChange change = Intake.changeOf(ts, table, key, old.row(), next.row());
    if (change != null) {
      records.add(change.summary());
    }
    return true;
  }

  private static RowKey keyOf(Table table, @Nullable Object[] values) {
    return new RowKey(table.key(table.primaryKey(), values));
  }

  private static BulkChange changeOfAll(Table table, long ts) {
    List<Integer> indexes = table.indexes().stream().map(Index::id).toList();
    return new BulkChange(
        ts, Rows.ALL_COLUMNS, indexes.stream().map(KeyRange::all).toList(), indexes, null);
  }
}
