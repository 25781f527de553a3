package tidemark.sql;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;

/** A statement's text, with its declared parameter types. Equal shapes have the same plan. */
public record Shape(String sql, List<SqlType> parameterTypes) {
  private static final SqlType[] TYPES = SqlType.values();
  private static final int ENTRY_WEIGHT = 64;

  /** What it counts for in a cache that is bounded by characters of SQL. */
  int weight() {
    return ENTRY_WEIGHT + sql.length() + parameterTypes.size();
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter out) {
    out.string(sql).list(parameterTypes, (type, to) -> to.int8(type.ordinal()));
  }

  public static Shape readFrom(ByteReader in) {
    return new Shape(in.string(), in.list(from -> from.oneOf(TYPES)));
  }
}
