package tidemark.core;

/**
 * A column type. In memory a value is null or a {@code Boolean}, {@code Long} (every integer type;
 * a date as days and a timestamp as microseconds, both since 2000-01-01), {@code Double}, {@code
 * BigDecimal}, {@code String} or {@code UUID}; an array parameter is a {@code List} of those.
 */
public enum SqlType {
  /** A parameter whose type the planner is to infer. */
  UNKNOWN(0),
  BOOLEAN(16),
  SMALLINT(21),
  INTEGER(23),
  BIGINT(20),
  DOUBLE(701),
  NUMERIC(1700),
  TEXT(25),
  VARCHAR(1043),
  DATE(1082),
  TIMESTAMP(1114),
  TIMESTAMPTZ(1184),
  UUID(2950);

  private final int oid;

  SqlType(int oid) {
    this.oid = oid;
  }

  /** PostgreSQL's number for this type. */
  public int oid() {
    return oid;
  }
}
