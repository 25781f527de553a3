package tidemark.disk;

import java.io.UncheckedIOException;
import tidemark.disk.blocks.DiskFile;

/**
 * The place where a cache may keep its rows. Every call may block, and fails with {@link
 * UncheckedIOException}.
 */
public interface Disk {
  /** Opens what is there, or else an empty file. */
  DiskFile open();

  /** Removes what is there, readable or not. The file must be closed. */
  void erase();

  /** The most that the file should take now: its budget, or less if the disk is filling up. */
  long roomBytes(long usedBytes);
}
