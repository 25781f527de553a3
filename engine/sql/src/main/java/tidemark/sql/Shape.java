package tidemark.sql;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;

/**
 * A statement's text, with its declared parameter types. Equal shapes have the same plan.
 *
 * @param signature the signature that its plan must have
 */
public record Shape(String sql, List<SqlType> parameterTypes, long signature) {
  /** Of a shape that assumes nothing. */
  public static final long UNSIGNED = 0;

  private static final SqlType[] TYPES = SqlType.values();
  private static final int ENTRY_WEIGHT = 64;

  public Shape(String sql, List<SqlType> parameterTypes) {
    this(sql, parameterTypes, UNSIGNED);
  }

  public Shape unsigned() {
    return new Shape(sql, parameterTypes);
  }

  /** What it counts for in a cache that is bounded by characters of SQL. */
  public int weight() {
    return ENTRY_WEIGHT + sql.length() + parameterTypes.size();
  }

  @SuppressWarnings("EnumOrdinal")
  void writeUnsigned(ByteWriter out) {
    out.string(sql).list(parameterTypes, (type, to) -> to.int8(type.ordinal()));
  }

  static Shape readFrom(ByteReader in, long signature) {
    return new Shape(in.string(), in.list(from -> from.oneOf(TYPES)), signature);
  }
}
