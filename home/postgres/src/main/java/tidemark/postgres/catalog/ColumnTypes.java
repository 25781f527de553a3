package tidemark.postgres.catalog;

import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.postgres.catalog.ServerCatalog.Attribute;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;

/** How each of PostgreSQL's columns is carried in the mirror. */
public final class ColumnTypes {
  /** To be raised when a release stores any value differently. Every table is then copied again. */
  static final int VERSION = 1;

  /** Turns a value in PostgreSQL's binary form into ours, or throws {@code SqlException}. */
  public interface Decoder {
    /** For a column that is not copied, and is null in every row. */
    Decoder NOTHING = (_, _, _) -> null;

    @Nullable Object decode(byte[] bytes, int offset, int length);
  }

  /** A column. If it {@code isOrdered}, its values can be part of an index's key. */
  public record Carried(Column column, Decoder decoder, boolean isOrdered) {}

  private ColumnTypes() {}

  /** Null if a table with such a column cannot be mirrored. */
  static @Nullable Carried of(ServerCatalog server, Attribute attribute) {
    SqlType type = SqlType.ofOid((int) attribute.type());
    if (type == null || type.isArray()) {
      return null;
    }
    DeclaredType declared =
        new DeclaredType(type, TypeModifier.fromTypmod(type, attribute.typmod()));
    // From version 18 a column may be marked NOT NULL before its rows have been checked.
    boolean notNull = attribute.notNull() && server.database().serverVersion() < 18_0000;
    return new Carried(
        new Column(attribute.name(), declared, notNull, null, Column.Generation.NONE, 0, null),
        (bytes, offset, length) -> BinaryFormat.parse(type, bytes, offset, length),
        true);
  }
}
