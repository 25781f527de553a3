package tidemark.store.rows;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import tidemark.core.KeyRange;

/** A few ranges of one index that between them hold every key of a large commit. */
public final class CoveringRanges {
  private static final int FIRST_CUTS = 200;
  private static final int LATER_CUTS = 8;

  /** The space between two keys, and how many leading bytes they share. */
  private record Gap(byte[] below, byte[] above, int shared) {}

  private final int indexId;

  /** From each range's first stored key to its last. They do not overlap. */
  private final TreeMap<byte[], byte[]> ranges = new TreeMap<>(StorageKeys.ORDER);

  public CoveringRanges(int indexId) {
    this.indexId = indexId;
  }

  /** Widens the ranges to these rows. It cuts where neighbours share least, at the likely gaps. */
  public void cover(Layer rows) {
    Cursor keys = rows.scan(StorageKeys.startOf(indexId), StorageKeys.endOf(indexId), false);
    int most = ranges.isEmpty() ? FIRST_CUTS : LATER_CUTS;
    PriorityQueue<Gap> widest =
        new PriorityQueue<>(Comparator.comparingInt(Gap::shared).reversed());
    byte[] first = null;
    byte[] last = null;
    while (keys != null && keys.next()) {
      byte[] key = keys.key();
      if (!covers(key)) {
        if (last == null) {
          first = key;
        } else {
          offer(last, key, widest, most);
        }
        last = key;
      }
    }
    if (first != null && last != null) {
      for (Gap gap :
          widest.stream().sorted(Comparator.comparing(Gap::below, StorageKeys.ORDER)).toList()) {
        put(first, gap.below);
        first = gap.above;
      }
      put(first, last);
    }
  }

  private static void offer(byte[] below, byte[] above, PriorityQueue<Gap> widest, int most) {
    int shared = Arrays.mismatch(below, above);
    if ((widest.size() < most || shared < widest.element().shared)
        && !areConsecutive(below, above, shared)) {
      widest.add(new Gap(below, above, shared));
      if (widest.size() > most) {
        widest.remove();
      }
    }
  }

  private void put(byte[] first, byte[] last) {
    ranges.subMap(first, last).clear();
    ranges.put(first, last);
  }

  /** Whether the keys differ only in their last byte, by one, as the ids of a table mostly do. */
  private static boolean areConsecutive(byte[] key, byte[] next, int shared) {
    return shared == key.length - 1
        && next.length == key.length
        && (byte) (key[shared] + 1) == next[shared];
  }

  public void addTo(List<KeyRange> out) {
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
