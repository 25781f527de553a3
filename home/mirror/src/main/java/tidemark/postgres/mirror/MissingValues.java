package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.RowBasis.Field;
import tidemark.postgres.catalog.RowBasis.Heap;
import tidemark.postgres.catalog.RowFate;
import tidemark.postgres.connect.Link;

/**
 * What a table's older rows have in the columns that have been added to it. PostgreSQL keeps one
 * such value for each column of each partition, and so need not touch the rows either.
 *
 * @param bySlot leaves out the nulls
 * @param holdsForAll false if partitions differ, or a column has changed again since
 */
record MissingValues(Map<Integer, Object> bySlot, boolean holdsForAll) {
  static final MissingValues NONE = new MissingValues(Map.of(), true);

  /** An array of one element has this much before it. */
  private static final int HEADER_BYTES = 24;

  @SuppressWarnings("ArrayRecordComponent")
  private record Found(int slot, byte @Nullable [] array) {}

  /** It asks nothing unless a column has been added. */
  static MissingValues read(Link link, RowFate fate, Followable source) throws SQLException {
    StringJoiner wanted = new StringJoiner(", ");
    int count = 0;
    for (Heap heap : fate.after().heaps()) {
      if (fate.isFollowed(heap.oid())) {
        for (Field field : fate.addedFields(heap)) {
          wanted.add(
              "(%s, %s, %s, %s)"
                  .formatted(
                      heap.oid(), field.number(), Link.literal(field.version()), field.slot()));
          count++;
        }
      }
    }
    if (count == 0) {
      return NONE;
    }
    String query =
        """
      SELECT slot, CASE WHEN atthasmissing THEN array_send(attmissingval) END
      FROM (VALUES %s) AS wanted (heap, number, version, slot)
      JOIN pg_attribute a ON attrelid = heap::oid AND attnum = number AND a.xmin::text = version
      """
            .formatted(wanted);
    List<Found> found = link.list(query, row -> new Found(row.getInt(1), row.getBytes(2)));
    Map<Integer, List<@Nullable Object>> values = new HashMap<>();
    try {
      for (Found each : found) {
        values.computeIfAbsent(each.slot, _ -> new ArrayList<>()).add(decode(each, source));
      }
    } catch (SqlException _) {
      return new MissingValues(Map.of(), false);
    }
    Map<Integer, Object> bySlot = new HashMap<>();
    boolean holdsForAll = found.size() == count;
    for (Map.Entry<Integer, List<@Nullable Object>> entry : values.entrySet()) {
      Object first = entry.getValue().getFirst();
      holdsForAll &= entry.getValue().stream().allMatch(value -> Objects.equals(value, first));
      if (first != null) {
        bySlot.put(entry.getKey(), first);
      }
    }
    return new MissingValues(bySlot, holdsForAll);
  }

  private static @Nullable Object decode(Found found, Followable source) {
    byte[] array = found.array;
    return array == null
        ? null
        : source
            .columns()
            .get(found.slot)
            .decoder()
            .decode(array, HEADER_BYTES, array.length - HEADER_BYTES);
  }
}
