package tidemark.store.intake;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.store.rows.Chunk;
import tidemark.store.rows.Cursor;
import tidemark.store.rows.Packer;
import tidemark.store.rows.SortedChunks;
import tidemark.store.rows.StorageKeys;

/** Reads several runs as one. They are listed oldest first, and the newest with a key counts. */
final class Runs {
  private static final int CHUNKS_PER_RANGE = 2;

  private static final class Head {
    final Cursor rest;
    final int age;
    byte[] key;

    Head(Cursor rest, int age) {
      this.rest = rest;
      this.age = age;
      key = rest.key();
    }
  }

  private static final Comparator<Head> ORDER =
      (one, other) -> {
        int order = Arrays.compareUnsigned(one.key, other.key);
        return order != 0 ? order : one.age - other.age;
      };

  private Runs() {}

  static byte @Nullable [] get(List<SortedChunks> runs, byte[] key) {
    for (SortedChunks run : runs.reversed()) {
      SortedChunks.Position at = run.find(key);
      if (at != null) {
        return at.chunk().row(at.entry());
      }
    }
    return null;
  }

  /** Gives the keys of a range in order, with their values. False if the action stopped it. */
  static boolean forEach(
      List<SortedChunks> runs, byte[] low, byte[] high, BiPredicate<byte[], byte[]> action) {
    PriorityQueue<Head> heads = new PriorityQueue<>(ORDER);
    for (int i = 0; i < runs.size(); i++) {
      Cursor cursor = runs.get(i).scan(low, high);
      if (cursor.next()) {
        heads.add(new Head(cursor, runs.size() - i));
      }
    }
    byte[] last = null;
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      boolean hasMore;
      // Runs seldom interleave, so the queue is left alone while one of them leads.
      do {
        if (!Arrays.equals(last, head.key) && !action.test(head.key, head.rest.value())) {
          return false;
        }
        last = head.key;
        hasMore = head.rest.next();
        head.key = hasMore ? head.rest.key() : last;
      } while (hasMore && (heads.isEmpty() || ORDER.compare(head, heads.element()) < 0));
      if (hasMore) {
        heads.add(head);
      }
    }
    return true;
  }

  static SortedChunks merge(List<SortedChunks> runs, int chunkBytes) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    List<List<Chunk>> parts =
        onEveryCore(
            runs,
            (low, high) -> {
              Packer packer = new Packer(chunkBytes);
              forEach(
                  runs,
                  low,
                  high,
                  (key, value) -> {
                    packer.add(key, value);
                    return true;
                  });
              return packer.finish().chunks();
            });
    return new SortedChunks(parts.stream().flatMap(List::stream).toList());
  }

  /** Cuts all keys into ranges of a few chunks, and gives what the work makes of each, in order. */
  static <T> List<T> onEveryCore(List<SortedChunks> runs, BiFunction<byte[], byte[], T> work) {
    List<byte[]> starts =
        runs.stream()
            .flatMap(run -> run.chunks().stream())
            .map(chunk -> chunk.key(0))
            .sorted(StorageKeys.ORDER)
            .toList();
    List<byte[]> cuts = new ArrayList<>(List.of(StorageKeys.FIRST));
    for (int i = CHUNKS_PER_RANGE; i < starts.size(); i += CHUNKS_PER_RANGE) {
      cuts.add(starts.get(i));
    }
    cuts.add(StorageKeys.LAST);
    return IntStream.range(1, cuts.size())
        .parallel()
        .mapToObj(i -> work.apply(cuts.get(i - 1), cuts.get(i)))
        .toList();
  }
}
