package tidemark.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;

/** An immutable set of keys of any indexes, as ranges that neither overlap nor touch. */
final class Spans {
  static final Spans NONE = new Spans(List.of());

  private final List<KeyRange> sorted;

  /** The ranges must be in order, by index and then by key, and apart. */
  Spans(List<KeyRange> sorted) {
    this.sorted = sorted;
  }

  List<KeyRange> ranges() {
    return Collections.unmodifiableList(sorted);
  }

  List<Integer> indexes() {
    List<Integer> indexes = new ArrayList<>();
    for (int at = 0; at < sorted.size(); at = firstReaching(indexes.getLast() + 1, new byte[0])) {
      indexes.add(sorted.get(at).indexId());
    }
    return indexes;
  }

  /** The span that holds a key, or null. */
  @Nullable KeyRange holder(int indexId, byte[] key) {
    int at = firstReaching(indexId, key);
    return at < sorted.size() && sorted.get(at).indexId() == indexId && sorted.get(at).contains(key)
        ? sorted.get(at)
        : null;
  }

  /** The span that holds the keys just below one, or null. */
  @Nullable KeyRange below(int indexId, byte[] key) {
    int at = firstReaching(indexId, key);
    return at < sorted.size() && compare(sorted.get(at), sorted.get(at).low(), indexId, key) < 0
        ? sorted.get(at)
        : null;
  }

  Spans with(KeyRange range) {
    if (isEmpty(range)) {
      return this;
    }
    int from = firstReaching(range.indexId(), range.low());
    int to = endOfTouching(from, range);
    byte[] low = from < to ? min(range.low(), sorted.get(from).low()) : range.low();
    byte[] high = from < to ? max(range.high(), sorted.get(to - 1).high()) : range.high();
    return replacing(from, to, List.of(new KeyRange(range.indexId(), low, high)));
  }

  Spans without(KeyRange range) {
    int from = firstReaching(range.indexId(), range.low());
    int to = endOfTouching(from, range);
    if (from == to || isEmpty(range)) {
      return this;
    }
    List<KeyRange> ends =
        List.of(
            new KeyRange(range.indexId(), sorted.get(from).low(), range.low()),
            new KeyRange(range.indexId(), range.high(), sorted.get(to - 1).high()));
    return replacing(from, to, ends.stream().filter(end -> !isEmpty(end)).toList());
  }

  /** The parts of a range that are in the set. */
  List<KeyRange> within(KeyRange range) {
    int from = firstReaching(range.indexId(), range.low());
    List<KeyRange> parts = new ArrayList<>();
    for (KeyRange span : sorted.subList(from, endOfTouching(from, range))) {
      parts.add(
          new KeyRange(
              range.indexId(), max(span.low(), range.low()), min(span.high(), range.high())));
    }
    parts.removeIf(Spans::isEmpty);
    return parts;
  }

  /** The parts of a range that are not. */
  List<KeyRange> gaps(KeyRange range) {
    List<KeyRange> gaps = new ArrayList<>();
    byte[] covered = range.low();
    for (KeyRange part : within(range)) {
      gaps.add(new KeyRange(range.indexId(), covered, part.low()));
      covered = part.high();
    }
    gaps.add(new KeyRange(range.indexId(), covered, range.high()));
    gaps.removeIf(Spans::isEmpty);
    return gaps;
  }

  /** The position of the first span that ends at or after a key. */
  private int firstReaching(int indexId, byte[] key) {
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      KeyRange span = sorted.get(middle);
      if (compare(span, span.high(), indexId, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int endOfTouching(int from, KeyRange range) {
    int to = from;
    while (to < sorted.size()
        && compare(sorted.get(to), sorted.get(to).low(), range.indexId(), range.high()) <= 0) {
      to++;
    }
    return to;
  }

  private Spans replacing(int from, int to, List<KeyRange> replacement) {
    List<KeyRange> changed = new ArrayList<>(sorted);
    changed.subList(from, to).clear();
    changed.addAll(from, replacement);
    return new Spans(changed);
  }

  private static int compare(KeyRange span, byte[] bound, int indexId, byte[] key) {
    int order = Integer.compare(span.indexId(), indexId);
    return order != 0 ? order : Arrays.compareUnsigned(bound, key);
  }

  private static boolean isEmpty(KeyRange range) {
    return Arrays.compareUnsigned(range.low(), range.high()) >= 0;
  }

  static byte[] min(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) <= 0 ? one : other;
  }

  static byte[] max(byte[] one, byte[] other) {
    return Arrays.compareUnsigned(one, other) >= 0 ? one : other;
  }
}
