package tidemark.sql.bind;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Opened;

/**
 * Lets a query compute on a mirror's columns that are otherwise only carried. Each method gives any
 * other value back as it is.
 */
record CarriedColumns(Compilation compilation, Scope scope) {
  /** PostgreSQL makes JSON of a later type by the cast that it may have. */
  private static final int FIRST_USERS_OID = 16_384;

  private static final Set<ServerType.Form> PRINTED_IN_JSON =
      EnumSet.of(
          ServerType.Form.INET,
          ServerType.Form.MACADDR,
          ServerType.Form.BITS,
          ServerType.Form.POINT,
          ServerType.Form.TSVECTOR,
          ServerType.Form.RANGE);

  /** An array of a type that sites compute on. */
  Expr array(Expr value) {
    ServerType carried = typeOf(value);
    SqlType type = carried == null ? null : SqlType.ofOid(carried.oid());
    return type != null && type.isArray() && !type.element().isParameterText()
        ? opened(value, type)
        : value;
  }

  /** An array of an enum, as its labels. */
  Expr labels(Expr value) {
    ServerType carried = typeOf(value);
    ServerType element =
        carried != null && carried.form() == ServerType.Form.ARRAY ? carried.element() : null;
    return element != null && element.form() == ServerType.Form.ENUM
        ? opened(value, SqlType.TEXT_ARRAY)
        : value;
  }

  /** Something that gives the same JSON. */
  Expr forJson(Expr value) {
    ServerType carried = typeOf(value);
    boolean isString =
        carried != null
            && PRINTED_IN_JSON.contains(carried.form())
            && Integer.toUnsignedLong(carried.oid()) < FIRST_USERS_OID;
    return isString ? opened(value, SqlType.TEXT) : labels(array(value));
  }

  private Expr opened(Expr value, SqlType type) {
    ServerType carried = Objects.requireNonNull(typeOf(value));
    compilation.usesTimeZone |= TextFormat.dependsOnZone(carried.printedAs());
    return new Opened((Expr.Slot) value, carried, type);
  }

  /** Null unless it is such a column, with no domain or collation that its elements would lose. */
  private @Nullable ServerType typeOf(Expr value) {
    ColumnSource source =
        value.type() == SqlType.OPAQUE && value instanceof Expr.Slot slot
            ? scope.sourceOf(slot.index())
            : null;
    return source == null
            || source.isDomain()
            || source.type().form() == ServerType.Form.NONE
            || (source.collation() != 0 && source.collation() != Definitions.DEFAULT_COLLATION)
        ? null
        : source.type();
  }
}
