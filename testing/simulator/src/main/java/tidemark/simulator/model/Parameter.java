package tidemark.simulator.model;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One of a statement's parameters, with its value. */
public final class Parameter {
  private final ValueType spelling;
  private final @Nullable Long number;

  /** Null if the type is left to the schema under which the statement runs. */
  final @Nullable ValueType declared;

  final Function<State, ValueType> inferred;

  Parameter(
      ValueType spelling, @Nullable Long number, int oid, Function<State, ValueType> inferred) {
    this.spelling = spelling;
    this.number = number;
    this.inferred = inferred;
    declared = spelling.family().stream().filter(type -> type.oid == oid).findAny().orElse(null);
  }

  /** 0 if it has none. */
  public int declaredOid() {
    return declared == null ? 0 : declared.oid;
  }

  public @Nullable String text() {
    return number == null ? null : spelling.literal(number);
  }

  /** Null if it has to go as text. */
  public byte @Nullable [] binary() {
    return number == null || declared == null ? null : declared.binary(number);
  }

  String sqlLiteral() {
    return number == null
        ? "NULL"
        : spelling == ValueType.INTEGER ? "" + number : "'" + text() + "'";
  }

  @Override
  public String toString() {
    return sqlLiteral() + (declared == null ? "" : "::" + declared.sql);
  }
}
