package tidemark.store.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Layer;
import tidemark.store.rows.Progress;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;
import tidemark.store.rows.StorageKeys;

/**
 * A replica's runs, from their first chunk until they have been folded into storage.
 *
 * <p>Committing a run costs nothing: it is laid over the storage. The folder then copies it in, a
 * slice at a time, oldest run first. A later small write marks the row that it replaces, so that
 * readers look beneath it and the folder passes it by. Chunks and marks are stored with the entries
 * that brought them, so after a crash the folding simply starts again.
 *
 * <p>All methods are the applier's.
 */
public final class StagedRuns {
  /** The sequencer stops staging when this much awaits the folder. */
  public static final long BACKLOG_BYTES = 96 << 20;

  public static final int BACKLOG_RUNS = 12;

  private static final long MAX_COMMITTED_BYTES = Runtime.getRuntime().maxMemory() / 6;
  private static final int SLICE_ROWS = 1_000;
  private static final int CHUNK = 0;
  private static final int MARK = 1;
  private static final Logger LOG = LoggerFactory.getLogger(StagedRuns.class);

  private final Storage storage;
  private final Executor folder;
  private final Map<Long, List<Chunk>> uncommitted = new TreeMap<>();
  private final Map<Long, SortedChunks> committed = new LinkedHashMap<>();

  /** Fair, so that the applier waits for one slice at most. It guards the fields below. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final ArrayDeque<SortedChunks> unfolded = new ArrayDeque<>();
  private int nextChunk;
  private int nextEntry;
  private boolean folding;
  private volatile int foldedRuns;
  private int retiredRuns;

  StagedRuns(Storage storage, Executor folder) {
    this.storage = storage;
    this.folder = folder;
  }

  void recover(Storage.Snapshot stored, Progress progress) {
    List<byte[]> marks = new ArrayList<>();
    try (Cursor cursor = stored.scan(Space.STAGED, StorageKeys.FIRST, StorageKeys.LAST, false)) {
      while (cursor.next()) {
        ByteReader key = new ByteReader(cursor.key());
        long runId = key.int64();
        if (key.int8() == CHUNK) {
          chunksOf(runId).add(new Chunk(cursor.value()));
        } else {
          marks.add(cursor.key());
        }
      }
    }
    progress.unfoldedRuns().forEach(this::promote);
    for (byte[] mark : marks) {
      ByteReader key = new ByteReader(mark);
      SortedChunks run = Objects.requireNonNull(committed.get(key.int64()));
      key.int8();
      SortedChunks.Position at = Objects.requireNonNull(run.find(key.bytes()));
      at.chunk().replace(at.entry(), progress.closedTs());
    }
    committed.values().forEach(this::fold);
  }

  void stage(Storage.Edits edits, LogEntry.Staged piece) {
    List<Chunk> chunks = chunksOf(piece.runId());
    byte[] key = new ByteWriter(17).int64(piece.runId()).int8(CHUNK).int64(chunks.size()).array();
    edits.put(Space.STAGED, key, piece.chunk());
    chunks.add(new Chunk(piece.chunk()));
  }

  void abandon(Storage.Edits edits, long runId) {
    uncommitted.remove(runId);
    delete(edits, runId);
  }

  void abandonAll(Storage.Edits edits) {
    List.copyOf(uncommitted.keySet()).forEach(runId -> abandon(edits, runId));
  }

  /** Lays a run over the storage. It is to be given to {@link #fold} once its commit is stored. */
  SortedChunks promote(long runId) {
    SortedChunks run = new SortedChunks(Objects.requireNonNull(uncommitted.remove(runId)));
    committed.put(runId, run);
    return run;
  }

  /** Marks the rows that are about to be written, in every run that has them. */
  void replace(Storage.Edits edits, Chunk writes, long ts) {
    for (int entry = 0; !committed.isEmpty() && entry < writes.size(); entry++) {
      replace(edits, writes.key(entry), ts);
    }
  }

  private void replace(Storage.Edits edits, byte[] key, long ts) {
    for (Map.Entry<Long, SortedChunks> entry : committed.entrySet()) {
      SortedChunks.Position at = entry.getValue().find(key);
      if (at != null && !at.chunk().isReplaced(at.entry(), ts)) {
        if (!lock.isHeldByCurrentThread()) {
          lock.lock();
        }
        at.chunk().replace(at.entry(), ts);
        byte[] mark = new ByteWriter().int64(entry.getKey()).int8(MARK).bytes(key).toBytes();
        edits.put(Space.STAGED, mark, Layer.DELETED);
      }
    }
  }

  /** Lets the folder go on, which has waited since the first mark of this batch. */
  void endReplacing() {
    if (lock.isHeldByCurrentThread()) {
      lock.unlock();
    }
  }

  /** Forgets the runs that are wholly in storage. */
  void retireFolded(Storage.Edits edits) {
    for (Iterator<Long> ids = committed.keySet().iterator(); retiredRuns < foldedRuns; ) {
      delete(edits, ids.next());
      ids.remove();
      retiredRuns++;
    }
  }

  /** Oldest first. */
  List<Long> committedIds() {
    return List.copyOf(committed.keySet());
  }

  List<SortedChunks> committed() {
    return List.copyOf(committed.values());
  }

  void fold(SortedChunks run) {
    lock.lock();
    try {
      unfolded.add(run);
      if (!folding) {
        folding = true;
        folder.execute(this::foldInBackground);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Waits for the folding, by helping with it. */
  void foldAll() {
    while (foldSlice()) {
      // Each slice takes the lock anew.
    }
  }

  /** Slows a replica that folds more slowly than its leader stages. */
  void keepUp() {
    int waiting = committed.size() - (foldedRuns - retiredRuns);
    if (waiting > 4 * BACKLOG_RUNS
        || (waiting > 3 && committedBytes() > 4 * BACKLOG_BYTES)
        || (waiting > 1 && committedBytes() > MAX_COMMITTED_BYTES)) {
      foldAll();
    }
  }

  private long committedBytes() {
    return committed.values().stream().mapToLong(SortedChunks::bytes).sum();
  }

  private void foldInBackground() {
    try {
      storage.awaitRoom();
      foldAndGoOn();
    } catch (RuntimeException e) {
      // The applier meets the same closed or failed storage, and the replica starts afresh.
      LOG.debug("Folding stopped", e);
    }
  }

  private void foldAndGoOn() {
    lock.lock();
    try {
      folding = foldSlice();
      if (folding) {
        folder.execute(this::foldInBackground);
      }
    } finally {
      lock.unlock();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only ever under the lock.
  private boolean foldSlice() {
    lock.lock();
    try {
      SortedChunks run = unfolded.peek();
      if (run == null) {
        return false;
      }
      Chunk chunk = run.chunks().get(nextChunk);
      int end = Math.min(chunk.size(), nextEntry + SLICE_ROWS);
      try (Storage.Edits edits = storage.edit()) {
        for (int entry = nextEntry; entry < end; entry++) {
          if (!chunk.isReplaced(entry, Long.MAX_VALUE)) {
            Layouts.store(edits, chunk.key(entry), chunk.row(entry));
          }
        }
        edits.commit();
      }
      nextEntry = end % chunk.size();
      if (nextEntry == 0 && ++nextChunk == run.chunks().size()) {
        nextChunk = 0;
        unfolded.remove();
        foldedRuns++;
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  private List<Chunk> chunksOf(long runId) {
    return uncommitted.computeIfAbsent(runId, _ -> new ArrayList<>());
  }

  private static void delete(Storage.Edits edits, long runId) {
    edits.deleteRange(Space.STAGED, StorageKeys.ofNumber(runId), StorageKeys.ofNumber(runId + 1));
  }
}
