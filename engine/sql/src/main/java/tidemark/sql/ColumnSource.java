package tidemark.sql;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.opaque.ServerType;

/**
 * What PostgreSQL knows of a column, beyond its name and its {@code SqlType}.
 *
 * @param table the id of its table or view, or 0 if it is computed
 * @param number its {@code attnum} there, or 0
 * @param collation the id of its collation, or 0 if it has none
 */
public record ColumnSource(
    long table, int number, ServerType type, long collation, boolean isDomain) {
  public static ColumnSource computed(ServerType type) {
    return new ColumnSource(0, 0, type, 0, false);
  }

  public void writeTo(ByteWriter out) {
    type.writeTo(out.varLong(table).varLong(number));
    out.varLong(collation).bool(isDomain);
  }

  public static ColumnSource readFrom(ByteReader in) {
    return new ColumnSource(
        in.varLong(), in.varInt(), ServerType.readFrom(in), in.varLong(), in.bool());
  }
}
