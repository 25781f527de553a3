package tidemark.sql;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;

/**
 * A statement's text, with its declared parameter types. Equal shapes have the same plan.
 *
 * @param signature the signature that its plan must have
 * @param viewpoint how its names resolve in front of PostgreSQL
 */
public record Shape(String sql, List<SqlType> parameterTypes, long signature, Viewpoint viewpoint) {
  /** Of a shape that assumes nothing. */
  public static final long UNSIGNED = 0;

  private static final SqlType[] TYPES = SqlType.values();
  private static final int ENTRY_WEIGHT = 64;

  /** About 9,000 values in a list, which take 20 ms to parse. */
  public static final int LONG_WEIGHT = 64 << 10;

  private static final long NANOS_PER_WEIGHT = 250;

  public Shape(String sql, List<SqlType> parameterTypes) {
    this(sql, parameterTypes, UNSIGNED, Viewpoint.PUBLIC);
  }

  public Shape unsigned() {
    return signed(UNSIGNED);
  }

  public Shape signed(long digest) {
    return new Shape(sql, parameterTypes, digest, viewpoint);
  }

  public Shape seenFrom(Viewpoint other) {
    return new Shape(sql, parameterTypes, UNSIGNED, other);
  }

  /** What it counts for in a cache that is bounded by characters of SQL. */
  public int weight() {
    return ENTRY_WEIGHT + sql.length() + parameterTypes.size();
  }

  /** Whether planning it takes too long for a thread that others wait on. */
  public boolean isLong() {
    return weight() > LONG_WEIGHT;
  }

  /** The time to allow for planning it. The plan of a short shape is likely to be at hand. */
  public long planningNanos() {
    return isLong() ? NANOS_PER_WEIGHT * weight() : 0;
  }

  @SuppressWarnings("EnumOrdinal")
  void writeUnsigned(ByteWriter out) {
    out.string(sql).list(parameterTypes, (type, to) -> to.int8(type.ordinal()));
  }

  static Shape readFrom(ByteReader in, long signature, Viewpoint viewpoint) {
    return new Shape(in.string(), in.list(from -> from.oneOf(TYPES)), signature, viewpoint);
  }
}
