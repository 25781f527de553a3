package tidemark.sql;

import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;

/**
 * A column of a statement's result. An array's modifier is that of its elements.
 *
 * @param source only in a mirror, for a table's column or a type of the database's own. It is not
 *     stored or sent, since each node plans for itself.
 */
public record ResultColumn(
    String name, SqlType type, TypeModifier modifier, @Nullable ColumnSource source) {
  private static final SqlType[] TYPES = SqlType.values();

  /** Set in the type's byte if a modifier follows. Release 0.1.0 stored columns without one. */
  private static final int HAS_MODIFIER = 0x80;

  public ResultColumn(String name, SqlType type) {
    this(name, type, TypeModifier.NONE);
  }

  public ResultColumn(String name, SqlType type, TypeModifier modifier) {
    this(name, type, modifier, null);
  }

  public ResultColumn named(String alias) {
    return new ResultColumn(alias, type, modifier, source);
  }

  public ResultColumn from(@Nullable ColumnSource other) {
    return new ResultColumn(name, type, modifier, other);
  }

  /** The id of its type in PostgreSQL. */
  public int oid() {
    return source == null ? type.oid() : source.type().oid();
  }

  /** The modifier as a RowDescription gives it. */
  public int typmod() {
    return modifier.typmod(type);
  }

  @SuppressWarnings("EnumOrdinal")
  public void writeTo(ByteWriter out) {
    out.string(name);
    if (typmod() < 0) {
      out.int8(type.ordinal());
    } else {
      out.int8(type.ordinal() | HAS_MODIFIER).varLong(typmod());
    }
  }

  public static ResultColumn readFrom(ByteReader in) {
    String name = in.string();
    int tag = in.int8();
    int ordinal = tag & ~HAS_MODIFIER;
    if (ordinal >= TYPES.length) {
      throw ByteReader.malformed();
    }
    SqlType type = TYPES[ordinal];
    int typmod = (tag & HAS_MODIFIER) == 0 ? -1 : in.varInt();
    return new ResultColumn(name, type, TypeModifier.fromTypmod(type, typmod));
  }
}
