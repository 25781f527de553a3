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
 * @param expression a virtual generated column's, written as a view's query is; else empty
 */
public record ColumnSource(
    long table,
    int number,
    ServerType type,
    long collation,
    boolean isDomain,
    boolean isGenerated,
    String expression) {
  private static final int DOMAIN = 1;
  private static final int GENERATED = 2;
  private static final int VIRTUAL = 4;

  public static ColumnSource computed(ServerType type) {
    return new ColumnSource(0, 0, type, 0, false, false, "");
  }

  public void writeTo(ByteWriter out) {
    type.writeTo(out.varLong(table).varLong(number));
    out.varLong(collation)
        .int8(
            (isDomain ? DOMAIN : 0)
                | (isGenerated ? GENERATED : 0)
                | (expression.isEmpty() ? 0 : VIRTUAL));
    if (!expression.isEmpty()) {
      out.string(expression);
    }
  }

  public static ColumnSource readFrom(ByteReader in) {
    long table = in.varLong();
    int number = in.varInt();
    ServerType type = ServerType.readFrom(in);
    long collation = in.varLong();
    int flags = in.int8();
    return new ColumnSource(
        table,
        number,
        type,
        collation,
        (flags & DOMAIN) != 0,
        (flags & GENERATED) != 0,
        (flags & VIRTUAL) != 0 ? in.string() : "");
  }
}
