package tidemark.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column type. In memory a value is null or a {@code Boolean}, {@code Long} (every integer type;
 * a date as days and a timestamp as microseconds, both since 2000-01-01, with the extremes of
 * {@code Long} for the infinities), {@code Double}, {@code BigDecimal} (never of negative scale),
 * {@code String} or {@code UUID}; an array parameter is a {@code List} of those. Ordinals are
 * stored, so a new type goes last.
 */
public enum SqlType {
  /** A parameter whose type the planner is to infer. */
  UNKNOWN(0, "unknown", "unknown", -2),
  BOOLEAN(16, "boolean", "bool", 1),
  SMALLINT(21, "smallint", "int2", 2),
  INTEGER(23, "integer", "int4", 4),
  BIGINT(20, "bigint", "int8", 8),
  DOUBLE(701, "double precision", "float8", 8),
  NUMERIC(1700, "numeric", "numeric", -1),
  TEXT(25, "text", "text", -1),
  VARCHAR(1043, "character varying", "varchar", -1),
  DATE(1082, "date", "date", 4),
  TIMESTAMP(1114, "timestamp without time zone", "timestamp", 8),
  TIMESTAMPTZ(1184, "timestamp with time zone", "timestamptz", 8),
  UUID(2950, "uuid", "uuid", 16),
  BOOLEAN_ARRAY(1000, BOOLEAN),
  SMALLINT_ARRAY(1005, SMALLINT),
  INTEGER_ARRAY(1007, INTEGER),
  BIGINT_ARRAY(1016, BIGINT),
  DOUBLE_ARRAY(1022, DOUBLE),
  NUMERIC_ARRAY(1231, NUMERIC),
  TEXT_ARRAY(1009, TEXT),
  VARCHAR_ARRAY(1015, VARCHAR),
  DATE_ARRAY(1182, DATE),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  UUID_ARRAY(2951, UUID),
  /** Text whose trailing blanks do not count. Only a client's parameter starts out with it. */
  BPCHAR(1042, "character", "bpchar", -1),
  /** Text of at most 63 bytes: a client's parameter, {@code current_user} and the like. */
  NAME(19, "name", "name", 64),
  NAME_ARRAY(1003, NAME),
  /** Held as a {@code Double}. This and the next few are only in mirrors of PostgreSQL. */
  REAL(700, "real", "float4", 4),
  /** Held as its text in hexadecimal. */
  BYTEA(17, "bytea", "bytea", -1),
  /** Held as microseconds since midnight. */
  TIME(1083, "time without time zone", "time", 8),
  /** Held as its label. A column or a plan knows which enum it is. */
  ENUM(3500, "enum", "anyenum", 4),
  /** Held as an {@link Opaque}. A column knows which type it is. */
  OPAQUE(2283, "opaque", "anyelement", -1),
  REAL_ARRAY(1021, REAL),
  BYTEA_ARRAY(1001, BYTEA),
  TIME_ARRAY(1183, TIME),
  ENUM_ARRAY(2277, ENUM),
  /** Held as an {@link Interval}. In the built-in store no column has this or the next two. */
  INTERVAL(1186, "interval", "interval", 16),
  /** Held as its text. */
  JSON(114, "json", "json", -1),
  /** Held as a {@link Jsonb}. */
  JSONB(3802, "jsonb", "jsonb", -1),
  INTERVAL_ARRAY(1187, INTERVAL),
  JSON_ARRAY(199, JSON),
  JSONB_ARRAY(3807, JSONB),
  /**
   * An oid that is shown as its object's name. This and the rest exist only within a query of the
   * system tables, whose client is sent their text.
   */
  REGCLASS(2205, "regclass", "regclass", 4),
  REGTYPE(2206, "regtype", "regtype", 4),
  REGNAMESPACE(4089, "regnamespace", "regnamespace", 4),
  /** An array whose subscripts start at 0. */
  INT2VECTOR(22, "int2vector", "int2vector", -1, SMALLINT);

  private static final SqlType[] ALL = values();

  private final int oid;
  private final String sqlName;
  private final String catalogName;
  private final int length;
  private final @Nullable SqlType element;

  SqlType(int oid, String sqlName, String catalogName, int length) {
    this(oid, sqlName, catalogName, length, null);
  }

  SqlType(int oid, SqlType element) {
    this(oid, element.sqlName + "[]", "_" + element.catalogName, -1, element);
  }

  SqlType(int oid, String sqlName, String catalogName, int length, @Nullable SqlType element) {
    this.oid = oid;
    this.sqlName = sqlName;
    this.catalogName = catalogName;
    this.length = length;
    this.element = element;
  }

  /** The type with PostgreSQL's number {@code oid}, or null if Tidemark has none. */
  public static @Nullable SqlType ofOid(int oid) {
    for (SqlType type : ALL) {
      if (type.oid == oid && !type.standsForMany() && !type.isSystem()) {
        return type;
      }
    }
    return null;
  }

  /** PostgreSQL's number for this type. */
  public int oid() {
    return oid;
  }

  /** The name in messages, such as {@code double precision}. */
  public String sqlName() {
    return sqlName;
  }

  /** The name in {@code pg_type}, such as {@code float8}, which also names a cast's column. */
  public String catalogName() {
    return catalogName;
  }

  /** The size that a RowDescription gives: negative if it varies. */
  public int length() {
    return length;
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isNumber() {
    return isInteger() || this == NUMERIC || this == DOUBLE;
  }

  public boolean isText() {
    return this == TEXT || this == VARCHAR;
  }

  /** Whether it is a kind of text that no column has, and that changes on becoming plain text. */
  public boolean isParameterText() {
    return this == BPCHAR || this == NAME;
  }

  /** Whether only a mirror of PostgreSQL has it. */
  public boolean isMirrored() {
    return element != null
        ? element.isMirrored()
        : this == REAL || this == BYTEA || this == TIME || standsForMany();
  }

  /** Whether it stands for several of PostgreSQL's types, so that its own id means nothing. */
  public boolean standsForMany() {
    return this == ENUM || this == ENUM_ARRAY || this == OPAQUE;
  }

  public boolean isObjectId() {
    return this == REGCLASS || this == REGTYPE || this == REGNAMESPACE;
  }

  /** Whether only queries of the system tables have it. */
  public boolean isSystem() {
    return isObjectId() || this == INT2VECTOR;
  }

  public boolean isTemporal() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  public boolean isJson() {
    return this == JSON || this == JSONB;
  }

  /** The type of an array's elements, or else this. */
  public SqlType scalar() {
    return element != null ? element : this;
  }

  /** Whether an index can have its values as keys. */
  public boolean isIndexable() {
    return !isArray() && !isJson() && this != INTERVAL && !isObjectId();
  }

  public boolean isArray() {
    return element != null;
  }

  /** The type of an array's elements. */
  public SqlType element() {
    return Objects.requireNonNull(element, sqlName);
  }

  /** The type of an array of this type. That of unknown values is an array of text. */
  public SqlType array() {
    SqlType wanted = this == UNKNOWN ? TEXT : this;
    for (SqlType type : ALL) {
      if (type.element == wanted) {
        return type;
      }
    }
    throw ValueErrors.unsupported("an array of " + (isArray() ? "arrays" : "type " + sqlName));
  }

  /** Whether values of the two types are held, compared and indexed alike. */
  public static boolean areAlike(SqlType a, SqlType b) {
    if (a.isArray() && b.isArray()) {
      return areAlike(a.element(), b.element());
    }
    return a == b || (a.isInteger() && b.isInteger()) || (a.isText() && b.isText());
  }
}
