package tidemark.postgres.mirror;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.postgres.catalog.Translation;
import tidemark.postgres.catalog.Translation.Stored;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.ColumnLayout;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Delta;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/** One copy of a table in the store, and what the stream has done to it since the last seal. */
final class MirroredTable {
  private static final int MAX_ROW_BYTES = 8 << 20;

  /** Where a leaf's columns go, for as long as the stream describes it in this way. */
  private record Mapping(ColumnLayout layout, int[] positions) {}

  private final Intake intake;
  private final UUID shape;
  private final Table table;
  private final List<Decoder> decoders;
  private final Map<Long, Mapping> mappings = new HashMap<>();
  private volatile Stored stored;
  private Delta delta;

  /** Null once it has been copied. */
  private volatile @Nullable Merge merge;

  /** Null unless it is keyless, and not yet served. */
  private volatile @Nullable Postponed postponed;

  /** Null unless its rows may differ from PostgreSQL's. */
  private volatile @Nullable Doubt doubt;

  private @Nullable Comparison comparison;
  private long wrongRows;

  private volatile String progress = "about to start";

  private MirroredTable(Intake intake, Stored stored) {
    this.intake = intake;
    this.stored = stored;
    shape = Objects.requireNonNull(stored.source().shape());
    table = Translation.table(stored);
    decoders = stored.source().columns().stream().map(Carried::decoder).toList();
    delta = new Delta(table);
  }

  static MirroredTable served(Intake intake, Followable source, Kept kept) {
    return new MirroredTable(intake, new Stored(source.withKeys(kept.keys()), kept.indexIds()));
  }

  static MirroredTable toCopy(Intake intake, Followable source, long maxBytes) {
    List<Integer> ids = source.keys().stream().map(_ -> intake.newIndexId()).toList();
    MirroredTable table = new MirroredTable(intake, new Stored(source, ids));
    table.merge = new Merge(intake, maxBytes);
    table.postponed = source.isKeyless() ? new Postponed(maxBytes / 4) : null;
    return table;
  }

  /** Takes up new names and rights. The shape is the same. */
  void describeAs(Followable source) {
    Followable old = stored.source();
    if (!source.leaves().equals(old.leaves()) || !Objects.equals(source.shape(), old.shape())) {
      endComparison();
    }
    stored = new Stored(source.withKeys(stored.source().keys()), stored.indexIds());
  }

  boolean hasKeysOf(Followable source) {
    Function<Followable, Set<List<Integer>>> columns =
        each -> each.keys().stream().map(Followable.IndexKey::columns).collect(Collectors.toSet());
    return columns.apply(source).equals(columns.apply(stored.source()));
  }

  /** Gives the memory that this adds. Throws {@code SqlException} if it cannot be followed. */
  long apply(int xid, Change change) {
    Postponed later = postponed;
    if (later != null) {
      later.add(xid, change);
      return 0;
    }
    return apply(change);
  }

  private long apply(Change change) {
    long bytesBefore = delta.bytes();
    Change.Images images = change.decode(positions(change.layout()), decoders);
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
    return delta.bytes() - bytesBefore;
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
    @Nullable Object[] known = knownValues(oldKey, null);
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
    delta.put(newKey, encode(after));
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
    return Arrays.equals(kept, read);
  }

  byte @Nullable [] row(RowKey key) {
    return delta.covers(key) ? delta.row(key) : intake.row(table, key);
  }

  private @Nullable Object @Nullable [] knownValues(RowKey key, @Nullable Merge copying) {
    @Nullable Object[] partial = copying == null ? null : copying.partial(key);
    if (partial != null) {
      return partial;
    }
    byte[] row = row(key);
    return row == null ? null : Rows.decode(row);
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

  private static boolean isComplete(@Nullable Object[] values) {
    for (Object value : values) {
      if (Change.UNCHANGED.equals(value)) {
        return false;
      }
    }
    return true;
  }

  static byte[] encode(@Nullable Object[] values) {
    byte[] row = Rows.encode(values);
    if (row.length > MAX_ROW_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a row is larger than " + (MAX_ROW_BYTES >> 20) + " MB");
    }
    return row;
  }

  RowKey key(@Nullable Object[] values) {
    return new RowKey(table.key(table.primaryKey(), values));
  }

  /** A schema change that is undone between two seals shows only here. */
  @SuppressWarnings("ReferenceEquality")
  private int[] positions(ColumnLayout layout) {
    Mapping known = mappings.get(layout.table());
    if (known != null && known.layout == layout) {
      return known.positions;
    }
    Followable source = stored.source();
    Leaf leaf =
        source.leaves().stream()
            .filter(each -> each.table().oid() == layout.table())
            .findAny()
            .orElseThrow();
    List<Attribute> columns = leaf.table().columns();
    List<Integer> streamed =
        IntStream.range(0, columns.size())
            .filter(i -> !columns.get(i).isGenerated())
            .boxed()
            .toList();
    List<Long> types = streamed.stream().map(i -> columns.get(i).type()).toList();
    List<Integer> inRoot = streamed.stream().map(leaf.positions()::get).toList();
    Set<Integer> key =
        source.keyColumns().stream().map(inRoot::indexOf).collect(Collectors.toSet());
    if (Collections.indexOfSubList(layout.types(), types) != 0
        || (layout.identity() != null && !layout.identity().equals(key))) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "its columns or its key are changing");
    }
    int[] positions = inRoot.stream().mapToInt(Integer::intValue).toArray();
    mappings.put(layout.table(), new Mapping(layout, positions));
    return positions;
  }

  void discardDelta() {
    delta = new Delta(table);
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
    return stored.source().isKeyless();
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
    return isCopied() && doubt == null;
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

  UUID shape() {
    return shape;
  }

  Stored stored() {
    return stored;
  }

  Kept kept() {
    return new Kept(shape, stored.source().keys(), stored.indexIds());
  }

  String name() {
    return stored.source().table().name().toString();
  }

  Table table() {
    return table;
  }

  List<Decoder> decoders() {
    return decoders;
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
