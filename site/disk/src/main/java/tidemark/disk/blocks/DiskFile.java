package tidemark.disk.blocks;

/**
 * A file that any thread may use. Every call may block, and all but {@link #close} fail with {@link
 * java.io.UncheckedIOException}. A crash may lose any of the writes since the last sync.
 */
public interface DiskFile {
  /** The unit of space. Every write begins at a multiple of it. */
  int SLOT_BYTES = 4096;

  /** Fails if the file ends before that. */
  byte[] read(long position, int length);

  void write(long position, byte[] bytes);

  void sync();

  long size();

  void truncate(long size);

  void close();
}
