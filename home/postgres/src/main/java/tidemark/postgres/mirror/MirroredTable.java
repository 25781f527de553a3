package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Footing;
import tidemark.postgres.catalog.ServerCatalog.Name;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.catalog.Succession;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.postgres.connect.Link;
import tidemark.postgres.stream.Change;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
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
  private Delta delta;

  /** False while the catalog may be newer than the stream, which then has to wait. */
  private volatile boolean isConfirmed = true;

  /** Null once it has been copied. */
  private volatile @Nullable Merge merge;

  /** Null unless it is keyless, and not yet served. */
  private volatile @Nullable Postponed postponed;

  /** Null unless its rows may differ from PostgreSQL's. */
  private volatile @Nullable Doubt doubt;

  private @Nullable Comparison comparison;
  private long wrongRows;

  private volatile String progress = "about to start";

  private MirroredTable(Intake intake, TableForm form) {
    this.intake = intake;
    this.form = form;
    upkeep = new Upkeep(form);
    delta = new Delta(form.stored().table());
  }

  static MirroredTable served(Intake intake, Followable source, Kept kept) {
    Table table = Objects.requireNonNull(intake.catalog().tableOfIndex(kept.primaryIndexId()));
    return new MirroredTable(intake, new TableForm(source, table, kept.footing(), kept.parts()));
  }

  static MirroredTable toCopy(Intake intake, Followable source, long maxBytes) {
    Table empty =
        Translation.table(source, TableForm.newIndexes(source, intake), _ -> null, List.of());
    Parts parts = Parts.NONE.next(source, _ -> false);
    MirroredTable table =
        new MirroredTable(intake, new TableForm(source, empty, source.footing(), parts));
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
    if (!Objects.equals(source.shape(), old.shape()) || !namesOf(source).equals(namesOf(old))) {
      endComparison();
    }
    form.expect(source, link);
  }

  private static List<Name> namesOf(Followable source) {
    return source.leaves().stream().map(leaf -> leaf.table().name()).toList();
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
   * @param onDoubt hears what the stream could not tell
   */
  void settle(Link link, Snapshot catalogSnapshot, long roomBytes, Consumer<Doubt> onDoubt) {
    String loss = form.loss();
    Set<Long> truncated = arrivals.takeTruncated();
    Succession succession = form.settle(truncated, /* mayDropIndexes= */ isCopied());
    upkeep.settle();
    discardDelta();
    if (!truncated.isEmpty() && !isCopied()) {
      loss = "it has been truncated";
    } else if (!truncated.isEmpty() && truncated.containsAll(succession.followedHeaps())) {
      startEmpty();
    }
    if (loss != null) {
      giveUp(loss, onDoubt);
      return;
    }
    if (succession.isAlteration() || (doubt == null && hasUnpublishedHeap())) {
      admit(succession.addedHeaps(), link, onDoubt);
    }
    purge();
    follow(succession, catalogSnapshot, roomBytes, onDoubt);
  }

  /** New indexes cost nothing to make, where deleting each row would. */
  private void startEmpty() {
    endComparison();
    upkeep.end();
    form.empty(intake);
    discardDelta();
    delta.startEmpty();
  }

  private void admit(List<Footing.Heap> added, Link link, Consumer<Doubt> onDoubt) {
    if (!added.isEmpty() && (doubt != null || !EmptyHeaps.areAll(link, added))) {
      Set<Long> ids = added.stream().map(Footing.Heap::oid).collect(Collectors.toSet());
      onDoubt.accept(Doubt.added(ids, "it has a new partition"));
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
      Succession succession, Snapshot catalogSnapshot, long roomBytes, Consumer<Doubt> onDoubt) {
    Set<RowKey> suspects = new HashSet<>();
    delta.expect(arrivals.size());
    Arrivals.Decoding decoding = arrivals.new Decoding(succession, catalogSnapshot, form);
    try {
      for (Arrivals.Decoded change; (change = decoding.next()) != null; ) {
        apply(change, suspects);
        if (delta.bytes() > roomBytes) {
          giveUp(Tables.TOO_MUCH, onDoubt);
        }
      }
    } catch (SqlException e) {
      if (!succession.isAlteration()) {
        throw e;
      }
      giveUp(e.getMessage(), onDoubt);
    }
    if (!suspects.isEmpty()) {
      onDoubt.accept(Doubt.suspected(suspects, "rows were written while its columns changed"));
    }
  }

  boolean hasUnpublishedHeap() {
    return stored().source().shape() == null;
  }

  private void giveUp(String why, Consumer<Doubt> onDoubt) {
    arrivals.clear();
    // The purge's last deletions go with the delta, so it has to start again.
    upkeep.endPurge();
    discardDelta();
    onDoubt.accept(Doubt.lostTrack(why));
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
      put(whole.key(), whole.row(), null);
    } else {
      apply(images);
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

  private void apply(Change.Images images) {
    Merge copying = merge;
    if (isKeyless()) {
      applyToBag(images.before(), images.after());
    } else if (copying == null) {
      apply(images, null);
    } else {
      synchronized (copying) {
        apply(images, copying);
      }
    }
  }

  private void apply(Change.Images images, @Nullable Merge copying) {
    @Nullable Object[] before = images.before();
    @Nullable Object[] after = images.after();
    RowKey oldKey = key(Objects.requireNonNull(before == null ? after : before));
    if (after == null) {
      put(oldKey, null, copying);
      return;
    }
    if (before != null) {
      fill(after, before, true);
    }
    RowKey newKey = before == null ? oldKey : key(after);
    if (copying == null && !isComplete(after)) {
      applyPartial(oldKey, newKey, after);
      return;
    }
    if (!isComplete(after)) {
      @Nullable Object[] known = knownValues(oldKey, copying);
      if (known != null) {
        fill(after, known, false);
      }
    }
    if (!newKey.equals(oldKey)) {
      put(oldKey, null, copying);
    }
    if (isComplete(after)) {
      put(newKey, encode(after), copying);
    } else {
      Objects.requireNonNull(copying).putPartial(newKey, after);
    }
  }

  /** A table in doubt may lack the row. Nulls then stand in until it has been compared. */
  private void applyPartial(RowKey oldKey, RowKey newKey, @Nullable Object[] after) {
    LeanRow lean = oldKey.equals(newKey) ? leanRowKept(oldKey, after) : null;
    @Nullable Object[] known =
        lean == null
            ? knownValues(oldKey, null)
            : table().decode(lean.image(), 0, lean.image().length);
    if (known == null && doubt == null) {
      throw new SqlException(
          SqlState.INTERNAL_ERROR, "a row that was updated is not in the mirror");
    }
    if (comparison != null) {
      BitSet leftOut = new BitSet();
      IntStream.range(0, after.length)
          .filter(i -> Change.UNCHANGED.equals(after[i]))
          .forEach(leftOut::set);
      comparison.onPartial(oldKey, newKey, leftOut, known != null);
    }
    fill(after, known == null ? new Object[after.length] : known, false);
    if (!newKey.equals(oldKey)) {
      delta.put(oldKey, null);
    }
    byte[] row = encode(after);
    if (lean != null) {
      LeanRow updated = new LeanRow(lean.owner(), lean.apart(), row);
      requireFit(updated.wholeLength());
      row = updated.encode();
    }
    delta.put(newKey, row);
  }

  /**
   * The stored row, with only those values apart that an update leaves alone, so that they need not
   * be read. Null if it is whole, or if an index needs one of them.
   */
  private @Nullable LeanRow leanRowKept(RowKey key, @Nullable Object[] after) {
    byte[] stored = delta.covers(key) ? delta.row(key) : intake.storedRow(table(), key);
    if (stored == null || !LeanRow.isLean(stored)) {
      return null;
    }
    LeanRow lean = LeanRow.decode(stored);
    lean.apart().keySet().removeIf(slot -> !Change.UNCHANGED.equals(after[slot]));
    boolean isIndexed =
        storedIndexes().stream()
            .anyMatch(index -> !Collections.disjoint(index.columns(), lean.apart().keySet()));
    return isIndexed || table().isGone(lean.image(), 0) ? null : lean;
  }

  private void applyToBag(
      @Nullable Object @Nullable [] before, @Nullable Object @Nullable [] after) {
    if (before != null) {
      int count = countOf(before);
      if (count == 0) {
        throw new SqlException(
            SqlState.INTERNAL_ERROR, "a row that was changed is not in the mirror");
      }
      put(key(Bag.keyed(before, count - 1)), null, null);
    }
    if (after != null) {
      if (before != null) {
        fill(after, before, false);
      }
      @Nullable Object[] row = Bag.keyed(after, countOf(after));
      put(key(row), encode(row), null);
    }
  }

  private int countOf(@Nullable Object[] values) {
    return Bag.count(number -> row(key(Bag.keyed(values, number))) != null);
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

  private @Nullable Object @Nullable [] knownValues(RowKey key, @Nullable Merge copying) {
    @Nullable Object[] partial = copying == null ? null : copying.partial(key);
    if (partial != null) {
      return partial;
    }
    byte[] row = row(key);
    return row == null ? null : table().decode(row, 0, row.length);
  }

  private void put(RowKey key, byte @Nullable [] row, @Nullable Merge copying) {
    delta.put(key, row);
    if (copying != null) {
      copying.onWhole(key);
    }
    if (comparison != null) {
      comparison.onWhole(key);
    }
  }

  /** The stream's old row has nulls in place of the columns that it leaves out. */
  static void fill(@Nullable Object[] values, @Nullable Object[] older, boolean skipsNulls) {
    for (int i = 0; i < values.length; i++) {
      if (Change.UNCHANGED.equals(values[i]) && !(skipsNulls && older[i] == null)) {
        values[i] = older[i];
      }
    }
  }

  static boolean isComplete(@Nullable Object[] values) {
    for (Object value : values) {
      if (Change.UNCHANGED.equals(value)) {
        return false;
      }
    }
    return true;
  }

  static byte[] encode(@Nullable Object[] values) {
    byte[] row = Rows.encode(values);
    requireFit(row.length);
    return row;
  }

  private static void requireFit(int rowBytes) {
    if (rowBytes > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a row is larger than " + (MAX_ROW_BYTES >> 20) + " MB");
    }
  }

  RowKey key(@Nullable Object[] values) {
    return new RowKey(table().key(table().primaryKey(), values));
  }

  /** Only just after a seal. */
  void maybeStartUpkeep(Copier copier) {
    if (isCopied() && isConfirmed) {
      upkeep.maybeStart(copier, intake);
      discardDelta();
    }
  }

  /** Whether the next seal has to settle it although the catalog has not been read again. */
  boolean isAboutToChange() {
    return arrivals.hasTruncation() || upkeep.hasEnded();
  }

  boolean hasRowsToPurge() {
    return upkeep.hasKeysToPurge();
  }

  /** With the one that is being built. */
  List<Index> storedIndexes() {
    return upkeep.storedTable().indexes();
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

  /** Throws {@code SqlException} if it cannot be followed. */
  void serve() {
    Postponed later = postponed;
    if (later != null) {
      later.notCopied().forEach(this::apply);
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

  @Nullable Doubt doubt() {
    return doubt;
  }

  void setDoubt(@Nullable Doubt value) {
    doubt = value;
  }

  @Nullable Comparison comparison() {
    return comparison;
  }

  void beginComparison(Comparison begun) {
    comparison = begun;
  }

  /** If the table is still in doubt, another begins after the next seal. */
  void endComparison() {
    Doubt current = doubt;
    if (comparison != null) {
      comparison.end();
      comparison = null;
      doubt = current == null ? null : current.widened();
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
    return isCopied() && doubt == null && isConfirmed;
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
