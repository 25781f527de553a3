package tidemark.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.KeyRange;

/** A few ranges of one index that between them hold every key of a large commit. */
final class CoveringRanges {
  private static final int FIRST_CUTS = 200;
  private static final int LATER_CUTS = 8;
  private static final int LONGEST_SHARED = 64;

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
    int[] gapsByShared = new int[LONGEST_SHARED + 1];
    for (int i = 1; i < keys.size(); i++) {
      gapsByShared[shared(keys.get(i - 1), keys.get(i))]++;
    }
    int cuts = ranges.isEmpty() ? FIRST_CUTS : LATER_CUTS;
    int cutBelow = 0;
    while (cutBelow <= LONGEST_SHARED && gapsByShared[cutBelow] <= cuts) {
      cuts -= gapsByShared[cutBelow++];
    }
    int first = 0;
    for (int i = 1; i <= keys.size(); i++) {
      if (i == keys.size() || shared(keys.get(i - 1), keys.get(i)) < cutBelow) {
        ranges.subMap(keys.get(first), keys.get(i - 1)).clear();
        ranges.put(keys.get(first), keys.get(i - 1));
        first = i;
      }
    }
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

  private static int shared(byte[] one, byte[] other) {
    return Math.min(Arrays.mismatch(one, other), LONGEST_SHARED);
  }
}
