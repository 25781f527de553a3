package tidemark.sql;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Signature;

/**
 * A statement's text, with its declared parameter types. Equal shapes have the same plan.
 *
 * @param signature the {@link Signature} that its plan must have
 */
public record Shape(String sql, List<SqlType> parameterTypes, long signature) {
  private static final SqlType[] TYPES = SqlType.values();
  private static final int ENTRY_WEIGHT = 64;

  public Shape(String sql, List<SqlType> parameterTypes) {
    this(sql, parameterTypes, Signature.NONE);
  }

  /** This shape, for only those catalogs under which it takes and gives what the plan does. */
  public Shape signedBy(Plan plan) {
    return new Shape(sql, parameterTypes, Signature.of(plan));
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
