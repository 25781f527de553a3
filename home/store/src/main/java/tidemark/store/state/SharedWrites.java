package tidemark.store.state;

import tidemark.store.rows.Chunk;
import tidemark.store.rows.Storage;
import tidemark.store.rows.Storage.Space;

/**
 * Stores a mirror's batch of rows on several threads, each a stretch of keys in edits of its own. A
 * crash or a checkpoint may fall between those. So the edits that record the batch's progress hold
 * all its rows as one value, which is there until the last is in place, and a start finishes it.
 */
final class SharedWrites {
  /** About a millisecond's work. */
  private static final int ROWS_PER_PART = 512;

  private static final int MAX_PARTS = 8;

  /** Fewer are stored in less time than it takes to share them. */
  private static final int MIN_ROWS = 2 * ROWS_PER_PART;

  private static final byte[] UNFINISHED = {'w'};

  private SharedWrites() {}

  /** Of two writes to one key the later counts, so only those in order can be shared. */
  static boolean canShare(Chunk writes) {
    return writes.size() >= MIN_ROWS && writes.isAscending();
  }

  /**
   * Once the edits are committed, {@link #finish} must precede the next view and the next batch.
   */
  static void begin(Storage.Edits edits, Chunk writes) {
    edits.put(Space.META, UNFINISHED, writes.bytes());
  }

  static void finish(Storage storage, Chunk writes) {
    long rows = writes.size();
    int parts = Math.clamp(rows / ROWS_PER_PART, 1, MAX_PARTS);
    storage
        .crew()
        .run(
            parts,
            i -> store(storage, writes, (int) (rows * i / parts), (int) (rows * (i + 1) / parts)));
    try (Storage.Edits edits = storage.edit()) {
      edits.delete(Space.META, UNFINISHED);
      edits.commit();
    }
  }

  /** Finishes the batch that the last run may have left. */
  static void recover(Storage storage, Storage.Snapshot stored) {
    byte[] writes = stored.get(Space.META, UNFINISHED);
    if (writes != null) {
      finish(storage, new Chunk(writes));
    }
  }

  private static void store(Storage storage, Chunk writes, int from, int to) {
    try (Storage.Edits edits = storage.edit()) {
      Layouts.store(edits, writes, from, to);
      edits.commit();
    }
  }
}
