package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.Followable;
import tidemark.sql.catalog.Table;

/**
 * The numbers by which a partitioned table's stored rows tell their partitions. One that is
 * dropped, detached or truncated gives its number to {@link Table#goneParts}, which takes all its
 * rows out of every answer at once. A {@link Purge} deletes them later.
 *
 * @param numbers by the partitions' ids; none if the table is not partitioned
 */
record Parts(Map<Long, Long> numbers, List<Long> gone) {
  static final Parts NONE = new Parts(Map.of(), List.of());

  /** The test tells the partitions whose stored rows still count. */
  Parts next(Followable source, LongPredicate keepsRows) {
    if (!source.table().isPartitioned()) {
      return NONE;
    }
    Map<Long, Long> kept = new HashMap<>();
    List<Long> nowGone = new ArrayList<>(gone);
    numbers.forEach(
        (heap, number) -> {
          if (keepsRows.test(heap)) {
            kept.put(heap, number);
          } else {
            nowGone.add(number);
          }
        });
    long next = Stream.concat(numbers.values().stream(), gone.stream()).reduce(-1L, Math::max) + 1;
    for (Followable.Leaf leaf : source.leaves()) {
      if (kept.putIfAbsent(leaf.table().oid(), next) == null) {
        next++;
      }
    }
    return new Parts(Map.copyOf(kept), nowGone.stream().sorted().toList());
  }

  Parts without(Collection<Long> purged) {
    return new Parts(numbers, gone.stream().filter(number -> !purged.contains(number)).toList());
  }

  /** Marks a row as that of a partition. */
  void mark(@Nullable Object[] row, long heap) {
    if (!numbers.isEmpty()) {
      row[Table.PART] = numbers.get(heap);
    }
  }

  void writeTo(ByteWriter out) {
    out.list(
        numbers.entrySet().stream().sorted(Map.Entry.comparingByKey()).toList(),
        (each, to) -> to.varLong(each.getKey()).varLong(each.getValue()));
    out.list(gone, (number, to) -> to.varLong(number));
  }

  static Parts readFrom(ByteReader in) {
    return new Parts(
        in.list(from -> Map.entry(from.varLong(), from.varLong())).stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        in.list(ByteReader::varLong));
  }
}
