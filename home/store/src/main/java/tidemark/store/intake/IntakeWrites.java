package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.ByteWriter;
import tidemark.core.Crew;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RowChange;
import tidemark.log.RowPatch;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.RowWrites.Write;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LeanRow;
import tidemark.store.rows.References;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;

/** What deltas mean for storage and for the log. */
final class IntakeWrites {
  /** Beyond this much in one batch, further tables are logged in outline. */
  private static final int MAX_LISTED_BYTES = 18 << 20;

  /**
   * Changes that share a seal with a draft are scattered, and would stretch its ranges over all.
   */
  private static final int MAX_LISTED_BESIDE_DRAFT_BYTES = 3 << 20;

  private static final int MAX_INLINE_BYTES = 4 << 20;

  /** About half a millisecond of look-ups, which is worth waking a thread for. */
  private static final int KEYS_PER_SLICE = 96;

  /**
   * What happens to one row.
   *
   * @param change with nulls in both rows for the long values that it leaves alone
   * @param kept those columns, as {@link Table#bit}s
   * @param stored the new row with its long values apart
   * @param longValues the writes and deletions of those that are stored apart
   */
  private record Step(
      RowKey key,
      RowChange change,
      boolean wasMarked,
      long kept,
      byte @Nullable [] stored,
      List<Write> longValues) {

    RowChange asLogged() {
      if (kept == 0) {
        return change;
      }
      return change.withOnly(
          new RowPatch(
              kept,
              Objects.requireNonNull(change.oldRow()),
              Objects.requireNonNull(change.newRow())));
    }
  }

  /** Some neighbouring keys' steps, with all that one thread can work out for them by itself. */
  private static final class Slice {
    final List<Step> steps;
    final RowWrites writes = new RowWrites();
    final List<RowKey> marked = new ArrayList<>();
    final ByteWriter records;
    long listedBytes;

    /** It is listed only while there is room in the log, which all slices of its table share. */
    Slice(Delta delta, List<Step> steps, @Nullable AtomicLong logRoom) {
      this.steps = steps;
      Table table = delta.table();
      // An outline's ranges come from the keys that are written, and a draft rewrites the marks.
      boolean mayKeepEntries = logRoom != null && delta.draft() == null;
      for (Step step : steps) {
        Indexing indexing =
            mayKeepEntries && step.change.oldRow() != null
                ? Indexing.ofUpdate(table, step.wasMarked)
                : Indexing.afresh(table, step.stored);
        step.longValues.forEach(writes::add);
        writes.add(step.change, step.stored, indexing);
        if (indexing != Indexing.COPIES && step.stored != null) {
          marked.add(step.key);
        }
        listedBytes += Footprint.listed(step.change);
      }
      writes.groupByIndex();
      boolean isListed = logRoom != null && logRoom.addAndGet(-listedBytes) >= 0;
      records = new ByteWriter(isListed ? (int) listedBytes : 0);
      if (isListed) {
        steps.forEach(step -> Frame.append(records, step.asLogged()));
      }
    }
  }

  private final Crew crew;
  private final SealRoom room;
  private final long commitTs;
  private final long closedTs;
  private final Allowance editBudget;
  private final long nowNanos;
  private final RowWrites writes = new RowWrites();
  private final List<Draft> drafts = new ArrayList<>();
  private final List<ByteWriter> listed = new ArrayList<>();
  private final List<LogRecord> besideDrafts = new ArrayList<>();
  private final List<Draft> loneDrafts = new ArrayList<>();
  private final List<Passing> passings = new ArrayList<>();
  private final List<Outline.Extent> extents = new ArrayList<>();
  private final List<Supplier<Outline>> outlines = new ArrayList<>();
  private CompletableFuture<List<LogRecord>> outlined =
      CompletableFuture.completedFuture(List.of());
  private final IdentityHashMap<LogRecord, LogRecord> patches = new IdentityHashMap<>();
  private long listedBytes;

  IntakeWrites(
      Crew crew, SealRoom room, long commitTs, long closedTs, Allowance editBudget, long nowNanos) {
    this.room = room;
    this.crew = crew;
    this.editBudget = editBudget;
    this.nowNanos = nowNanos;
    this.commitTs = commitTs;
    this.closedTs = closedTs;
  }

  /** A {@link Chunk} of rows that replace nothing but themselves. */
  static byte[] ofCopied(Delta delta, boolean isPrimaryOnly) {
    RowWrites writes = new RowWrites();
    delta.forEach(
        (key, row) ->
            addAfresh(delta.table(), key, Objects.requireNonNull(row), isPrimaryOnly, writes));
    return writes.inline(Crew.NONE);
  }

  private static void addAfresh(
      Table table, RowKey key, byte[] row, boolean isPrimaryOnly, RowWrites writes) {
    byte[] stored = stored(table, key, row, (at, value) -> writes.add(new Write(at, value)));
    if (isPrimaryOnly) {
      int id = table.primaryKey().id();
      writes.addEntry(id, key.bytes(), id, key.bytes(), stored, Indexing.afresh(table, stored));
    } else {
      writes.addEverywhere(table, key, row, stored);
    }
  }

  /**
   * A {@link Chunk} of rows that the table has already, for one more of its indexes.
   *
   * @param mayBeMarked whether a row must have no copy there
   */
  static byte[] ofIndexed(Delta delta, Index index, Predicate<RowKey> mayBeMarked) {
    Table table = delta.table();
    RowWrites writes = new RowWrites();
    for (RowKey key : delta.keys()) {
      byte[] row = delta.row(key);
      if (row != null) {
        byte[] image = LeanRow.isLean(row) ? LeanRow.decode(row).image() : row;
        byte[] indexKey = table.key(index, image, 0, image.length);
        byte[] stored = stored(table, key, row, (_, _) -> {});
        Indexing indexing = mayBeMarked.test(key) ? Indexing.REFERENCES : Indexing.afresh(stored);
        writes.addEntry(
            index.id(), indexKey, table.primaryKey().id(), key.bytes(), stored, indexing);
      }
    }
    return writes.inline(Crew.NONE);
  }

  static byte[] stored(
      Table table, RowKey key, byte[] row, BiConsumer<byte[], byte[]> onLongValue) {
    return row.length < LeanRow.LONG_BYTES
        ? row
        : lean(table, key, row).leaner(onLongValue).encode();
  }

  private static LeanRow lean(Table table, RowKey key, byte[] row) {
    return LeanRow.of(row, StorageKeys.of(table.primaryKey().id(), key.bytes()));
  }

  /** Any thread may use the head. Throws {@link UnstorableRows} if the seal's room runs out. */
  void add(Delta delta, Intake.Head head, boolean isLogged) {
    room.beginTable(delta.primaryIndexId());
    List<RowKey> keys = OrderedLookup.sorted(delta.keys());
    Draft draft = delta.draft();
    List<RowKey> overruled = draft == null ? List.of() : overrule(draft, keys, head);
    boolean isDrafted = draft != null && !draft.extent().isEmpty();
    boolean mayBeListed = isLogged && !isDrafted && !delta.isMostlyBulk();
    AtomicLong logRoom = mayBeListed ? new AtomicLong(MAX_LISTED_BYTES - listedBytes) : null;
    List<Slice> slices =
        crew.map(
            Crew.slices(keys, KEYS_PER_SLICE),
            some -> new Slice(delta, steps(delta, some, head), logRoom));
    room.requireFit();
    long bytes = slices.stream().mapToLong(slice -> slice.listedBytes).sum();
    boolean isListed = mayBeListed && listedBytes + bytes <= MAX_LISTED_BYTES;
    if (mayBeListed && !isListed) {
      slices = crew.map(slices, slice -> new Slice(delta, slice.steps, /* logRoom= */ null));
    }
    List<RowKey> marked = new ArrayList<>();
    for (Slice slice : slices) {
      writes.addAll(slice.writes);
      marked.addAll(slice.marked);
    }
    if (!isLogged) {
      addUnchanged(delta, slices);
      room.requireFit();
    }
    delta.setMarked(key -> Collections.binarySearch(marked, key, OrderedLookup.ORDER) >= 0);
    if (!isLogged) {
      return;
    }
    boolean netsToNothing = bytes == 0 && !isDrafted;
    Passing passing = delta.passing(commitTs);
    if (netsToNothing || passing.changedColumns() != 0) {
      passings.add(passing);
    }
    if (isListed) {
      listedBytes += bytes;
      slices.forEach(slice -> listed.add(slice.records));
    } else if (draft != null
        && isDrafted
        && bytes <= Math.min(MAX_LISTED_BESIDE_DRAFT_BYTES, MAX_LISTED_BYTES - listedBytes)) {
      listedBytes += bytes;
      slices.forEach(slice -> slice.steps.forEach(step -> besideDrafts.add(step.asLogged())));
      loneDrafts.add(draft);
      outlines.add(
          () ->
              new Outline(
                  inSeal(delta.firstTs()),
                  draft.extent(),
                  List.of(),
                  draft,
                  overruled,
                  editBudget,
                  nowNanos));
    } else if (!netsToNothing) {
      outline(delta, slices, overruled);
    }
  }

  /**
   * A copy may have got such a row only as far as the primary index, and leaves the rest to the
   * stream.
   */
  private void addUnchanged(Delta delta, List<Slice> slices) {
    if (slices.stream().mapToInt(slice -> slice.steps.size()).sum() == delta.size()) {
      return;
    }
    Set<RowKey> changed = new HashSet<>();
    slices.forEach(slice -> slice.steps.forEach(step -> changed.add(step.key)));
    delta.forEach(
        (key, row) -> {
          if (row != null
              && !LeanRow.isLean(row)
              && !changed.contains(key)
              && room.take(Footprint.guess(delta.table(), 0, row.length))) {
            addAfresh(delta.table(), key, row, /* isPrimaryOnly= */ false, writes);
          }
        });
  }

  private void outline(Delta delta, List<Slice> slices, List<RowKey> overruled) {
    List<RowChange> changes = new ArrayList<>();
    for (Slice slice : slices) {
      for (Step step : slice.steps) {
        changes.add(step.change);
        if (step.kept != 0) {
          patches.put(step.change, step.asLogged());
        }
      }
    }
    Draft draft = delta.draft();
    Outline.Extent extent = draft == null ? new Outline.Extent(delta.table()) : draft.extent();
    extents.add(extent);
    outlines.add(
        () ->
            new Outline(
                inSeal(delta.firstTs()), extent, changes, draft, overruled, editBudget, nowNanos));
  }

  /** Puts back the head's rows over what was drafted for these keys, and gives those that were. */
  private List<RowKey> overrule(Draft draft, List<RowKey> keys, Intake.Head head) {
    drafts.add(draft);
    List<RowKey> overruled = new ArrayList<>();
    for (RowKey key : keys) {
      if (draft.takeBack(key, writes)) {
        overruled.add(key);
        byte[] row = head.row(draft.table(), key);
        if (row != null) {
          byte[] stored = Objects.requireNonNull(head.storedRow(draft.table(), key));
          writes.addEverywhere(
              draft.table(), key, row, stored(draft.table(), key, stored, (_, _) -> {}));
        }
      }
    }
    return overruled;
  }

  List<Draft> drafts() {
    return drafts;
  }

  boolean isBulk() {
    return !outlines.isEmpty();
  }

  /** Whether the rows are too many to ride with their seal. */
  boolean needsStaging() {
    return isBulk() || !drafts.isEmpty() || writes.bytes() > MAX_INLINE_BYTES;
  }

  byte[] inline() {
    return writes.inline(crew);
  }

  /** Packs the rows for staging. The outlines are drawn up on another thread meanwhile. */
  SortedChunks freeze(int chunkBytes) {
    CompletableFuture<List<Outline>> drawn =
        CompletableFuture.supplyAsync(() -> outlines.stream().map(Supplier::get).toList());
    List<SortedChunks> runs = new ArrayList<>();
    drafts.forEach(draft -> runs.addAll(draft.unstaged()));
    runs.add(writes.pack(chunkBytes));
    SortedChunks run = Runs.merge(runs, chunkBytes);
    extents.forEach(extent -> extent.cover(run));
    loneDrafts.forEach(draft -> draft.extent().cover(Runs.merge(draft.unstaged(), chunkBytes)));
    outlined =
        drawn.thenApply(all -> all.stream().flatMap(each -> each.records(commitTs)).toList());
    return run;
  }

  void appendRecords(ByteWriter out) {
    listed.forEach(part -> out.raw(part.array(), 0, part.size()));
    passings.forEach(passing -> Frame.append(out, passing));
    outlined.join().forEach(record -> Frame.append(out, patches.getOrDefault(record, record)));
    besideDrafts.forEach(record -> Frame.append(out, record));
  }

  private List<Step> steps(Delta delta, List<RowKey> keys, Intake.Head head) {
    if (!room.take(0)) {
      return List.of();
    }
    List<Step> steps = new ArrayList<>(keys.size());
    for (RowKey key : keys) {
      Step step = step(delta, key, head);
      if (step != null) {
        if (!room.take(Footprint.of(step.change))) {
          return List.of();
        }
        steps.add(step);
      }
    }
    return steps;
  }

  /** A change may be older than this seal, and the token of a seal's last commit lies beyond it. */
  private long inSeal(long ts) {
    return Math.clamp(ts, commitTs, closedTs);
  }

  private @Nullable RowChange change(
      Delta delta, RowKey key, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    RowChange change = RowWrites.change(commitTs, delta.table(), key, oldRow, newRow);
    return change == null ? null : change.withFirstTs(inSeal(delta.firstTs(key)));
  }

  private @Nullable Step step(Delta delta, RowKey key, Intake.Head head) {
    Table table = delta.table();
    byte[] newRow = delta.row(key);
    byte[] entry = head.primaryEntry(table, key);
    boolean wasMarked = entry != null && References.isMarked(entry);
    byte[] oldRow = entry == null ? null : References.unmarked(entry);
    if (isShort(oldRow) && isShort(newRow)) {
      RowChange change = change(delta, key, oldRow, newRow);
      return change == null ? null : new Step(key, change, wasMarked, 0, newRow, List.of());
    }
    LeanRow old = oldRow == null ? null : lean(table, key, oldRow);
    LeanRow now = newRow == null ? null : lean(table, key, newRow);
    byte[] oldImage = null;
    if (old != null && now != null && old.apart().keySet().equals(now.apart().keySet())) {
      oldImage = old.image();
    } else if (old != null) {
      byte[] whole = Objects.requireNonNull(head.row(table, key));
      oldImage = now == null ? whole : now.imageOf(whole);
    }
    RowChange change = change(delta, key, oldImage, now == null ? null : now.image());
    if (change == null) {
      return null;
    }
    List<Write> longValues = new ArrayList<>();
    LeanRow stored =
        now == null ? null : now.leaner((at, value) -> longValues.add(new Write(at, value)));
    if (old != null) {
      for (int column : old.leaner((_, _) -> {}).apart().keySet()) {
        if (stored == null || !stored.apart().containsKey(column)) {
          longValues.add(new Write(old.keyOf(column), Layer.DELETED));
        }
      }
    }
    long kept =
        now == null
            ? 0
            : now.apart().keySet().stream().mapToLong(Table::bit).reduce(0, (a, b) -> a | b);
    return new Step(
        key, change, wasMarked, kept, stored == null ? null : stored.encode(), longValues);
  }

  private static boolean isShort(byte @Nullable [] row) {
    return row == null || (row.length < LeanRow.LONG_BYTES && !LeanRow.isLean(row));
  }
}
