package tidemark.postgres.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.postgres.catalog.ColumnTypes.Carried;
import tidemark.postgres.catalog.ColumnTypes.Decoder;
import tidemark.postgres.catalog.RowBasis;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.stream.Change;
import tidemark.postgres.stream.ColumnLayout;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Footprint;
import tidemark.store.intake.RowKey;

/**
 * What the stream has done to one table since the last seal. Rows in a new layout arrive before the
 * catalog has been read, so nothing is decoded until the seal knows what the table has become.
 */
final class Arrivals {
  /**
   * A change, in the table's present layout.
   *
   * @param ts the token of its commit's end
   * @param isExact false if only its keys can be relied on
   * @param isListed as {@link BulkBudget} has decided
   * @param bytes about the memory that it takes
   * @param whole null unless it gives a whole row, and takes none away
   */
  record Decoded(
      int xid,
      long ts,
      Change.Images images,
      boolean isExact,
      boolean isListed,
      long bytes,
      @Nullable Whole whole) {}

  /** A row as it is stored. */
  record Whole(RowKey key, byte[] row) {}

  /** No seal can close meanwhile, so a large commit is decoded on every core, in batches. */
  private static final int BATCH_BYTES = 2 << 20;

  private static final int PARALLEL_ROWS = 4_000;

  /** What a decoded value takes beside its bytes. */
  static final int VALUE_BYTES = 32;

  private record Entry(int xid, long ts, Change change, boolean isListed) {}

  /** The slots of a layout's columns, and those that were added after it. */
  private record Placing(StreamedColumns columns, List<Integer> absent) {}

  /** The stream describes a table again after any change, so one description has one meaning. */
  private record Known(ColumnLayout layout, StreamedColumns columns) {}

  /**
   * The labels that have come since a basis may have had other names at first.
   *
   * @param xid that of a heartbeat after which they have had their present ones
   */
  private record NewLabels(RowBasis since, int xid) {
    boolean mayMislead(int writer) {
      return writer - xid < 0;
    }
  }

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final ArrayDeque<Supplier<Decoded>> decoded = new ArrayDeque<>();
  private final Map<Long, Known> known = new HashMap<>();

  /** If there is a draft, the entries come before it, and these after. */
  private final ArrayDeque<Entry> afterDraft = new ArrayDeque<>();

  private TableDrafts.@Nullable Drafted drafted;
  private long draftedTs;
  private boolean isTooMuch;
  private Map<Long, Integer> truncated = new HashMap<>();
  private long bytes;

  /** Null unless a transaction that was open when an enum gained labels may yet commit. */
  private @Nullable NewLabels newLabels;

  /** Gives the memory that this adds. */
  long add(int xid, long ts, Change change, boolean isListed) {
    long before = bytes;
    if (change.isTruncation()) {
      long heap = change.layout().table();
      truncated.put(heap, xid);
      forgoDraft();
      entries.removeIf(entry -> entry.change.layout().table() == heap);
      bytes = entries.stream().mapToLong(entry -> entry.change.bytes()).sum();
    } else {
      (drafted == null ? entries : afterDraft).add(new Entry(xid, ts, change, isListed));
      bytes += change.bytes();
    }
    return bytes - before;
  }

  /** Likewise. A seal takes one draft of a table at most. */
  long add(TableDrafts.Drafted later, long ts) {
    long before = bytes;
    forgoDraft();
    drafted = later;
    draftedTs = ts;
    return bytes - before;
  }

  long draftedTs() {
    return draftedTs;
  }

  /** Null if there is none that is of use, and then the entries are all there is. */
  TableDraft.@Nullable Done finishDraft(MirroredTable table) {
    TableDraft.Done done = drafted == null ? null : drafted.work().finish(table);
    if (done == null) {
      forgoDraft();
    }
    return done;
  }

  private void forgoDraft() {
    if (drafted != null) {
      List<Change> changes = drafted.changes().get();
      isTooMuch |= changes == null;
      passDraft(changes == null ? List.of() : changes);
    }
  }

  /** Goes on with these changes in its place. False if they have been cleared meanwhile. */
  boolean passDraft(List<Change> changes) {
    if (drafted == null) {
      return false;
    }
    for (Change change : changes) {
      entries.add(new Entry(drafted.xid(), draftedTs, change, /* isListed= */ false));
      bytes += change.bytes();
    }
    entries.addAll(afterDraft);
    afterDraft.clear();
    drafted = null;
    return true;
  }

  /** Whether changes are missing, whose draft was of no use. */
  boolean isTooMuch() {
    return isTooMuch;
  }

  /** Takes the basis without its {@link RecentLabels}, and the last seal's heartbeat. */
  void resumeLabels(RowBasis basis, int heartbeatXid) {
    newLabels = new NewLabels(basis, heartbeatXid);
  }

  /** Takes what the seal of a heartbeat has found in the catalog. */
  void noteLabels(RowFate fate, int heartbeatXid) {
    if (fate.isAlteration() && new Labels(fate.after()).differFrom(fate.before())) {
      newLabels = new NewLabels(newLabels == null ? fate.before() : newLabels.since, heartbeatXid);
    }
  }

  boolean hasNewLabels() {
    return newLabels != null;
  }

  /** Every transaction before the horizon has been sealed. */
  void onHorizon(Horizon horizon) {
    if (newLabels != null && !newLabels.mayMislead((int) horizon.xid())) {
      newLabels = null;
    }
  }

  long bytes() {
    return bytes;
  }

  int size() {
    return entries.size() + afterDraft.size();
  }

  /** How many changes of it there are. It errs high. */
  long countFor(long heap) {
    return drafted != null
        ? Long.MAX_VALUE
        : entries.stream().filter(entry -> entry.change.layout().table() == heap).count();
  }

  boolean hasTruncation() {
    return !truncated.isEmpty();
  }

  /**
   * The partitions whose stored rows are gone, and by which transaction. The changes that are left
   * of them came later.
   */
  Map<Long, Integer> takeTruncated() {
    Map<Long, Integer> taken = truncated;
    truncated = new HashMap<>();
    return taken;
  }

  void clear() {
    entries.clear();
    afterDraft.clear();
    drafted = null;
    isTooMuch = false;
    decoded.clear();
    bytes = 0;
  }

  /**
   * Decodes by a form that is not being altered, on any thread. It throws {@code SqlException} for
   * a change in another layout.
   */
  static Function<Change, Change.Images> unalteredDecoder(TableForm form) {
    RowBasis basis = form.kept().basis();
    List<Decoder> decoders = form.decoders();
    Parts parts = form.parts();
    Labels labels = new Labels(basis);
    List<Carried> carried = form.stored().source().columns();
    Map<Long, Known> placed = new ConcurrentHashMap<>();
    return change -> {
      ColumnLayout layout = change.layout();
      Known known = placed.get(layout.table());
      if (known == null || !known.layout.equals(layout)) {
        Heap heap = basis.heap(layout.table());
        StreamedColumns columns =
            heap == null ? null : StreamedColumns.of(layout, heap, heap, basis.key());
        if (columns == null || !columns.isExact()) {
          throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "its columns are changing");
        }
        known = new Known(layout, columns);
        placed.put(layout.table(), known);
      }
      Change.Images images = change.decode(known.columns.slots(), decoders);
      if (images.after() != null) {
        if (!labels.cover(images.after(), carried)) {
          throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "its labels are changing");
        }
        parts.mark(images.after(), layout.table());
      }
      return images;
    };
  }

  /** Takes out the changes, in order. */
  final class Decoding {
    private final RowFate fate;
    private final Snapshot catalogSnapshot;
    private final Table table;
    private final List<Decoder> decoders;
    private final Parts parts;
    private final boolean isAltered;
    private final boolean isKeyless;
    private final IdentityHashMap<ColumnLayout, Placing> placings = new IdentityHashMap<>();

    private final List<Carried> carried;
    private final Labels labels;

    /** Null unless there are new ones. */
    private final @Nullable Labels oldLabels;

    /** The snapshot is that of the later basis, which must still hold after the last change. */
    Decoding(RowFate fate, Snapshot catalogSnapshot, TableForm form) {
      this.fate = fate;
      this.catalogSnapshot = catalogSnapshot;
      table = form.stored().table();
      decoders = form.decoders();
      parts = form.parts();
      isKeyless = form.stored().source().isKeyless();
      isAltered = fate.isAlteration();
      carried = form.stored().source().columns();
      labels = new Labels(fate.after());
      oldLabels = newLabels == null ? null : labels.before(newLabels.since);
      if (isAltered) {
        entries.stream().filter(this::followsCatalog).forEach(this::placeAsNow);
      }
    }

    private boolean followsCatalog(Entry entry) {
      return !catalogSnapshot.sees(entry.xid);
    }

    /**
     * A writer cannot overlap a change of the columns, so one that ended later also began later.
     */
    private void placeAsNow(Entry entry) {
      ColumnLayout layout = entry.change.layout();
      Heap now = fate.after().heap(layout.table());
      if (now != null && !placings.containsKey(layout) && fate.isFollowed(now.oid())) {
        StreamedColumns columns = StreamedColumns.of(layout, now, now, fate.after().key());
        if (columns != null) {
          placings.put(layout, new Placing(columns, List.of()));
        }
      }
    }

    /** Null at the end. Throws {@code SqlException} if a change cannot be followed. */
    @Nullable Decoded next() {
      if (decoded.isEmpty()) {
        List<Supplier<Decoded>> batch = new ArrayList<>();
        for (long taken = 0; taken < BATCH_BYTES && !entries.isEmpty(); ) {
          Entry entry = entries.remove();
          bytes -= entry.change.bytes();
          Placing placing = placing(entry.change.layout());
          if (placing != null) {
            batch.add(() -> decode(entry, placing));
            taken += entry.change.bytes();
          }
        }
        AtomicLong room = new AtomicLong(Footprint.PIECE_BYTES);
        decoded.addAll(
            (batch.size() < PARALLEL_ROWS ? batch.stream() : batch.parallelStream())
                .map(change -> decodeAhead(change, room))
                .toList());
      }
      Supplier<Decoded> next = decoded.poll();
      return next == null ? null : next.get();
    }

    /** A row may be far larger than its message, as when a new column has a long default. */
    private Supplier<Decoded> decodeAhead(Supplier<Decoded> change, AtomicLong room) {
      if (room.get() <= 0) {
        return change;
      }
      Decoded done = change.get();
      room.addAndGet(-done.bytes);
      return () -> done;
    }

    private Decoded decode(Entry entry, Placing placing) {
      Change.Images images = entry.change.decode(placing.columns.slots(), decoders);
      @Nullable Object[] after = images.after();
      boolean isExact = placing.columns.isExact();
      if (after != null) {
        // A label may have been renamed since it was written, even before any reading had it.
        isExact &=
            labels.cover(after, carried)
                && (oldLabels == null
                    || !Objects.requireNonNull(newLabels).mayMislead(entry.xid)
                    || oldLabels.cover(after, carried));
        placing.absent.forEach(slot -> after[slot] = table.columns().get(slot).missingValue());
        parts.mark(after, entry.change.layout().table());
      }
      Whole whole =
          after == null || images.before() != null || isKeyless || !RowWriter.isComplete(after)
              ? null
              : new Whole(
                  new RowKey(table.key(table.primaryKey(), after)), MirroredTable.encode(after));
      long bytes =
          entry.change.bytes()
              + (long) VALUE_BYTES * decoders.size()
              + (whole == null ? 0 : whole.row.length);
      return new Decoded(entry.xid, entry.ts, images, isExact, entry.isListed, bytes, whole);
    }

    /** Null if the partition has gone, or is yet to be read. */
    @SuppressWarnings("ReferenceEquality")
    private @Nullable Placing placing(ColumnLayout layout) {
      Placing placing = placings.get(layout);
      Known earlier = known.get(layout.table());
      boolean isKnown = earlier != null && earlier.layout == layout;
      if (placing == null) {
        if (!fate.isFollowed(layout.table())) {
          return null;
        }
        StreamedColumns columns = isKnown ? Objects.requireNonNull(earlier).columns : place(layout);
        placing = new Placing(columns, isAltered ? absentFrom(columns) : List.of());
        placings.put(layout, placing);
      }
      if (!isKnown && placing.columns.isExact()) {
        known.put(layout.table(), new Known(layout, placing.columns));
      }
      return placing;
    }

    private StreamedColumns place(ColumnLayout layout) {
      StreamedColumns columns =
          StreamedColumns.of(
              layout,
              Objects.requireNonNull(fate.before().heap(layout.table())),
              Objects.requireNonNull(fate.after().heap(layout.table())),
              fate.after().key());
      if (columns == null) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED, "its columns or its key are changing");
      }
      return columns;
    }

    private List<Integer> absentFrom(StreamedColumns columns) {
      return IntStream.range(fate.before().slots().size(), decoders.size())
          .filter(slot -> IntStream.of(columns.slots()).noneMatch(placed -> placed == slot))
          .boxed()
          .toList();
    }
  }
}
