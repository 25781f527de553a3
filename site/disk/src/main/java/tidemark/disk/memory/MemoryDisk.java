package tidemark.disk.memory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tidemark.disk.Disk;
import tidemark.disk.Store;

/** A disk that outlasts a simulated process, and does all that a {@link Store} is allowed to. */
public final class MemoryDisk implements Disk {
  private static final int MAX_UNFLUSHED = 64;

  private final long budgetBytes;

  /** What a crash may go back to, oldest first. The last is current. None of them ever changes. */
  private final List<NavigableMap<byte[], byte[]>> states = new ArrayList<>(List.of(empty()));

  private byte @Nullable [] damagedKey;
  private boolean full;
  private long bytes;

  public MemoryDisk(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Forgets some of the writes since the last flush. Its process must be dead. */
  public void crash(RandomGenerator random) {
    become(states.get(random.nextInt(states.size())));
  }

  /** Another disk with what this one has now. */
  public MemoryDisk copy() {
    MemoryDisk copy = new MemoryDisk(budgetBytes);
    copy.become(states.getLast());
    return copy;
  }

  /** Makes one key unreadable until the disk is erased. */
  public void damage(RandomGenerator random) {
    List<byte[]> keys = List.copyOf(states.getLast().keySet());
    damagedKey = keys.isEmpty() ? null : keys.get(random.nextInt(keys.size()));
  }

  /** A full disk fails every write. */
  public void setFull(boolean isFull) {
    full = isFull;
  }

  public List<byte[]> values() {
    return List.copyOf(states.getLast().values());
  }

  @Override
  public Store open() {
    return new MemoryStore();
  }

  @Override
  public void erase() {
    become(empty());
    damagedKey = null;
  }

  @Override
  public long roomBytes(long usedBytes) {
    return budgetBytes;
  }

  private void become(NavigableMap<byte[], byte[]> state) {
    states.clear();
    states.add(state);
    bytes = sizeOf(state);
  }

  private static long sizeOf(Map<byte[], byte[]> keys) {
    return keys.entrySet().stream()
        .mapToLong(one -> one.getKey().length + one.getValue().length)
        .sum();
  }

  private static NavigableMap<byte[], byte[]> empty() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }

  private static UncheckedIOException failure(String what) {
    return new UncheckedIOException(what, new IOException(what));
  }

  private final class MemoryStore implements Store {
    private int openSnapshots;

    @Override
    public void write(List<Edit> edits) {
      NavigableMap<byte[], byte[]> state = nextState();
      for (Edit edit : edits) {
        byte[] key = edit.key();
        byte[] value = edit.value();
        byte[] old = value == null ? state.remove(key) : state.put(key, value);
        bytes += value == null ? 0 : key.length + value.length;
        bytes -= old == null ? 0 : key.length + old.length;
      }
    }

    @Override
    public void remove(byte[] low, byte[] high) {
      Map<byte[], byte[]> removed = nextState().subMap(low, high);
      bytes -= sizeOf(removed);
      removed.clear();
    }

    private NavigableMap<byte[], byte[]> nextState() {
      if (full) {
        throw failure("no space left on the disk");
      }
      if (states.size() == MAX_UNFLUSHED) {
        states.remove(1);
      }
      states.add(new TreeMap<>(states.getLast()));
      return states.getLast();
    }

    @Override
    public Snapshot snapshot() {
      NavigableMap<byte[], byte[]> state = states.getLast();
      openSnapshots++;
      return new Snapshot() {
        @Override
        public Cursor cursor() {
          return new MemoryCursor(state);
        }

        @Override
        public void close() {
          openSnapshots--;
        }
      };
    }

    @Override
    public void flush() {
      states.subList(0, states.size() - 1).clear();
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public void close() {
      if (openSnapshots != 0) {
        throw new AssertionError("a real store would wait for ever for its snapshots");
      }
      flush();
    }
  }

  private final class MemoryCursor implements Store.Cursor {
    private final NavigableMap<byte[], byte[]> state;
    private Map.@Nullable Entry<byte[], byte[]> at;

    MemoryCursor(NavigableMap<byte[], byte[]> state) {
      this.state = state;
    }

    @Override
    public boolean seek(byte[] key) {
      return moveTo(state.ceilingEntry(key));
    }

    @Override
    public boolean next() {
      return moveTo(state.higherEntry(key()));
    }

    @Override
    public boolean seekBelow(byte[] key) {
      return moveTo(state.lowerEntry(key));
    }

    @Override
    public boolean previous() {
      return seekBelow(key());
    }

    private boolean moveTo(Map.@Nullable Entry<byte[], byte[]> entry) {
      if (entry != null && Arrays.equals(entry.getKey(), damagedKey)) {
        throw failure("a checksum does not match");
      }
      at = entry;
      return entry != null;
    }

    @Override
    public byte[] key() {
      return Objects.requireNonNull(at).getKey();
    }

    @Override
    public byte[] value() {
      return Objects.requireNonNull(at).getValue();
    }

    @Override
    public void close() {}
  }
}
