package tidemark.sql.catalog;

import tidemark.core.SqlType;
import tidemark.core.TypeModifier;

/** A type with its modifier, such as {@code numeric(8, 2)}. */
public record DeclaredType(SqlType type, TypeModifier modifier) {
  public static DeclaredType of(SqlType type) {
    return new DeclaredType(type, TypeModifier.NONE);
  }

  public int precision() {
    return modifier.precision();
  }

  public int scale() {
    return modifier.scale();
  }
}
