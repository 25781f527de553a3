package tidemark.sql.bind;

import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.core.collation.Collation;
import tidemark.core.opaque.ServerType;
import tidemark.sql.ColumnSource;
import tidemark.sql.Errors;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.catalog.Origin;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Operation;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.ServerText;
import tidemark.sql.plan.Refusal;

/**
 * Orders text and enums, and maps case, as the mirrored database does. Equality needs no help,
 * since under a deterministic collation it is that of the bytes. The built-in store has collation
 * C, and there this changes nothing.
 */
final class Collating {
  private final Compilation compilation;
  private final @Nullable Definitions definitions;

  Collating(Compilation compilation) {
    this.compilation = compilation;
    Origin origin = compilation.catalog.origin();
    definitions = origin == null ? null : origin.definitions();
  }

  /** A value that is sorted. It is the same object if its bytes have the right order. */
  Expr ordered(Expr value, Scope scope) {
    return ordered(List.of(value), scope).getFirst();
  }

  /** Values of one type that are compared with each other by order. */
  List<Expr> ordered(List<Expr> values, Scope scope) {
    SqlType type = values.getFirst().type();
    if (type.scalar().isJson()) {
      throw Errors.unsupported("ordering values of type " + type.sqlName());
    }
    if (definitions == null || isOrdered(values.getFirst())) {
      return values;
    }
    values.forEach(value -> compilation.vetting.vet(value, scope));
    if (type == SqlType.ENUM) {
      ServerType labels = compilation.vetting.sharedType(values, scope);
      return wrapped(values, value -> new ServerText.InLabelOrder(value, labels), scope);
    }
    if (type == SqlType.OPAQUE || type.isArray()) {
      throw Refusal.because("it orders values of a type that sites cannot order");
    }
    if (!isCollatable(type)) {
      return values;
    }
    Collation collation = collation(values, scope);
    return collation.isByteOrder() && type != SqlType.BPCHAR
        ? values
        : wrapped(values, value -> new ServerText.InCollation(value, collation.order()), scope);
  }

  /** The text of a result that is one of the {@link #ordered} values, such as their least. */
  Expr plain(Expr result, Expr ordered) {
    Expr value = ordered instanceof Expr.Once once ? once.operand() : ordered;
    if (!isOrdered(value)) {
      return result;
    }
    Expr text = new ServerText.Uncollated(result);
    return value instanceof ServerText.InLabelOrder(_, ServerType enumType)
        ? new ServerText.Label(text, enumType)
        : text;
  }

  Expr lower(Expr text, Scope scope) {
    return lower(text, List.of(text), scope);
  }

  /** In the collation of an operation that has these operands. */
  Expr lower(Expr text, List<Expr> operands, Scope scope) {
    return definitions == null
        ? Operation.Unary.LOWER.of(SqlType.TEXT, text)
        : new ServerText.CaseMapped(text, collation(operands, scope).lower());
  }

  Expr upper(Expr text, Scope scope) {
    return definitions == null
        ? Operation.Unary.UPPER.of(SqlType.TEXT, text)
        : new ServerText.CaseMapped(text, collation(List.of(text), scope).upper());
  }

  static boolean isOrdered(Expr value) {
    return (value instanceof Expr.Once once ? once.operand() : value) instanceof ServerText.Ordered;
  }

  /** The id of the collation of an operation. As in PostgreSQL, any other wins over the default. */
  long collationId(List<Expr> operands, Scope scope) {
    long shared = Definitions.DEFAULT_COLLATION;
    for (Expr operand : operands) {
      long own = collationId(operand, scope);
      if (own != Definitions.DEFAULT_COLLATION) {
        if (shared != Definitions.DEFAULT_COLLATION && shared != own) {
          throw Refusal.because("it combines text of two collations");
        }
        shared = own;
      }
    }
    return shared;
  }

  private long collationId(Expr value, Scope scope) {
    if (!compilation.vetting.hasOwnCollations() || !isCollatable(value.type())) {
      return Definitions.DEFAULT_COLLATION;
    }
    ColumnSource source = value instanceof Expr.Slot slot ? scope.sourceOf(slot.index()) : null;
    if (source != null) {
      return source.collation();
    }
    if (value instanceof Expr.Slot
        || value instanceof Scalar.Subquery
        || value.type() == SqlType.NAME) {
      throw Refusal.because("sites cannot tell the collation of a value that it computes");
    }
    return collationId(value.operands(), scope);
  }

  private Collation collation(List<Expr> operands, Scope scope) {
    operands.forEach(operand -> compilation.vetting.vet(operand, scope));
    Collation collation =
        Objects.requireNonNull(definitions).collations().get(collationId(operands, scope));
    if (collation == null) {
      throw Refusal.because("sites do not have the collation of its text");
    }
    return collation;
  }

  private List<Expr> wrapped(List<Expr> values, UnaryOperator<Expr> wrap, Scope scope) {
    return values.stream()
        .map(value -> compilation.vetting.vet(compilation.hoist(wrap.apply(value)), scope))
        .toList();
  }

  private static boolean isCollatable(SqlType type) {
    return type.isArray() ? isCollatable(type.element()) : type.isText() || type.isParameterText();
  }
}
