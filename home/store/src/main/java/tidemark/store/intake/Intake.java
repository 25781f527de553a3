package tidemark.store.intake;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogPatch;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Environment;
import tidemark.store.rows.Layer;
import tidemark.store.rows.LayeredRows;
import tidemark.store.rows.LeanRow;
import tidemark.store.rows.MergedCursor;
import tidemark.store.rows.References;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.Storage;
import tidemark.store.rows.StorageKeys;
import tidemark.store.rows.StoreErrors;
import tidemark.store.rows.StoreLimits;
import tidemark.store.rows.View;
import tidemark.store.state.LogEntry;
import tidemark.store.state.LogEntry.Batch;
import tidemark.store.state.LogEntry.Mirrored;
import tidemark.store.state.Meta;
import tidemark.store.state.ReplicatedLog;

/**
 * The door by which an {@link Upstream}'s rows enter the store, for one tenure. Any thread may use
 * it, but only one may seal. Once the tenure is over every method throws 57P03.
 *
 * <p>Its head is the state after all that it has been given, durable or not. A table is copied into
 * indexes that no catalog names yet, so copied rows need no log records, and their batches close no
 * new timestamp.
 */
public final class Intake {
  private static final int MAX_IN_FLIGHT = 16;
  private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

  /** Copies leave room, since each seal waits for the batches ahead of it. */
  private static final int MAX_COPIES_IN_FLIGHT = 5;

  /** Copies hold up nothing while they are this small together, and share a batch. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int INDEXED_BYTES_PER_BATCH = 512 << 10;
  private static final int STAGED_CHUNKS_PER_BATCH = 4;
  private static final long CLOCK_PERIOD_MICROS = 200_000;
  private static final int MAX_STORED_PATCHES = 256;
  private static final byte[] NONE = {};

  private record Sent(List<Delta> deltas, int bytes, long nanos, LongConsumer onApplied) {}

  private final long tenure;
  private final Environment environment;
  private final StoreLimits limits;
  private final Consumer<byte[]> log;
  private final ReplicatedLog replicas;
  private final Storage storage;
  private final long lineage;

  /** It belongs to the thread that seals. */
  private final SplittableRandom histories;

  /** That of the last {@link Clock}. It belongs to the thread that seals. */
  private long loggedMicros;

  // What may yet be stored on top of the last whole catalog. They belong to that thread too.
  private int patchRoomBytes;
  private int patchesLeft;

  private final Allowance editBudget = new Allowance(Outline.EDIT_BURST_SECONDS);

  // All guarded by this.
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
  private final Set<Integer> storedIndexes;

  /** Each gets the deltas that are sent while a draft is open, or rows are read for an index. */
  private final IdentityHashMap<List<Delta>, Boolean> watchers = new IdentityHashMap<>();

  /** Those for the next seal, which takes them or else has the replicas forget them. */
  private final List<Draft> laidDrafts = new ArrayList<>();

  private final List<Long> abandonedRuns = new ArrayList<>();

  /** They go ahead of the next batch, or as soon as one has been applied. */
  private final List<Delta> unsentCopies = new ArrayList<>();

  private ByteWriter unsentWrites = new ByteWriter();
  private View view;
  private Catalog catalog;
  private byte[] position;
  private byte[] sources;
  private long closedTs;
  private long lastRunId;
  private int nextIndexId;
  private long bytesInFlight;
  private boolean isOver;

  public Intake(
      long tenure,
      View start,
      Environment environment,
      StoreLimits limits,
      Consumer<byte[]> log,
      ReplicatedLog replicas,
      Storage storage) {
    this.tenure = tenure;
    this.environment = environment;
    this.limits = limits;
    histories = new SplittableRandom(environment.random().nextLong());
    this.log = log;
    this.replicas = replicas;
    this.storage = storage;
    lineage = Objects.requireNonNull(start.history()).id().getMostSignificantBits();
    view = start.retain();
    catalog = start.plans().catalog();
    position = Meta.upstreamPosition(start.stored());
    sources = Meta.upstreamSources(start.stored());
    closedTs = start.closedTs();
    lastRunId = start.progress().lastRunId();
    storedIndexes = indexesIn(start);
    nextIndexId =
        storedIndexes.stream().reduce(catalog.nextId(), (next, id) -> Math.max(next, id + 1));
  }

  /** An earlier tenure may have left copies unfinished. */
  private static Set<Integer> indexesIn(View view) {
    Set<Integer> ids = new TreeSet<>();
    for (Layer layer : view.layers()) {
      for (int id = 0; ; id++) {
        try (Cursor rows = layer.scan(StorageKeys.startOf(id), StorageKeys.LAST, false)) {
          if (rows == null || !rows.next()) {
            break;
          }
          id = StorageKeys.indexId(rows.key());
          if (StorageKeys.isOfLongValues(id)) {
            break;
          }
          ids.add(id);
        }
      }
    }
    return ids;
  }

  /** The same on every replica of this store, through all of its histories, and on no other. */
  public long lineage() {
    return lineage;
  }

  public ReplicatedLog replicas() {
    return replicas;
  }

  public synchronized int batchesInFlight() {
    return isOver ? 0 : inFlight.size();
  }

  public synchronized long closedTs() {
    return closedTs;
  }

  public synchronized Catalog catalog() {
    return catalog;
  }

  /** That of the last seal; no bytes if there has been none. */
  public synchronized byte[] position() {
    return position;
  }

  /** Those that came with the catalog; no bytes if none has. */
  public synchronized byte[] sources() {
    return sources;
  }

  /** A number that no catalog has named, and under which nothing is stored. */
  public synchronized int newIndexId() {
    return nextIndexId++;
  }

  /** A row at the head, or null. */
  public byte @Nullable [] row(Table table, RowKey key) {
    try (Head head = new Head()) {
      return head.row(table, key);
    }
  }

  /** Likewise, but it may be a {@link LeanRow}. */
  public byte @Nullable [] storedRow(Table table, RowKey key) {
    try (Head head = new Head()) {
      return head.storedRow(table, key);
    }
  }

  /** What the log says of one row's change. Null if the rows are equal. */
  public static @Nullable RowChange changeOf(
      long commitTs, Table table, RowKey key, byte @Nullable [] oldRow, byte @Nullable [] newRow) {
    return RowWrites.change(commitTs, table, key, oldRow, newRow);
  }

  public Head head() {
    return new Head();
  }

  /** Takes the next step of an audit, on what is durable now. */
  public void advance(IndexAudit audit) {
    try (Head head = new Head()) {
      audit.advance(head.durable);
    }
  }

  /** The table must have the indexes that seals maintain. */
  public synchronized Draft draft(Table table) {
    Draft draft = new Draft(this, table, limits.chunkBytes());
    watchers.put(draft.overtaking, true);
    return draft;
  }

  synchronized List<Delta> takeOvertaking(Draft draft) {
    List<Delta> taken = List.copyOf(draft.overtaking);
    draft.overtaking.clear();
    return taken;
  }

  long stageAhead(SortedChunks run) throws InterruptedException {
    return stage(run, MAX_IN_FLIGHT / 2, 2);
  }

  synchronized void onLaid(Draft draft) {
    watchers.remove(draft.overtaking);
    laidDrafts.add(draft);
  }

  synchronized void abandon(Draft draft) {
    watchers.remove(draft.overtaking);
    abandonedRuns.addAll(draft.runIds());
    draft.runIds().clear();
  }

  /** See {@link Storage#scratchFolder}. */
  public @Nullable Path scratchFolder() {
    return storage.scratchFolder();
  }

  /** Whether so much is on its way that a seal which can wait had better. */
  public synchronized boolean isCrowded() {
    checkOpen();
    return inFlight.size() >= MAX_IN_FLIGHT / 2;
  }

  /** Whether bulk work should wait for the other replicas. */
  public boolean areReplicasBehind() {
    checkOpen();
    return replicas.isBacklogged();
  }

  /** Blocks until copied rows would hold up neither the seals nor the storage. */
  public void awaitRoomToCopy() throws InterruptedException {
    storage.awaitRoom();

    synchronized (this) {
      while (!isOver && bytesInFlight >= SMALL_BYTES && inFlight.size() >= MAX_COPIES_IN_FLIGHT) {
        wait();
      }
      awaitFewerThan(MAX_IN_FLIGHT);
    }
  }

  /** Stores rows of a table that is not in the catalog. Each must be new, or equal to the old. */
  public synchronized void copy(CopiedRows rows) {
    noteStored(rows.delta);
    checkOpen();
    if (rows.writes.length >= SMALL_BYTES) {
      // In a batch of their own they stay sorted.
      sendCopies();
    }
    unsentCopies.add(rows.delta);
    unsentWrites.raw(rows.writes);
    if (inFlight.isEmpty() || unsentWrites.size() >= SMALL_BYTES) {
      sendCopies();
    }
  }

  private synchronized void sendCopies() {
    if (!unsentCopies.isEmpty() && !isOver) {
      List<Delta> copies = List.copyOf(unsentCopies);
      Batch batch = unsealed(List.of(), unsentWrites.toBytes());
      unsentCopies.clear();
      unsentWrites = new ByteWriter();
      send(batch, copies, _ -> {});
    }
  }

  /**
   * Enters the next few rows in an index that no catalog names yet. Every seal that is not durable
   * must have maintained it.
   *
   * @param after null to start with the first row
   * @return the last key that it has reached, or null at the end
   */
  public @Nullable RowKey extendIndex(Table table, Index index, @Nullable RowKey after) {
    List<Delta> later = new ArrayList<>();
    synchronized (this) {
      inFlight.forEach(sent -> later.addAll(sent.deltas));
      watchers.put(later, true);
    }
    try (Head head = new Head()) {
      Delta rows = new Delta(table);
      RowKey last = head.readDurable(after, INDEXED_BYTES_PER_BATCH, rows);
      synchronized (this) {
        later.forEach(rows::refreshFrom);
        storedIndexes.add(index.id());
        List<Delta> overtaking =
            later.stream()
                .filter(delta -> delta.primaryIndexId() == rows.primaryIndexId())
                .toList();
        byte[] writes =
            IntakeWrites.ofIndexed(
                rows,
                index,
                key ->
                    rows.isMarked(key) || overtaking.stream().anyMatch(delta -> delta.covers(key)));
        send(unsealed(List.of(), writes), List.of(), _ -> {});
      }
      return last;
    } finally {
      synchronized (this) {
        watchers.remove(later);
      }
    }
  }

  /**
   * Gives the head's timestamp once a new batch is durable, which shows that this replica leads.
   */
  public synchronized void confirm(LongConsumer onApplied) {
    send(unsealed(List.of(), NONE), List.of(), onApplied);
  }

  /**
   * Moves the head on, or throws {@link UnstorableRows}. It blocks while too much is on its way,
   * but not until this is durable.
   *
   * @param onHeavy hears, on any thread, of the primary index of a table whose rows are taking much
   *     of the heap
   */
  public void seal(Seal seal, IntConsumer onHeavy, LongConsumer onApplied)
      throws InterruptedException {
    seal(seal, null, onHeavy, onApplied);
  }

  public void seal(Seal seal, LongConsumer onApplied) throws InterruptedException {
    seal(seal, _ -> {}, onApplied);
  }

  /** Replaces the position of the last seal, on every replica. It does not wait. */
  public synchronized void amendPosition(byte[] amended) {
    send(unsealed(List.of(), NONE, amended), List.of(), _ -> {});
    position = amended;
  }

  /**
   * Replaces the catalog, and deletes the tables that the new one lacks. With a new history caches
   * drop all that they have, even those that are ahead of this store because it runs on an old copy
   * of its disk.
   */
  public void startOver(Seal.Schema schema, byte[] newPosition, boolean isNewHistory)
      throws InterruptedException {
    UUID history = isNewHistory ? new UUID(lineage, histories.nextLong()) : null;
    Set<Integer> kept = new TreeSet<>();
    schema
        .catalog()
        .tables()
        .forEach(table -> table.indexes().forEach(index -> kept.add(index.id())));
    seal(
        new Seal(
            closedTs() + 1, 0, 0, List.of(), schema, kept, List.of(Touch.CATALOG), newPosition),
        history,
        _ -> {},
        _ -> {});
  }

  private void seal(
      Seal seal, @Nullable UUID newHistory, IntConsumer onHeavy, LongConsumer onApplied)
      throws InterruptedException {
    long commitTs = closedTs() + 1;
    if (seal.closedTs() < commitTs) {
      throw new IllegalArgumentException("a seal must close a later timestamp");
    }
    Seal.Schema schema = seal.schema();
    Catalog before = catalog();
    Catalog after = schema == null ? before : schema.catalog().withVersion(commitTs);
    IntakeWrites writes =
        new IntakeWrites(
            storage.crew(),
            new SealRoom(limits.sealBytes(), onHeavy),
            commitTs,
            seal.closedTs(),
            editBudget,
            environment.nanos().getAsLong());
    List<Integer> emptyIndexes = new ArrayList<>();
    try (Head head = new Head()) {
      for (Delta delta : seal.deltas()) {
        int id = delta.primaryIndexId();
        boolean isLogged =
            (delta.startsEmpty() || before.tableOfIndex(id) != null)
                && after.tableOfIndex(id) != null;
        if (isLogged && delta.startsEmpty()) {
          delta.table().indexes().forEach(index -> emptyIndexes.add(index.id()));
        }
        try {
          writes.add(delta, head, isLogged);
        } catch (RuntimeException e) {
          checkOpen();
          throw e instanceof UnstorableRows ? e : new UnstorableRows(id, e);
        }
      }
    }
    List<Long> runIds = new ArrayList<>();
    writes.drafts().forEach(draft -> runIds.addAll(draft.runIds()));
    SortedChunks rest = writes.needsStaging() ? writes.freeze(limits.chunkBytes()) : null;
    if (rest != null && rest.rows() > 0) {
      runIds.add(stage(rest, MAX_IN_FLIGHT, STAGED_CHUNKS_PER_BATCH));
    }
    byte[] inline = rest == null ? writes.inline() : NONE;
    byte[] encodedCatalog = NONE;
    ByteWriter records = new ByteWriter();
    if (schema != null) {
      byte[] patch = newHistory == null ? CatalogPatch.between(before, after) : null;
      encodedCatalog = storedForm(after, patch);
      Frame.append(
          records,
          patch == null
              ? new SchemaChange(commitTs, encodedCatalog)
              : new SchemaChange(commitTs, patch, true, emptyIndexes));
    }
    writes.appendRecords(records);
    seal.touched().forEach(id -> Frame.append(records, new Touch(commitTs, id)));
    if (seal.micros() != 0
        && (records.size() > 0 || Math.abs(seal.micros() - loggedMicros) > CLOCK_PERIOD_MICROS)) {
      loggedMicros = seal.micros();
      Frame.append(records, new Clock(commitTs, loggedMicros));
    }
    Frame frame = new Frame(commitTs - 1, seal.closedTs(), 0, records.toBytes());

    awaitFewerThan(MAX_IN_FLIGHT);
    synchronized (this) {
      seal.deltas().forEach(this::noteStored);
      laidDrafts.removeAll(writes.drafts());
      laidDrafts.forEach(this::abandon);
      laidDrafts.clear();
      Mirrored mirrored =
          new Mirrored(
              environment.wallMicros().getAsLong(),
              takeUnwanted(seal.keptIndexes()),
              seal.position(),
              schema == null || Arrays.equals(schema.sources(), sources) ? NONE : schema.sources(),
              newHistory);
      send(
          new Batch(
              tenure,
              frame,
              seal.commits(),
              records.size() == 0 ? 0 : commitTs,
              schema != null || writes.isBulk(),
              encodedCatalog,
              List.of(),
              runIds,
              List.copyOf(abandonedRuns),
              inline,
              List.of(),
              NONE,
              mirrored),
          seal.deltas(),
          onApplied);
      abandonedRuns.clear();
      closedTs = seal.closedTs();
      catalog = after;
      position = seal.position();
      sources = schema == null ? sources : schema.sources();
    }
  }

  /**
   * A catalog is stored whole again once its patches would take about as long to read as it does.
   */
  private byte[] storedForm(Catalog next, byte @Nullable [] patch) {
    if (patch != null && patch.length <= patchRoomBytes && patchesLeft > 0) {
      patchRoomBytes -= patch.length;
      patchesLeft--;
      return Batch.patchedCatalog();
    }
    byte[] whole = next.encode();
    patchRoomBytes = whole.length;
    patchesLeft = MAX_STORED_PATCHES;
    return whole;
  }

  private long stage(SortedChunks run, int maxInFlight, int chunksPerBatch)
      throws InterruptedException {
    long runId;
    synchronized (this) {
      runId = ++lastRunId;
    }
    List<Chunk> chunks = run.chunks();
    for (int next = 0; next < chunks.size(); ) {
      List<LogEntry.Staged> pieces = new ArrayList<>();
      for (int bytes = 0;
          next < chunks.size() && bytes < chunksPerBatch * limits.chunkBytes();
          next++) {
        pieces.add(new LogEntry.Staged(runId, chunks.get(next).bytes()));
        bytes += chunks.get(next).bytes().length;
      }
      synchronized (this) {
        awaitFewerThan(maxInFlight);
        send(unsealed(pieces, NONE), List.of(), _ -> {});
      }
    }
    return runId;
  }

  private void noteStored(Delta delta) {
    delta.table().indexes().forEach(index -> storedIndexes.add(index.id()));
  }

  private List<Integer> takeUnwanted(@Nullable Set<Integer> kept) {
    List<Integer> unwanted =
        kept == null ? List.of() : storedIndexes.stream().filter(id -> !kept.contains(id)).toList();
    unwanted.forEach(storedIndexes::remove);

    return unwanted;
  }

  private Batch unsealed(List<LogEntry.Staged> pieces, byte[] writes) {
    return unsealed(pieces, writes, NONE);
  }

  private Batch unsealed(List<LogEntry.Staged> pieces, byte[] writes, byte[] newPosition) {
    return new Batch(
        tenure,
        Frame.of(closedTs, closedTs, List.of()),
        0,
        0,
        false,
        NONE,
        pieces,
        List.of(),
        List.of(),
        writes,
        List.of(),
        NONE,
        new Mirrored(environment.wallMicros().getAsLong(), List.of(), newPosition, NONE, null));
  }

  private synchronized void send(Batch batch, List<Delta> deltas, LongConsumer onApplied) {
    checkOpen();
    sendCopies();
    byte[] entry = batch.encode();
    inFlight.add(new Sent(deltas, entry.length, environment.nanos().getAsLong(), onApplied));
    watchers.keySet().forEach(later -> later.addAll(deltas));
    bytesInFlight += entry.length;
    environment.sequencer().execute(() -> log.accept(entry));
  }

  private synchronized void awaitFewerThan(int batches) throws InterruptedException {
    while (!isOver && (inFlight.size() >= batches || bytesInFlight >= MAX_BYTES_IN_FLIGHT)) {
      wait();
    }
    checkOpen();
  }

  private synchronized void checkOpen() {
    if (isOver) {
      throw StoreErrors.notLeading();
    }
  }

  /** Starts the upstream's follower. */
  public Leadership lead(Upstream upstream) {
    Upstream.Follower follower = upstream.follow(this);
    return new Leadership() {
      @Override
      public void prove(boolean isUrgent, Reply<Long> reply) {
        follower.prove(isUrgent, reply);
      }

      @Override
      public void onApplied(View newest) {
        retireOldest(newest).onApplied.accept(newest.closedTs());
      }

      @Override
      public long stalledNanos(long nowNanos) {
        synchronized (Intake.this) {
          return inFlight.isEmpty() ? 0 : nowNanos - inFlight.getFirst().nanos;
        }
      }

      @Override
      public void onTick(long nowNanos) {
        follower.onTick(nowNanos);
      }

      @Override
      public void end(SqlException why) {
        close();
        follower.stop(why);
      }
    };
  }

  private synchronized Sent retireOldest(View newest) {
    Sent done = inFlight.remove();
    bytesInFlight -= done.bytes;

    view.release();
    view = newest.retain();
    sendCopies();
    notifyAll();
    return done;
  }

  private synchronized void close() {
    isOver = true;
    view.release();
    notifyAll();
  }

  /** The rows at the head as it is now. Any thread may read them. */
  public final class Head implements AutoCloseable {
    private final List<Delta> newestFirst = new ArrayList<>();
    private final View durable;

    Head() {
      synchronized (Intake.this) {
        checkOpen();
        newestFirst.addAll(unsentCopies.reversed());
        inFlight.reversed().forEach(sent -> newestFirst.addAll(sent.deltas));
        durable = view.retain();
      }
    }

    public byte @Nullable [] row(Table table, RowKey key) {
      return row(table.primaryKey().id(), key, 0);
    }

    /** It may be a {@link LeanRow}. */
    public byte @Nullable [] storedRow(Table table, RowKey key) {
      byte[] entry = primaryEntry(table, key);
      return entry == null ? null : References.unmarked(entry);
    }

    /** Likewise, and with its mark if it is known to have one. */
    byte @Nullable [] primaryEntry(Table table, RowKey key) {
      int id = table.primaryKey().id();
      int holder = holder(id, key, 0);
      if (holder < 0) {
        return Layer.first(durable.layers(), StorageKeys.of(id, key.bytes()));
      }
      Delta delta = newestFirst.get(holder);
      byte[] row = delta.row(key);
      return row != null && delta.isMarked(key) ? References.marked(row) : row;
    }

    /** Gives each key with its row, or null. Keys that are close together cost less. */
    public void forEachRow(
        Table table, Collection<RowKey> keys, BiConsumer<RowKey, byte @Nullable []> action) {
      forEachStoredRow(
          table,
          keys,
          (key, row) -> {
            action.accept(key, row != null && LeanRow.isLean(row) ? row(table, key) : row);
            return true;
          });
    }

    /** Likewise, in order until the action returns false. A row may be a {@link LeanRow}. */
    void forEachStoredRow(
        Table table, Collection<RowKey> keys, BiPredicate<RowKey, byte @Nullable []> action) {
      int id = table.primaryKey().id();
      List<Delta> unstored =
          newestFirst.stream().filter(delta -> delta.primaryIndexId() == id).toList();
      try (OrderedLookup walk = new OrderedLookup(durable.layers(), id)) {
        for (RowKey key : OrderedLookup.sorted(keys)) {
          boolean isWalked = walk.reach(key.bytes());
          for (Delta delta : unstored) {
            isWalked &= !delta.covers(key);
          }
          if (!action.test(key, isWalked ? walk.storedRow(key.bytes()) : storedRow(table, key))) {
            return;
          }
        }
      }
    }

    /**
     * Gives a table's keys in order, without what is still on its way to the disk, until the action
     * returns false.
     *
     * @param after null to start with the first
     * @return whether it has come to the end
     */
    public boolean forEachDurableKey(
        Table table, @Nullable RowKey after, Predicate<RowKey> action) {
      return forEachDurable(table, after, (key, _) -> action.test(key));
    }

    /** Gives the last key that it has read, or null if it has come to the end. */
    @Nullable RowKey readDurable(@Nullable RowKey after, int maxBytes, Delta into) {
      RowKey[] last = new RowKey[1];
      Set<RowKey> marked = new HashSet<>();
      into.setMarked(marked::contains);
      boolean isEnd =
          forEachDurable(
              into.table(),
              after,
              (key, cursor) -> {
                into.put(key, cursor.value());
                if (References.isMarked(cursor.stored())) {
                  marked.add(key);
                }
                last[0] = key;
                return into.bytes() < maxBytes;
              });
      return isEnd ? null : last[0];
    }

    private boolean forEachDurable(
        Table table, @Nullable RowKey after, BiPredicate<RowKey, MergedCursor> action) {
      KeyRange all = KeyRange.all(table.primaryKey().id());
      byte[] low =
          after == null ? all.low() : Arrays.copyOf(after.bytes(), after.bytes().length + 1);
      try (LayeredRows rows = new LayeredRows(durable.layers());
          MergedCursor keys = rows.entries(new KeyRange(all.indexId(), low, all.high()), false)) {
        while (keys.next()) {
          if (!action.test(new RowKey(StorageKeys.indexKey(keys.key())), keys)) {
            return false;
          }
        }
        return true;
      }
    }

    /** The whole row, as it was before the newest few deltas. */
    private byte @Nullable [] row(int primaryIndexId, RowKey key, int skipped) {
      int holder = holder(primaryIndexId, key, skipped);
      if (holder < 0) {
        byte[] storedKey = StorageKeys.of(primaryIndexId, key.bytes());
        byte[] stored = Layer.first(durable.layers(), storedKey);
        return stored == null ? null : References.wholeRow(storedKey, stored, durable.layers());
      }
      byte[] row = newestFirst.get(holder).row(key);
      return row == null || !LeanRow.isLean(row)
          ? row
          : LeanRow.decode(row)
              .wholeAfter(Objects.requireNonNull(row(primaryIndexId, key, holder + 1)));
    }

    private int holder(int primaryIndexId, RowKey key, int skipped) {
      for (int i = skipped; i < newestFirst.size(); i++) {
        if (newestFirst.get(i).primaryIndexId() == primaryIndexId
            && newestFirst.get(i).covers(key)) {
          return i;
        }
      }
      return -1;
    }

    @Override
    public void close() {
      durable.release();
    }
  }
}
