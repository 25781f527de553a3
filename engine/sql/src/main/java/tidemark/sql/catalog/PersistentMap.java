package tidemark.sql.catalog;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map whose edited copy shares most of its buckets. Editing one, and finding how the
 * two differ, cost about the root of their size. See journal/a-migration-among-thousands.md.
 */
@SuppressWarnings("ReferenceEquality") // What two maps share is the very same object.
public final class PersistentMap<K, V> extends AbstractMap<K, V> {
  /** Up to about this size a map has one bucket. */
  private static final int LEAST_BUCKET = 64;

  private static final int GOLDEN_RATIO = 0x9E37_79B9;

  /** Their number is a power of two. None is changed once the map has been made. */
  private final List<Map<K, V>> buckets;

  private final int size;

  private PersistentMap(List<Map<K, V>> buckets, int size) {
    this.buckets = buckets;
    this.size = size;
  }

  public static <K, V> PersistentMap<K, V> copyOf(Map<K, V> entries) {
    return entries instanceof PersistentMap<K, V> same ? same : spread(entries);
  }

  private static <K, V> PersistentMap<K, V> spread(Map<K, V> entries) {
    int count = bucketsFor(entries.size());
    List<Map<K, V>> buckets = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      buckets.add(new HashMap<>());
    }
    entries.forEach((key, value) -> buckets.get(placeOf(key, count)).put(key, value));
    return new PersistentMap<>(buckets, entries.size());
  }

  private static int bucketsFor(int size) {
    return size <= LEAST_BUCKET ? 1 : Integer.highestOneBit(2 * (int) Math.sqrt(size));
  }

  /** It takes other bits of the hash than a bucket's own table does. */
  private static int placeOf(@Nullable Object key, int count) {
    return (Objects.hashCode(key) * GOLDEN_RATIO) >>> Short.SIZE & (count - 1);
  }

  /** A copy without some keys, and then with some entries. */
  public PersistentMap<K, V> with(Collection<K> gone, Map<K, V> changed) {
    if (gone.isEmpty() && changed.isEmpty()) {
      return this;
    }
    List<Map<K, V>> edited = new ArrayList<>(buckets);
    gone.forEach(key -> bucketToEdit(edited, key).remove(key));
    changed.forEach((key, value) -> bucketToEdit(edited, key).put(key, value));
    PersistentMap<K, V> copy =
        new PersistentMap<>(edited, edited.stream().mapToInt(Map::size).sum());
    return bucketsFor(copy.size) > 2 * edited.size() ? spread(copy) : copy;
  }

  private Map<K, V> bucketToEdit(List<Map<K, V>> edited, K key) {
    int place = placeOf(key, edited.size());
    if (edited.get(place) == buckets.get(place)) {
      edited.set(place, new HashMap<>(buckets.get(place)));
    }
    return edited.get(place);
  }

  /** The keys that only one of any two maps has, or whose values are not equal. */
  public static <K, V> Set<K> differingKeys(Map<K, V> one, Map<K, V> other) {
    Set<K> keys = new HashSet<>();
    if (one instanceof PersistentMap<K, V> first
        && other instanceof PersistentMap<K, V> second
        && first.buckets.size() == second.buckets.size()) {
      for (int i = 0; i < first.buckets.size(); i++) {
        addDiffering(first.buckets.get(i), second.buckets.get(i), keys);
      }
    } else {
      addDiffering(one, other, keys);
    }
    return keys;
  }

  private static <K, V> void addDiffering(Map<K, V> one, Map<K, V> other, Set<K> keys) {
    if (one == other) {
      return;
    }
    int shared = 0;
    for (Entry<K, V> entry : one.entrySet()) {
      V value = other.get(entry.getKey());
      shared += value == null ? 0 : 1;
      if (!Objects.equals(entry.getValue(), value)) {
        keys.add(entry.getKey());
      }
    }
    if (shared < other.size()) {
      other.keySet().stream().filter(key -> !one.containsKey(key)).forEach(keys::add);
    }
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return buckets.get(placeOf(key, buckets.size())).get(key);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    buckets.forEach(bucket -> bucket.forEach(action));
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<K, V>> iterator() {
        return buckets.stream()
            .flatMap(bucket -> Collections.unmodifiableMap(bucket).entrySet().stream())
            .iterator();
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  @Override
  @SuppressWarnings("unchecked") // Only the keys' and values' own equality is used.
  public boolean equals(@Nullable Object other) {
    return other instanceof Map<?, ?> map
        && map.size() == size
        && differingKeys(this, (Map<K, V>) map).isEmpty();
  }

  @Override
  public int hashCode() {
    return buckets.stream().mapToInt(Map::hashCode).sum();
  }
}
