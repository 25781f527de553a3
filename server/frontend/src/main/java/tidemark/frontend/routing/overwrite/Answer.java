package tidemark.frontend.routing.overwrite;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.FramedMessage;

/**
 * A query's result as a client gets it, which is the same from the site and from PostgreSQL.
 *
 * @param fields none if it has not been described
 */
record Answer(List<Field> fields, List<List<@Nullable ByteBuffer>> rows) {
  /**
   * @param table the id of the table or view whose column it is, or 0 if it is computed
   */
  record Field(long table, int number, boolean isBinary) {}

  /** It takes the RowDescription and the DataRows among some messages. */
  static Answer of(List<ByteBuffer> messages) {
    List<Field> fields = new ArrayList<>();
    List<List<@Nullable ByteBuffer>> rows = new ArrayList<>();
    for (ByteBuffer message : messages) {
      ByteBuffer body = message.duplicate().position(FramedMessage.HEADER_BYTES);
      if (message.get(0) == 'T') {
        for (int left = body.getChar(); left > 0; left--) {
          fields.add(fieldIn(body));
        }
      } else if (message.get(0) == 'D') {
        rows.add(rowIn(body));
      }
    }
    return new Answer(fields, rows);
  }

  private static Field fieldIn(ByteBuffer body) {
    FramedMessage.string(body);
    long table = Integer.toUnsignedLong(body.getInt());
    int number = body.getShort();
    // Past the type, its length and its modifier.
    body.position(body.position() + 10);
    return new Field(table, number, body.getShort() != 0);
  }

  private static List<@Nullable ByteBuffer> rowIn(ByteBuffer body) {
    List<@Nullable ByteBuffer> row = new ArrayList<>();
    for (int left = body.getChar(); left > 0; left--) {
      int length = body.getInt();
      row.add(length < 0 ? null : body.slice(body.position(), length));
      body.position(body.position() + Math.max(0, length));
    }
    return row;
  }

  /** How often each combination of values occurs in some of its fields. */
  Map<List<@Nullable ByteBuffer>, Long> count(List<Integer> positions) {
    Map<List<@Nullable ByteBuffer>, Long> counts = new LinkedHashMap<>();
    for (List<@Nullable ByteBuffer> row : rows) {
      counts.merge(part(row, positions), 1L, Long::sum);
    }
    return counts;
  }

  static List<@Nullable ByteBuffer> part(List<@Nullable ByteBuffer> row, List<Integer> positions) {
    List<@Nullable ByteBuffer> part = new ArrayList<>(positions.size());
    positions.forEach(position -> part.add(row.get(position)));
    return part;
  }

  /** Leaves out the columns that a {@code *} has gained, if that is all that its fields have. */
  Answer withoutColumnsAddedSince(Answer earlier) {
    Set<Field> known = Set.copyOf(earlier.fields);
    List<Integer> kept =
        IntStream.range(0, fields.size())
            .filter(i -> known.contains(fields.get(i)))
            .boxed()
            .toList();
    return kept.size() < fields.size()
            && !kept.isEmpty()
            && hasWidth(fields.size())
            && kept.stream().map(fields::get).toList().equals(earlier.fields)
        ? new Answer(earlier.fields, rows.stream().map(row -> part(row, kept)).toList())
        : this;
  }

  /** In any order. */
  boolean hasRowsOf(Answer other) {
    int width = rows.isEmpty() ? 0 : rows.getFirst().size();
    List<Integer> all = IntStream.range(0, width).boxed().toList();
    return rows.size() == other.rows.size()
        && hasWidth(width)
        && other.hasWidth(width)
        && count(all).equals(other.count(all));
  }

  boolean isProperPartOf(Answer larger) {
    List<Integer> all = IntStream.range(0, larger.fields.size()).boxed().toList();
    var theirs = larger.count(all);
    return rows.size() < larger.rows.size()
        && count(all).entrySet().stream()
            .allMatch(row -> row.getValue() <= theirs.getOrDefault(row.getKey(), 0L));
  }

  boolean hasWidth(int width) {
    return rows.stream().allMatch(row -> row.size() == width);
  }
}
