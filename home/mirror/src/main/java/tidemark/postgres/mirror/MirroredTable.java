package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.IndexKey;
import tidemark.postgres.catalog.RowBasis;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.postgres.connect.Link;
import tidemark.postgres.stream.Change;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Draft;
import tidemark.store.intake.Footprint;
import tidemark.store.intake.HeapReserve;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;
import tidemark.store.rows.LeanRow;

/** One copy of a table in the store, and what the stream has done to it since the last seal. */
final class MirroredTable {
  private static final int MAX_ROW_BYTES = 8 << 20;

  private final Intake intake;
  private final TableForm form;
  private final Arrivals arrivals = new Arrivals();
  private final Upkeep upkeep;
  private final RowWriter writer;
  private Delta delta;

  /** False while the catalog may be newer than the stream, which then has to wait. */
  private volatile boolean isConfirmed = true;

  /** Null once it has been copied. */
  private volatile @Nullable Merge merge;

  /** Null unless it is keyless, and not yet served. */
  private volatile @Nullable Postponed postponed;

  /** Null unless its rows may differ from PostgreSQL's. */
  private volatile @Nullable Discrepancy discrepancy;

  private @Nullable Comparison comparison;

  /** The partitions that are to be read again once the repair that is under way has ended. */
  private final Set<Long> leftForLater = new HashSet<>();

  private @Nullable Horizon horizon;

  private long wrongRows;

  private volatile String progress = "about to start";

  private MirroredTable(Intake intake, TableForm form) {
    this.intake = intake;
    this.form = form;
    upkeep = new Upkeep(form);
    writer = new RowWriter(this, intake);
    delta = new Delta(form.stored().table());
  }

  static MirroredTable served(Intake intake, Followable source, Kept kept, Set<IndexKey> unread) {
    Table table = Objects.requireNonNull(intake.catalog().tableOfIndex(kept.primaryIndexId()));
    return new MirroredTable(
        intake, new TableForm(source, table, kept.basis(), kept.parts(), unread));
  }

  static MirroredTable toCopy(
      Intake intake, Followable source, Set<IndexKey> unread, long maxBytes) {
    Table empty =
        Translation.table(
            source, TableForm.newIndexes(source, unread, intake), _ -> null, List.of());
    Parts parts = Parts.NONE.next(source, _ -> false);
    MirroredTable table =
        new MirroredTable(intake, new TableForm(source, empty, source.basis(), parts, unread));
    table.merge = new Merge(intake, maxBytes);
    table.postponed = source.isKeyless() ? new Postponed(maxBytes / 4) : null;
    return table;
  }

  /** Whether what is stored, or is being copied, is still of use for the table as it now is. */
  boolean canBecome(Followable source) {
    return isCopied()
        ? form.successionTo(source).keepsRows()
        : Objects.equals(source.shape(), stored().source().shape());
  }

  /** Takes a new reading of the catalog. */
  void describeAs(Followable source, Link link) throws SQLException {
    Followable old = stored().source();
    Set<Long> moved =
        isBeingRepaired()
            ? new RowFate(old.basis(), source.basis()).movedHeaps(leftForLater)
            : null;
    if (moved != null && keepsNames(old, source)) {
      leftForLater.addAll(moved);
    } else if (!Objects.equals(source.shape(), old.shape())
        || !keepsNames(old, source)
        || !leftForLater.isEmpty()) {
      endComparison();
    }
    form.expect(source, link);
  }

  private static boolean keepsNames(Followable old, Followable source) {
    Map<Long, Name> names = new HashMap<>();
    old.leaves().forEach(leaf -> names.put(leaf.table().oid(), leaf.table().name()));
    return source.leaves().stream()
        .map(Followable.Leaf::table)
        .allMatch(leaf -> leaf.name().equals(names.getOrDefault(leaf.oid(), leaf.name())));
  }

  private boolean isBeingRepaired() {
    return comparison != null && discrepancy != null;
  }

  /** Whether a repair that is under way can go on, and leave this doubt to the next. */
  boolean leavesForLater(Discrepancy later) {
    return isBeingRepaired()
        && later.addedLeaves() != null
        && later.suspects().isEmpty()
        && leftForLater.containsAll(later.addedLeaves());
  }

  /**
   * Ends a repair that has read everything, and gives whether the table is now right. It may have
   * missed, or taken out, rows of a partition that came or got a new file meanwhile.
   */
  boolean finishRepair() {
    Set<Long> leaves = Set.copyOf(leftForLater);
    endComparison();
    discrepancy =
        leaves.isEmpty()
            ? null
            : Discrepancy.added(leaves, "a partition changed while it was compared");
    return leaves.isEmpty();
  }

  /** Any thread may call it. */
  boolean hasLeaf(Followable.Leaf leaf) {
    return stored().source().basis().heap(leaf.table().oid()) != null;
  }

  boolean isConfirmed() {
    return isConfirmed;
  }

  void setConfirmed(boolean value) {
    isConfirmed = value;
    if (!value) {
      endComparison();
    }
  }

  Arrivals arrivals() {
    return arrivals;
  }

  /**
   * Takes up the catalog and applies the stream, just before a seal. Throws {@code SqlException} if
   * the table cannot be followed.
   *
   * @param roomBytes for its delta
   * @param isInSeal whether its delta will be stored. A purge may find rows at any moment.
   * @param onDoubt hears what the stream could not tell
   */
  void settle(
      HeapChecks checks,
      Snapshot catalogSnapshot,
      int heartbeatXid,
      long roomBytes,
      boolean isInSeal,
      Consumer<Discrepancy> onDoubt) {
    Map<Long, Integer> truncations = arrivals.takeTruncated();
    String loss =
        form.loss(
            new NewFiles(checks, stored().source(), horizon, truncations, arrivals::countFor));
    Set<Long> truncated = truncations.keySet();
    RowFate fate = form.settle(truncated, /* mayDropIndexes= */ isCopied());
    arrivals.noteLabels(fate, heartbeatXid);
    upkeep.settle();
    discardDelta();
    if (!truncated.isEmpty() && !isCopied()) {
      loss = "it has been truncated";
    } else if (!truncated.isEmpty() && truncated.containsAll(fate.followedHeaps())) {
      startEmpty();
    }
    if (loss != null) {
      giveUp(loss, onDoubt);
      return;
    }
    if (fate.isAlteration() || (discrepancy == null && hasUnpublishedHeap())) {
      admit(fate.addedHeaps(), checks, onDoubt);
    }
    if (isInSeal) {
      purge();
    }
    follow(fate, catalogSnapshot, roomBytes, onDoubt);
  }

  /** New indexes cost nothing to make, where deleting each row would. */
  private void startEmpty() {
    endComparison();
    upkeep.end();
    form.empty(intake);
    discardDelta();
    delta.startEmpty();
  }

  private void admit(List<RowBasis.Heap> added, HeapChecks checks, Consumer<Discrepancy> onDoubt) {
    if (!added.isEmpty() && (discrepancy != null || !checks.areEmpty(added))) {
      Set<Long> ids = added.stream().map(RowBasis.Heap::oid).collect(Collectors.toSet());
      onDoubt.accept(Discrepancy.added(ids, "it has a new partition"));
    }
  }

  private void purge() {
    for (RowKey key : upkeep.takeKeysToPurge()) {
      byte[] row = intake.row(table(), key);
      if (row != null && table().isGone(row, 0)) {
        delta.put(key, null);
      }
    }
  }

  private void follow(
      RowFate fate, Snapshot catalogSnapshot, long roomBytes, Consumer<Discrepancy> onDoubt) {
    Merge copying = merge;
    if (copying != null && !copying.hasBegun()) {
      arrivals.clear();
      return;
    }
    Set<RowKey> suspects = new HashSet<>();
    TableDraft.Done drafted = arrivals.finishDraft(this);
    if (arrivals.isTooMuch()) {
      giveUp(Tables.TOO_MUCH, onDoubt);
      return;
    }
    delta.expect(arrivals.size());
    Arrivals.Decoding decoding = arrivals.new Decoding(fate, catalogSnapshot, form);
    try {
      applyAll(decoding, suspects, roomBytes, onDoubt);
      if (drafted != null && arrivals.passDraft(drafted.deferred())) {
        lay(drafted.draft());
        applyAll(decoding, suspects, roomBytes, onDoubt);
      }
    } catch (SqlException e) {
      if (!fate.isAlteration()) {
        throw e;
      }
      giveUp(e.getMessage(), onDoubt);
    } finally {
      delta.setCommit(Delta.UNKNOWN_TS);
    }
    if (!suspects.isEmpty()) {
      onDoubt.accept(
          Discrepancy.suspected(suspects, "rows were written while its columns or labels changed"));
    }
  }

  private void applyAll(
      Arrivals.Decoding decoding,
      Set<RowKey> suspects,
      long roomBytes,
      Consumer<Discrepancy> onDoubt) {
    try {
      for (Arrivals.Decoded change; (change = decoding.next()) != null; ) {
        delta.setCommit(change.ts());
        apply(change, suspects);
        if (delta.bytes() > roomBytes
            || (delta.bytes() > Footprint.PIECE_BYTES && HeapReserve.isSpent())) {
          giveUp(Tables.TOO_MUCH, onDoubt);
        }
      }
    } catch (RuntimeException e) {
      // Anything else would end the stream, which would bring the same value again.
      throw e instanceof SqlException
          ? e
          : new SqlException(SqlState.INTERNAL_ERROR, "a value cannot be read: " + e);
    }
  }

  private void lay(Draft draft) {
    delta.setCommit(arrivals.draftedTs());
    delta.lay(draft);
    if (comparison != null) {
      comparison.onDraft(draft);
    }
  }

  /** Only just after a seal. */
  boolean canBeDrafted() {
    return isCopied()
        && isConfirmed
        && !isKeyless()
        && !hasUnpublishedHeap()
        && !arrivals.hasNewLabels()
        && !isAltered();
  }

  /**
   * Whether its rows rest on something else in the last reading of the catalog than at its last
   * seal.
   */
  boolean isAltered() {
    return !kept().basis().equals(stored().source().basis());
  }

  Function<Change, Change.Images> unalteredDecoder() {
    return Arrivals.unalteredDecoder(form);
  }

  boolean hasUnpublishedHeap() {
    return stored().source().shape() == null;
  }

  private void giveUp(String why, Consumer<Discrepancy> onDoubt) {
    arrivals.clear();
    // The purge's last deletions go with the delta, so it has to start again.
    upkeep.endPurge();
    discardDelta();
    onDoubt.accept(Discrepancy.lostTrack(why));
  }

  private void apply(Arrivals.Decoded change, Set<RowKey> suspects) {
    Change.Images images = change.images();
    @Nullable Object[] before = images.before();
    @Nullable Object[] after = images.after();
    if (!change.isExact() && isKeyless()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "its columns are changing");
    }
    Postponed later = postponed;
    if (later != null) {
      later.add(change);
      return;
    }
    Arrivals.Whole whole = change.whole();
    if (whole != null && isCopied()) {
      writer.put(whole.key(), whole.row(), null);
    } else {
      writer.apply(change, merge);
    }
    if (after != null
        && (!change.isExact()
            || (before != null && !suspects.isEmpty() && suspects.contains(key(before))))) {
      suspects.add(key(after));
    }
    if (!change.isListed()) {
      delta.countBulkRow();
    }
  }

  /** Whether a stored row has the values of one that was read. Any thread may call it. */
  boolean isSameRow(byte @Nullable [] kept, byte @Nullable [] read) {
    if (kept != null && table().isGone(kept, 0)) {
      return read == null;
    }
    return Arrays.equals(kept, read)
        || (kept != null && read != null && Arrays.equals(asReadNow(kept), asReadNow(read)));
  }

  /** A row may lack the columns that were added later, and have those that were dropped. */
  private byte[] asReadNow(byte[] row) {
    List<Column> columns = table().columns();
    @Nullable Object[] values = table().decode(row, 0, row.length);
    for (int i = parts().numbers().isEmpty() ? 0 : Table.PART + 1; i < values.length; i++) {
      values[i] = columns.get(i).isHidden() ? null : values[i];
    }
    return Rows.encode(values);
  }

  byte @Nullable [] row(RowKey key) {
    byte[] row = delta.covers(key) ? delta.row(key) : intake.row(table(), key);
    if (row != null && LeanRow.isLean(row)) {
      row = LeanRow.decode(row).wholeAfter(Objects.requireNonNull(intake.row(table(), key)));
    }
    return row == null || table().isGone(row, 0) ? null : row;
  }

  /** The stream's old row has nulls in place of the columns that it leaves out. */
  static void fill(@Nullable Object[] values, @Nullable Object[] older, boolean skipsNulls) {
    for (int i = 0; i < values.length; i++) {
      if (Change.UNCHANGED.equals(values[i]) && !(skipsNulls && older[i] == null)) {
        values[i] = older[i];
      }
    }
  }

  static byte[] encode(@Nullable Object[] values) {
    byte[] row = Rows.encode(values);
    requireFit(row.length);
    return row;
  }

  static void requireFit(int rowBytes) {
    if (rowBytes > MAX_ROW_BYTES) {
      throw rowTooLarge();
    }
  }

  static SqlException rowTooLarge() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a row is larger than " + (MAX_ROW_BYTES >> 20) + " MB");
  }

  RowKey key(@Nullable Object[] values) {
    return new RowKey(table().key(table().primaryKey(), values));
  }

  /** Only just after a seal. */
  void maybeStartUpkeep(Copier copier) {
    if (isCopied() && isConfirmed) {
      // A repair may yet store rows under the number that a partition had when it began.
      upkeep.maybeStart(copier, intake, /* mayPurge= */ !isBeingRepaired());

      discardDelta();
    }
  }

  /** Whether the next seal has to settle it although the catalog has not been read again. */
  boolean isAboutToChange() {
    return arrivals.hasTruncation() || upkeep.hasEnded();
  }

  boolean hasUnreadIndexes() {
    return form.hasUnreadIndexes();
  }

  /** Gives whether there is now an index to build. */
  boolean keepUnread(UnreadIndexes latest) {
    return form.keepUnread(latest.of(stored().source()));
  }

  /** Whether a seal may have work to do on it with no change from the stream or the catalog. */
  boolean isRestless() {
    return !isServed() || comparison != null || upkeep.isUnderWay() || hasUnpublishedHeap();
  }

  /**
   * Whether a seal has no work to do on it but the stream's, even after a reading of the catalog.
   */
  boolean isAtRest() {
    return form.isSettled() && !isRestless();
  }

  boolean hasRowsToPurge() {
    return upkeep.hasKeysToPurge();
  }

  /** With the index that is being built. */
  Table storedTable() {
    return upkeep.storedTable();
  }

  List<Index> storedIndexes() {
    return storedTable().indexes();
  }

  void discardDelta() {
    delta = new Delta(upkeep.storedTable());
  }

  void onSealed() {
    discardDelta();
    Merge copying = merge;
    if (copying != null) {
      copying.onSealed();
    }
    if (comparison != null) {
      comparison.onSealed();
    }
  }

  /** It then joins the catalog with no rows, and in doubt. */
  void skipCopy() {
    var _ = merge().endPass();
  }

  /** Throws {@code SqlException} if it cannot be followed. */
  void serve() {
    if (!merge().hasBegun()) {
      discrepancy = Discrepancy.lostTrack("its partitions change too often for a copy");
    }
    Postponed later = postponed;
    if (later != null) {
      later.notCopied().forEach(change -> writer.apply(change, null));
    }
    postponed = null;
    merge = null;
  }

  boolean isKeyless() {
    return stored().source().isKeyless();
  }

  /** Only until it is served, and if it is keyless. */
  Postponed postponed() {
    return Objects.requireNonNull(postponed);
  }

  @Nullable Discrepancy discrepancy() {
    return discrepancy;
  }

  void setDoubt(@Nullable Discrepancy value) {
    discrepancy = value;
  }

  void setHorizon(Horizon value) {
    horizon = value;
    if (isServed()) {
      arrivals.onHorizon(value);
    }
  }

  @Nullable Comparison comparison() {
    return comparison;
  }

  void beginComparison(Comparison begun) {
    comparison = begun;
  }

  /** If the table is still in doubt, another begins after the next seal. */
  void endComparison() {
    Discrepancy current = discrepancy;
    if (comparison != null) {
      comparison.end();
      comparison = null;
      leftForLater.clear();
      discrepancy = current == null ? null : current.widened();
    }
  }

  /** Those that differed from PostgreSQL's although the stream had been followed. */
  long wrongRows() {
    return wrongRows;
  }

  void countWrongRows(int rows) {
    wrongRows += rows;
  }

  void abandon() {
    endComparison();
    upkeep.end();
    Merge copying = merge;
    if (copying != null) {
      copying.abandon();
    }
  }

  /** Whether it is in the sites' catalog. */
  boolean isCopied() {
    return merge == null;
  }

  boolean isServed() {
    return isCopied() && discrepancy == null && isConfirmed;
  }

  boolean isWhole() {
    return merge().isWhole();
  }

  @Nullable SqlException failure() {
    return merge().failure();
  }

  /** Only until it is served. */
  Merge merge() {
    return Objects.requireNonNull(merge);
  }

  long oid() {
    return stored().source().table().oid();
  }

  Stored stored() {
    return form.stored();
  }

  Parts parts() {
    return form.parts();
  }

  Kept kept() {
    return form.kept();
  }

  byte[] keptBytes() {
    return form.keptBytes();
  }

  String name() {
    return stored().source().table().name().toString();
  }

  Table table() {
    return stored().table();
  }

  List<Decoder> decoders() {
    return form.decoders();
  }

  Delta delta() {
    return delta;
  }

  String progress() {
    return progress;
  }

  void setProgress(String text) {
    progress = text;
  }
}
