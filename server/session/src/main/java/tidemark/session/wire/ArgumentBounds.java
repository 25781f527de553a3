package tidemark.session.wire;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.ByteWriter;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.sql.plan.Served;

/** Bounds what a client's values grow to: {@code 1e399} is 5 bytes of text and 166 of number. */
public final class ArgumentBounds {
  private static final int GROWTH = 8;
  private static final int ALLOWANCE_BYTES = 256 << 10;

  private ArgumentBounds() {}

  /** A Bind's values as one row. Throws if one does not fit its type. */
  public static byte[] read(Fields values, Formats formats, List<SqlType> types, ZoneId zone) {
    return read(values, formats, types, zone, null);
  }

  /** The same for a query that a site answers in PostgreSQL's place, which checks each value. */
  public static byte[] read(
      Fields values, Formats formats, List<SqlType> types, ZoneId zone, @Nullable Served served) {
    int sentBytes = values.remaining();
    ByteWriter row = new ByteWriter(sentBytes + Long.BYTES);
    for (int i = 0; i < types.size(); i++) {
      int length = values.int32();
      byte[] body = values.array();
      if (length == -1) {
        Rows.append(row, null);
        continue;
      }
      int start = values.skip(length);
      if (served != null) {
        served.check(i, body, start, length, formats.isBinary(i));
      }
      Rows.append(
          row,
          formats.isBinary(i)
              ? BinaryFormat.parse(types.get(i), body, start, length)
              : TextFormat.parse(types.get(i), body, start, length, zone));
      requireModestGrowth(sentBytes, row.size());
    }
    return row.toBytes();
  }

  /** Throws if values that were sent in so many bytes take far more now that they are encoded. */
  public static void requireModestGrowth(long sentBytes, long encodedBytes) {
    if (encodedBytes > GROWTH * sentBytes + ALLOWANCE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the values take over %d times the space in which they were sent".formatted(GROWTH));
    }
  }
}
