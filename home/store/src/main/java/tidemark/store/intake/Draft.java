package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Keys;
import tidemark.log.RowChange;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.LeanRow;
import tidemark.store.rows.Packer;
import tidemark.store.rows.SortedChunks;

/**
 * Many rows of one table, made ready for a seal while other seals go on. Their old rows are looked
 * up, and their writes are sorted and sent to the replicas, so the seal has little more to do than
 * name them. One thread at a time may use it, until it is laid in a {@link Delta}; then any may
 * read it.
 *
 * <p>Nothing is locked. A row that another seal changes meanwhile becomes <i>loose</i>: the last
 * seal takes it by the ordinary way, and takes back what was drafted for it. So do rows with long
 * values, and the first few new rows, which edits could not bring to the sites.
 */
public final class Draft implements AutoCloseable {
  private static final int FILTER_BITS = 1 << 26;
  private static final int MIN_RUN_BYTES = 1 << 20;

  /** Each run slows the store until it is folded in, and what is in none delays the seal. */
  private static final int STAGED_PER_UNSTAGED = 5;

  private static final int MAX_LOOSE_INSERT_BYTES = 256 << 10;

  private static final int KEYS_PER_SLICE = 1_500;

  /** So many pieces are worked on at a time, by all drafts together. Each uses every core. */
  private static final Semaphore PIECES = new Semaphore(4);

  /** The pair is null if either row is long. */
  private record Step(
      RowKey key,
      boolean isNew,
      byte @Nullable [] newRow,
      @Nullable RowChange change,
      byte @Nullable [] pair,
      boolean wasDrafted) {}

  /** Sends a run to the replicas, and gives its id. */
  interface Stager {
    long stage(SortedChunks run) throws InterruptedException;
  }

  private final Intake intake;
  private final Stager stager;
  private final Table table;
  private final int chunkBytes;
  private final Delta loose;
  private final Outline.Extent extent;

  /** The deltas that have been sent since it last looked. Guarded by the intake. */
  final List<Delta> overtaking = new ArrayList<>();

  /** As {@link RowPairs}, oldest first. Each staged run has one, and then each unstaged one. */
  private final List<SortedChunks> pairs = new ArrayList<>();

  private final List<SortedChunks> unstaged = new ArrayList<>();
  private final List<Long> runIds = new ArrayList<>();

  /** Spares most keys a search of every run. */
  private final BitSet filter = new BitSet();

  private long stagedBytes;

  private long looseInsertBytes;
  private boolean isLaid;

  Draft(Intake intake, Table table, int chunkBytes) {
    this(intake, table, chunkBytes, intake::stageAhead);
  }

  Draft(Intake intake, Table table, int chunkBytes, Stager stager) {
    this.stager = stager;
    this.intake = intake;
    this.table = table;
    this.chunkBytes = chunkBytes;
    loose = new Delta(table);
    extent = new Outline.Extent(table);
  }

  /** Takes whole rows and deletions, which replace any that it has for their keys. */
  public void add(Delta rows) throws InterruptedException {
    var _ = add(rows, _ -> true);
  }

  /** Likewise, but gives up, and returns false, once its {@link #bytes} are refused. */
  public boolean add(Delta rows, LongPredicate hasRoom) throws InterruptedException {
    catchUp();
    List<List<RowKey>> slices =
        OrderedLookup.sorted(rows.keys()).stream()
            .gather(Gatherers.windowFixed(KEYS_PER_SLICE))
            .toList();
    while (!slices.isEmpty()) {
      PIECES.acquire();
      try {
        slices = addPiece(slices, rows);
      } finally {
        PIECES.release();
      }
      if (!hasRoom.test(bytes())) {
        return false;
      }
      if (bytes(unstaged) >= Math.max(MIN_RUN_BYTES, stagedBytes / STAGED_PER_UNSTAGED)) {
        stage();
      }
    }
    return true;
  }

  /** Takes the start of each slice, as far as a piece's memory goes, and gives what is left. */
  private List<List<RowKey>> addPiece(List<List<RowKey>> slices, Delta rows) {
    AtomicLong room = new AtomicLong(Footprint.PIECE_BYTES);
    List<List<Step>> steps;
    try (Intake.Head head = intake.head()) {
      steps = slices.parallelStream().map(slice -> lookUp(slice, rows, head, room)).toList();
    }
    RowWrites writes = new RowWrites();
    Packer packer = new Packer(RowPairs.CHUNK_BYTES);
    steps.forEach(slice -> slice.forEach(step -> add(step, writes, packer)));
    pairs.add(packer.finish());
    unstaged.add(writes.pack(chunkBytes));
    return IntStream.range(0, slices.size())
        .mapToObj(i -> slices.get(i).subList(steps.get(i).size(), slices.get(i).size()))
        .filter(rest -> !rest.isEmpty())
        .toList();
  }

  private List<Step> lookUp(List<RowKey> keys, Delta rows, Intake.Head head, AtomicLong room) {
    List<Step> steps = new ArrayList<>();
    if (room.get() > 0) {
      head.forEachStoredRow(
          table,
          keys,
          (key, oldRow) -> {
            Step step = step(key, oldRow, rows.row(key));
            steps.add(step);
            return step.change == null || room.addAndGet(-Footprint.of(step.change)) > 0;
          });
    }
    return steps;
  }

  private Step step(RowKey key, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    if (isLong(oldRow) || isLong(newRow)) {
      return new Step(key, oldRow == null, newRow, null, null, false);
    }
    RowChange change = RowWrites.change(0, table, key, oldRow, newRow);
    return new Step(
        key, oldRow == null, newRow, change, RowPairs.pair(oldRow, newRow), isDrafted(key));
  }

  private void add(Step step, RowWrites writes, Packer packer) {
    RowKey key = step.key;
    byte[] newRow = step.newRow;
    if (step.pair == null || loose.covers(key)) {
      loose.put(key, newRow);
      return;
    }
    if (step.isNew && newRow != null && looseInsertBytes < MAX_LOOSE_INSERT_BYTES) {
      looseInsertBytes += newRow.length + 16;
      loose.put(key, newRow);
      return;
    }
    boolean wasDrafted = step.wasDrafted && takeBack(key, writes);
    RowChange change = step.change;
    if (change != null) {
      writes.add(change, newRow, Indexing.afresh(table, newRow));
      extent.add(change);
    } else if (wasDrafted && newRow != null) {
      writes.addEverywhere(table, key, newRow, newRow);
    }
    // A row that is no different is kept too, in case another seal changes it.
    packer.add(key.bytes(), step.pair);

    long hash = hash(key);
    filter.set((int) hash & (FILTER_BITS - 1));
    filter.set((int) (hash >>> Integer.SIZE) & (FILTER_BITS - 1));
  }

  private static boolean isLong(byte @Nullable [] row) {
    return row != null && (row.length >= LeanRow.LONG_BYTES || LeanRow.isLean(row));
  }

  /** Deletes what has been drafted for a key, and tells whether anything has. */
  boolean takeBack(RowKey key, RowWrites writes) {
    byte[] pair = pair(key);

    byte[] drafted = pair == null ? null : RowPairs.newRow(pair);
    if (drafted != null) {
      writes.deleteEverywhere(table, key, drafted);
    }
    return pair != null;
  }

  private void stage() throws InterruptedException {
    List<SortedChunks> latest = pairs.subList(runIds.size(), pairs.size());
    SortedChunks merged = Runs.merge(latest, RowPairs.CHUNK_BYTES);
    latest.clear();
    pairs.add(merged);
    SortedChunks run = Runs.merge(unstaged, chunkBytes);
    unstaged.clear();
    extent.cover(run);
    stagedBytes += run.bytes();
    runIds.add(stager.stage(run));
  }

  /** Loosens the rows that other seals have changed. It keeps their deltas until then. */
  public void catchUp() {
    for (Delta later : intake.takeOvertaking(this)) {
      if (later.primaryIndexId() == table.primaryKey().id()) {
        later.keys().stream().filter(this::isDrafted).forEach(this::loosen);
        Draft other = later.draft();
        if (other != null) {
          draftedAmong(other.pairs).forEach(this::loosen);
        }
      }
    }
  }

  private void loosen(RowKey key) {
    if (!loose.covers(key)) {
      loose.put(key, row(key));
    }
  }

  /**
   * A repair has several drafts at a time, and no seal closes while one is held against the rest.
   */
  private List<RowKey> draftedAmong(List<SortedChunks> runs) {
    return runs.stream()
        .flatMap(run -> run.chunks().stream())
        .filter(this::overlaps)
        .toList()
        .parallelStream()
        .flatMap(
            chunk ->
                IntStream.range(0, chunk.size())
                    .mapToObj(i -> new RowKey(chunk.key(i)))
                    .filter(this::isDrafted))
        .toList();
  }

  private boolean overlaps(Chunk chunk) {
    byte[] last = chunk.key(chunk.size() - 1);
    return !Runs.forEach(
        pairs, chunk.key(0), Arrays.copyOf(last, last.length + 1), (_, _) -> false);
  }

  public boolean covers(RowKey key) {
    return loose.covers(key) || isDrafted(key);
  }

  boolean isDrafted(RowKey key) {
    return pair(key) != null;
  }

  /** Null if the row is deleted, or is not here. */
  byte @Nullable [] row(RowKey key) {
    if (loose.covers(key)) {
      return loose.row(key);
    }
    byte[] pair = pair(key);
    return pair == null ? null : RowPairs.newRow(pair);
  }

  private byte @Nullable [] pair(RowKey key) {
    long hash = hash(key);
    return filter.get((int) hash & (FILTER_BITS - 1))
            && filter.get((int) (hash >>> Integer.SIZE) & (FILTER_BITS - 1))
        ? Runs.get(pairs, key.bytes())
        : null;
  }

  private static long hash(RowKey key) {
    return Keys.hash(key.bytes(), 0, key.bytes().length);
  }

  /** Those that the seal will have to take one by one. */
  public int looseRows() {
    return loose.size();
  }

  /** About the memory that it takes, here and in each replica. */
  public long bytes() {
    return loose.bytes() + bytes(pairs) + stagedBytes + bytes(unstaged);
  }

  private static long bytes(List<SortedChunks> runs) {
    return runs.stream().mapToLong(SortedChunks::bytes).sum();
  }

  /** Gives its loose rows. From now on the intake closes it, after the next seal. */
  Delta lay() {
    catchUp();
    isLaid = true;
    intake.onLaid(this);
    return loose;
  }

  Table table() {
    return table;
  }

  Outline.Extent extent() {
    return extent;
  }

  List<SortedChunks> pairs() {
    return pairs;
  }

  List<SortedChunks> unstaged() {
    return unstaged;
  }

  List<Long> runIds() {
    return runIds;
  }

  /** Has the replicas forget it, unless it has been laid in a delta. */
  @Override
  public void close() {
    if (!isLaid) {
      intake.abandon(this);
    }
  }
}
