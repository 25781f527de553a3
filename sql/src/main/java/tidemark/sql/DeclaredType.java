package tidemark.sql;

import tidemark.core.SqlType;

/**
 * A type with its modifiers.
 *
 * @param precision the length of a varchar, the digits of a numeric or the fractional digits of a
 *     timestamp; {@link #UNLIMITED} if none is given
 * @param scale a numeric's digits after the point
 */
public record DeclaredType(SqlType type, int precision, int scale) {
  public static final int UNLIMITED = -1;

  public static DeclaredType of(SqlType type) {
    return new DeclaredType(type, UNLIMITED, 0);
  }
}
