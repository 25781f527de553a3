package tidemark.disk.memory;

import static tidemark.disk.blocks.DiskFile.SLOT_BYTES;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import tidemark.disk.Disk;
import tidemark.disk.blocks.DiskFile;

/** A disk that outlasts a simulated process, and does all that a {@link DiskFile} is allowed to. */
public final class MemoryDisk implements Disk {
  private static final byte[] ZEROS = new byte[SLOT_BYTES];

  private record Write(long slot, byte[] bytes) {}

  private final long budgetBytes;
  private final List<Write> unsynced = new ArrayList<>();

  /** By slot. No array in them ever changes. */
  private NavigableMap<Long, byte[]> current = new TreeMap<>();

  private NavigableMap<Long, byte[]> synced = new TreeMap<>();
  private boolean full;

  public MemoryDisk(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Loses or tears some of the writes since the last sync. Its process must be dead. */
  public void crash(RandomGenerator random) {
    for (Write write : unsynced) {
      if (random.nextBoolean()) {
        // A device writes its sectors whole.
        int written = random.nextInt(4) == 0 ? 512 * random.nextInt(SLOT_BYTES / 512) : SLOT_BYTES;
        byte[] bytes = synced.getOrDefault(write.slot, ZEROS).clone();
        System.arraycopy(write.bytes, 0, bytes, 0, written);
        synced.put(write.slot, bytes);
      }
    }
    become(synced);
  }

  /** Another disk with what this one has now. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk(budgetBytes);
    copy.become(current);
    return copy;
  }

  /** Changes an early byte, which is likely to be in use, in one slot of so many. */
  public void damage(RandomGenerator random, int oneIn) {
    current.replaceAll(
        (_, bytes) -> {
          byte[] damaged = bytes.clone();
          if (random.nextInt(oneIn) == 0) {
            damaged[random.nextInt(32)] ^= (byte) random.nextInt(1, 256);
          }
          return damaged;
        });
    become(current);
  }

  /** A full disk fails every write. */
  public void setFull(boolean isFull) {
    full = isFull;
  }

  /** All that is in the file, whether in use or not. */
  public List<byte[]> slots() {
    return List.copyOf(current.values());
  }

  @Override
  public DiskFile open() {
    return new MemoryFile();
  }

  @Override
  public void erase() {
    become(new TreeMap<>());
  }

  @Override
  public long roomBytes(long usedBytes) {
    return budgetBytes;
  }

  private void become(NavigableMap<Long, byte[]> slots) {
    current = new TreeMap<>(slots);
    synced = new TreeMap<>(slots);
    unsynced.clear();
  }

  private final class MemoryFile implements DiskFile {
    private boolean closed;

    @Override
    public byte[] read(long position, int length) {
      require(position + length <= size(), "the file ends too soon");
      byte[] bytes = new byte[length];
      for (int at = 0; at < length; at += SLOT_BYTES) {
        byte[] slot = current.getOrDefault((position + at) / SLOT_BYTES, ZEROS);
        System.arraycopy(slot, 0, bytes, at, Math.min(SLOT_BYTES, length - at));
      }
      return bytes;
    }

    @Override
    public void write(long position, byte[] bytes) {
      requireOpen();
      require(!full, "no space left on the disk");
      for (int at = 0; at < bytes.length; at += SLOT_BYTES) {
        Write write =
            new Write((position + at) / SLOT_BYTES, Arrays.copyOfRange(bytes, at, at + SLOT_BYTES));
        current.put(write.slot, write.bytes);
        unsynced.add(write);
      }
    }

    @Override
    public void sync() {
      requireOpen();
      become(current);
    }

    @Override
    public long size() {
      requireOpen();
      return current.isEmpty() ? 0 : (current.lastKey() + 1) * SLOT_BYTES;
    }

    @Override
    public void truncate(long size) {
      requireOpen();
      current.tailMap(size / SLOT_BYTES).clear();
      synced.tailMap(size / SLOT_BYTES).clear();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void requireOpen() {
      require(!closed, "the file is closed");
    }

    private static void require(boolean condition, String otherwise) {
      if (!condition) {
        throw new UncheckedIOException(otherwise, new IOException(otherwise));
      }
    }
  }
}
