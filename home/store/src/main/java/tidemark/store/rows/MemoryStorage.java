package tidemark.store.rows;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Storage on the heap, for tests and simulations. One thread at a time may use it. */
public final class MemoryStorage implements Storage {
  private static final int EDITS_PER_PRUNING = 31;

  private static final class Version {
    final long sequence;
    final byte @Nullable [] value;
    @Nullable Version older;

    Version(long sequence, byte @Nullable [] value, @Nullable Version older) {
      this.sequence = sequence;
      this.value = value;
      this.older = older;
    }
  }

  private final Map<Space, TreeMap<byte[], Version>> spaces = new EnumMap<>(Space.class);

  /** How many snapshots are open at each sequence number. */
  private final TreeMap<Long, Integer> snapshots = new TreeMap<>();

  private long sequence;

  /** The present contents: what a flush now would leave for a restart to find. */
  public MemoryStorage copy() {
    MemoryStorage copy = new MemoryStorage();
    spaces.forEach(
        (space, keys) ->
            keys.forEach(
                (key, version) -> {
                  if (version.value != null) {
                    copy.set(space, key, version.value);
                  }
                }));
    return copy;
  }

  @Override
  public Edits edit() {
    List<Runnable> steps = new ArrayList<>();
    return new Edits() {
      @Override
      public void put(Space space, byte[] key, byte[] value) {
        steps.add(() -> set(space, key, value));
      }

      @Override
      public void delete(Space space, byte[] key) {
        steps.add(() -> set(space, key, null));
      }

      @Override
      public void deleteRange(Space space, byte[] low, byte[] high) {
        steps.add(
            () ->
                List.copyOf(keys(space).subMap(low, high).keySet())
                    .forEach(key -> set(space, key, null)));
      }

      @Override
      public void commit() {
        sequence++;
        steps.forEach(Runnable::run);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Snapshot snapshot() {
    long at = sequence;
    snapshots.merge(at, 1, Integer::sum);
    return new Snapshot() {
      @Override
      public byte @Nullable [] get(Space space, byte[] key) {
        return show(keys(space).get(key));
      }

      @Override
      public Cursor scan(Space space, byte[] low, byte[] high, boolean descending) {
        return new MapCursor<>(keys(space), low, high, descending, this::show);
      }

      private byte @Nullable [] show(@Nullable Version newest) {
        Version version = visible(newest, at);
        return version == null ? null : version.value;
      }

      @Override
      public void release() {
        snapshots.computeIfPresent(at, (_, count) -> count == 1 ? null : count - 1);
      }
    };
  }

  @Override
  public void trim(Space space, byte[] belowKey) {
    keys(space).headMap(belowKey).clear();
  }

  private NavigableMap<byte[], Version> keys(Space space) {
    return spaces.computeIfAbsent(space, _ -> new TreeMap<>(StorageKeys.ORDER));
  }

  private void set(Space space, byte[] key, byte @Nullable [] value) {
    Version newest = new Version(sequence, value, keys(space).get(key));
    keys(space).put(key, newest);
    if (sequence % EDITS_PER_PRUNING == 0) {
      prune(newest);
    }
  }

  /** Unlinks the versions that no open snapshot sees. */
  private void prune(Version newest) {
    for (Version kept = newest; kept != null; kept = kept.older) {
      Long reader = snapshots.lowerKey(kept.sequence);
      kept.older = reader == null ? null : visible(kept.older, reader);
    }
  }

  private static @Nullable Version visible(@Nullable Version newest, long at) {
    Version version = newest;
    while (version != null && version.sequence > at) {
      version = version.older;
    }
    return version;
  }
}
