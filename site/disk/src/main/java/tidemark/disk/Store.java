package tidemark.disk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys and values in order. One thread changes it. After a crash it is as it was after one of its
 * changes, however old, and bytes that have been damaged fail to be read.
 */
public interface Store {
  /** Sets a key, or with no value removes it. */
  record Edit(byte[] key, byte @Nullable [] value) {}

  /** The store at one moment. Any thread may use it. */
  interface Snapshot extends AutoCloseable {
    Cursor cursor();

    /** Its cursors must be closed first. */
    @Override
    void close();
  }

  /** For one thread. Each move tells whether it has come to a key. */
  interface Cursor extends AutoCloseable {
    /** Moves to the first key at or above this one. */
    boolean seek(byte[] key);

    boolean next();

    /** Moves to the last key below this one. */
    boolean seekBelow(byte[] key);

    boolean previous();

    byte[] key();

    byte[] value();

    @Override
    void close();
  }

  /** Makes all the edits, in order, or none. */
  void write(List<Edit> edits);

  /** Removes the keys from {@code low} up to, but not including, {@code high}. */
  void remove(byte[] low, byte[] high);

  Snapshot snapshot();

  /** Starts to make what has been written outlast a crash. */
  void flush();

  long bytes();

  /** Waits for its snapshots to be closed, and flushes if it can. It never fails. */
  void close();
}
