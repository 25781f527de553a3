package tidemark.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.KeyRange;

/** A few ranges of one index that between them hold every key of a large commit. */
final class CoveringRanges {
  private static final int FIRST_CUTS = 200;
  private static final int LATER_CUTS = 8;

  /** The space before a key, and how many leading bytes the key shares with the one before. */
  private record Gap(int before, int shared) {}

  private final int indexId;

  /** From each range's first stored key to its last. They do not overlap. */
  private final TreeMap<byte[], byte[]> ranges = new TreeMap<>(StorageKeys.ORDER);

  CoveringRanges(int indexId) {
    this.indexId = indexId;
  }

  /** Widens the ranges to these rows. It cuts where neighbours share least, at the likely gaps. */
  void cover(TreeLayer rows) {
    List<byte[]> keys = new ArrayList<>();
    rows.forEach(
        indexId,
        (key, _) -> {
          if (!covers(key)) {
            keys.add(key);
          }
        });
    if (keys.isEmpty()) {
      return;
    }
    int first = 0;
    for (int end : cuts(keys, ranges.isEmpty() ? FIRST_CUTS : LATER_CUTS)) {
      ranges.subMap(keys.get(first), keys.get(end - 1)).clear();
      ranges.put(keys.get(first), keys.get(end - 1));
      first = end;
    }
  }

  /** Where each range ends, in order. */
  private static List<Integer> cuts(List<byte[]> keys, int most) {
    PriorityQueue<Gap> widest =
        new PriorityQueue<>(Comparator.comparingInt(Gap::shared).reversed());
    for (int i = 1; i < keys.size(); i++) {
      int shared = Arrays.mismatch(keys.get(i - 1), keys.get(i));
      if ((widest.size() < most || shared < widest.element().shared)
          && !areConsecutive(keys.get(i - 1), keys.get(i), shared)) {
        widest.add(new Gap(i, shared));
        if (widest.size() > most) {
          widest.remove();
        }
      }
    }
    return Stream.concat(widest.stream().map(Gap::before).sorted(), Stream.of(keys.size()))
        .toList();
  }

  /** Whether the keys differ only in their last byte, by one, as the ids of a table mostly do. */
  private static boolean areConsecutive(byte[] key, byte[] next, int shared) {
    return shared == key.length - 1
        && next.length == key.length
        && (byte) (key[shared] + 1) == next[shared];
  }

  void addTo(List<KeyRange> out) {
    ranges.forEach(
        (first, last) -> {
          byte[] high = KeyRange.prefix(indexId, StorageKeys.indexKey(last)).high();
          out.add(new KeyRange(indexId, StorageKeys.indexKey(first), high));
        });
  }

  private boolean covers(byte[] key) {
    Map.Entry<byte[], byte[]> range = ranges.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) <= 0;
  }
}
