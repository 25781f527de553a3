package tidemark.store.election;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;
import tidemark.store.rocks.OwnerOnly;

/**
 * A mirror's log on disk. Each file is named for the index of its first entry, and holds the point
 * before that, and then each entry with its length and its point's checksum. The log ends where
 * those stop agreeing.
 *
 * <p>One thread appends, and any may do the rest.
 */
final class EntryFiles implements AutoCloseable {
  /** A file is read whole, and is one message to a node that catches up. */
  private static final int FILE_BYTES = 4 << 20;

  private static final int HEADER_BYTES = 3 * Long.BYTES;

  /** Entries, with the point before each and the one after the last. */
  record Stretch(List<Point> points, List<byte[]> entries) {}

  private final Path folder;

  /** The files' sizes, by their first index. */
  private final NavigableMap<Long, Long> sizes = new ConcurrentSkipListMap<>();

  private @Nullable FileChannel last;
  private volatile Point end = Point.START;

  // These belong to the thread that syncs.
  private long syncedFile = -1;
  private @Nullable Point syncedEnd;

  EntryFiles(Path folder) throws IOException {
    this.folder = OwnerOnly.folder(folder);
    for (Path file : DataDirectory.list(folder)) {
      String name = file.getFileName().toString();
      if (name.matches("\\d{1,18}")) {
        sizes.put(Long.parseLong(name), Files.size(file));
      }
    }
  }

  /** What one file has from this index's point on; null if the log lacks that. */
  @Nullable Stretch from(long index) throws IOException {
    Long first = sizes.floorKey(index + 1);
    byte[] bytes;
    try {
      bytes = first == null ? new byte[0] : Files.readAllBytes(path(first));
    } catch (NoSuchFileException trimmed) {
      return null;
    }
    if (bytes.length < HEADER_BYTES) {
      return null;
    }
    List<Point> points = new ArrayList<>(List.of(Point.readFrom(new ByteReader(bytes))));
    List<byte[]> entries = new ArrayList<>();
    ByteBuffer in = ByteBuffer.wrap(bytes).position(HEADER_BYTES);
    while (in.remaining() > Integer.BYTES + Long.BYTES) {
      int length = in.getInt();
      long chain = in.getLong();
      if (length <= 0 || length > in.remaining()) {
        break;
      }
      byte[] entry = new byte[length];
      in.get(entry);
      if (points.getLast().chainAfter(entry) != chain) {
        break;
      }
      points.add(points.getLast().after(entry));
      entries.add(entry);
    }
    long skipped = index - points.getFirst().index();
    // A file that ends short of the next is damaged, and leads nowhere.
    boolean isDeadEnd = skipped == entries.size() && sizes.higherKey(index + 1) != null;
    return skipped < 0 || skipped > entries.size() || isDeadEnd
        ? null
        : new Stretch(
            points.subList((int) skipped, points.size()),
            entries.subList((int) skipped, entries.size()));
  }

  /** Makes this the log's end, to which entries are then appended. */
  void continueFrom(Point point) throws IOException {
    close();
    long first = point.index() + 1;
    for (long later : sizes.tailMap(first, true).descendingKeySet()) {
      delete(later);
    }
    last = FileChannel.open(path(first), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    write(first, ByteBuffer.wrap(point.writeTo(new ByteWriter()).toBytes()));
    end = point;
  }

  void append(Point point, byte[] entry) throws IOException {
    if (sizes.lastEntry().getValue() >= FILE_BYTES) {
      continueFrom(end);
    }
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
    write(
        sizes.lastKey(),
        header.putInt(entry.length).putLong(point.chain()).flip(),
        ByteBuffer.wrap(entry));
    end = point;
  }

  private void write(long file, ByteBuffer... buffers) throws IOException {
    while (buffers[buffers.length - 1].hasRemaining()) {
      sizes.merge(file, Objects.requireNonNull(last).write(buffers), Long::sum);
    }
  }

  /** Makes all that has been appended outlast a loss of power. */
  void sync() throws IOException {
    Point reached = end;
    if (reached.equals(syncedEnd)) {
      return;
    }
    long before = syncedFile;
    for (long file : List.copyOf(sizes.tailMap(syncedFile, true).keySet())) {
      try {
        DurableFiles.sync(path(file));
      } catch (NoSuchFileException trimmed) {
        // The store has its entries.
      }
      syncedFile = file;
    }
    if (syncedFile != before) {
      DurableFiles.sync(folder);
    }
    syncedEnd = reached;
  }

  /** About the size of the entries after an index. */
  long bytesAfter(long index) {
    return sizes.tailMap(index, false).values().stream().mapToLong(size -> size).sum();
  }

  /** Deletes the oldest files, while they end by this index and the log is over this size. */
  void trim(long throughIndex, long keptBytes) throws IOException {
    long bytes = bytesAfter(-1);
    for (Map.Entry<Long, Long> file : sizes.entrySet()) {
      Long next = sizes.higherKey(file.getKey());
      if (bytes <= keptBytes || next == null || next > throughIndex + 1) {
        return;
      }
      delete(file.getKey());
      bytes -= file.getValue();
    }
  }

  void clear() throws IOException {
    for (long file : sizes.descendingKeySet()) {
      delete(file);
    }
  }

  private void delete(long file) throws IOException {
    sizes.remove(file);
    Files.deleteIfExists(path(file));
  }

  private Path path(long first) {
    return folder.resolve(Long.toString(first));
  }

  @Override
  public void close() throws IOException {
    if (last != null) {
      last.close();
    }
  }
}
