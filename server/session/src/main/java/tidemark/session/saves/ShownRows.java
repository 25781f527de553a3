package tidemark.session.saves;

import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.Keys;
import tidemark.core.Opaque;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Targets.Target;

/**
 * The first rows of an answer of PostgreSQL's. Its description says which table's column each value
 * is, so a row that has its key among them needs no reading of the query.
 */
public final class ShownRows implements Reread {
  private static final int MAX_BYTES = 16 << 10;

  /** The column of a table that an answer's column is. Both are 0 if it is computed. */
  record Field(long table, int number) {}

  private final FramedMessage description;
  private final long sentNanos;
  private final List<FramedMessage> rows = new ArrayList<>(1);
  private int bytes;
  long answeredNanos;

  public ShownRows(FramedMessage description, long sentNanos) {
    this.description = description;
    this.sentNanos = sentNanos;
  }

  public void add(FramedMessage row) {
    if (row.isLast() && bytes + row.bytes().length <= MAX_BYTES) {
      bytes += row.bytes().length;
      rows.add(row);
    } else {
      // What follows may be the rest of a row that has come in pieces.
      bytes = MAX_BYTES;
    }
  }

  @Override
  public long answeredNanos() {
    return answeredNanos;
  }

  @Override
  public boolean shows(Mark mark, byte @Nullable [] row) {
    if (mark.read().answeredNanos() - sentNanos > 0) {
      return false;
    }
    List<Field> fields = new ArrayList<>();
    List<Boolean> areBinary = new ArrayList<>();
    ByteBuffer body = description.body();
    for (int left = body.getShort(); left > 0; left--) {
      var _ = FramedMessage.string(body);
      fields.add(new Field(Integer.toUnsignedLong(body.getInt()), body.getShort()));
      // The type, its length and its modifier come before the format.
      areBinary.add(body.position(body.position() + 10).getShort() != 0);
    }
    IntFunction<SqlType> typeAt =
        at -> {
          int position = mark.table().numbers().indexOf(fields.get(at).number);
          return mark.table().table().columns().get(position).type();
        };
    try {
      return include(
          mark,
          fields,
          rows.stream().map(each -> at -> valueIn(each, at, typeAt.apply(at), areBinary.get(at))));
    } catch (SqlException ofAnotherType) {
      return false;
    }
  }

  private static @Nullable Object valueIn(
      FramedMessage row, int at, SqlType type, boolean isBinary) {
    ByteBuffer body = row.body();
    int count = body.getShort();
    int length = -1;
    for (int i = 0; i <= at && at < count; i++) {
      length = body.position(body.position() + Math.max(0, length)).getInt();
    }
    if (length < 0) {
      return null;
    }
    return isBinary
        ? BinaryFormat.parse(type, row.bytes(), body.position(), length)
        : TextFormat.parse(type, row.bytes(), body.position(), length, ZoneOffset.UTC);
  }

  /** Whether some row of any answer is the marked one, and has all that was wrongly shown of it. */
  static boolean include(
      Mark mark, List<Field> fields, Stream<IntFunction<@Nullable Object>> rows) {
    Target target = mark.table();
    Table table = target.table();
    IntFunction<Field> fieldOf =
        position -> new Field(target.oid(), target.numbers().get(position));
    if (mark.key() == null) {
      return false;
    }
    List<Integer> places = new ArrayList<>();
    for (int position : table.primaryKey().columns()) {
      Field field = table.columns().get(position).isHidden() ? null : fieldOf.apply(position);
      // With a key of each of two rows, a join would not say which of them the values are of.
      if (field == null || Collections.frequency(fields, field) != 1) {
        return false;
      }
      places.add(fields.indexOf(field));
    }
    if (rows.noneMatch(row -> hasKey(row, places, mark.key()))) {
      return false;
    }
    long shown = target.columnsIfAll(name -> fields.contains(fieldOf.apply(table.position(name))));
    return (mark.missedAndShown() & ~shown) == 0;
  }

  private static boolean hasKey(
      IntFunction<@Nullable Object> row, List<Integer> places, byte @Nullable [] key) {
    @Nullable Object[] values = new Object[places.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = row.apply(places.get(i));
      if (values[i] instanceof Opaque) {
        return false;
      }
    }
    return Arrays.equals(key, Keys.of(values));
  }
}
