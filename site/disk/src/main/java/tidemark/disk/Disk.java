package tidemark.disk;

import java.io.UncheckedIOException;

/**
 * The place where a cache may keep a {@link Store}. Every call here and there may block, and fails
 * with {@link UncheckedIOException}.
 */
public interface Disk {
  /** Opens what is there, or else an empty store. */
  Store open();

  /** Removes what is there, readable or not. The store must be closed. */
  void erase();

  /** The most that the store should take now: its budget, or less if the disk is filling up. */
  long roomBytes(long usedBytes);
}
