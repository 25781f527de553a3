package tidemark.store.rows;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import tidemark.core.Crew;

/**
 * Ordered keys and values on one replica. Nothing in it need be durable: after a crash it must show
 * some prefix of the edits, and the replicated log supplies the rest. Any thread may use it.
 */
public interface Storage {
  /** Separate key spaces. */
  enum Space {
    ROWS,
    SAMPLES,
    META,
    FRAMES,
    OUTCOMES,
    STAGED
  }

  /** Changes that take effect together. */
  interface Edits extends AutoCloseable {
    void put(Space space, byte[] key, byte[] value);

    void delete(Space space, byte[] key);

    void deleteRange(Space space, byte[] low, byte[] high);

    void commit();

    @Override
    void close();
  }

  /** The storage at one moment. */
  interface Snapshot {
    byte @Nullable [] get(Space space, byte[] key);

    /** The keys from {@code low} up to, but not including, {@code high}. */
    Cursor scan(Space space, byte[] low, byte[] high, boolean descending);

    void release();
  }

  Edits edit();

  Snapshot snapshot();

  /** For look-ups and edits that are too many for one thread. */
  default Crew crew() {
    return Crew.NONE;
  }

  /** A folder on the same disk, for files that are no part of it. Null if it has no disk. */
  default @Nullable Path scratchFolder() {
    return null;
  }

  /** Blocks while more edits would risk holding up those of every other thread. */
  default void awaitRoom() {}

  /** Lets the storage discard keys below this one whenever it likes, even from snapshots. */
  void trim(Space space, byte[] belowKey);
}
