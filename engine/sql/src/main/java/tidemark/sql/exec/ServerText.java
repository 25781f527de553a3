package tidemark.sql.exec;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.Casts;
import tidemark.core.Collated;
import tidemark.core.Keys;
import tidemark.core.SqlType;
import tidemark.core.collation.CaseMap;
import tidemark.core.collation.Collation;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Errors;

/** The operations on text and enums that a PostgreSQL database defines for itself. */
public interface ServerText extends Expr {
  Expr operand();

  /** The result for a value that is not null. */
  Object apply(Object value);

  @Override
  default SqlType type() {
    return operand().type();
  }

  @Override
  default List<Expr> operands() {
    return List.of(operand());
  }

  @Override
  default @Nullable Object eval(Run run) {
    Object value = operand().eval(run);
    return value == null ? null : apply(value);
  }

  /** Makes a value {@link Collated}. No index has that order, and none can be chosen for it. */
  interface Ordered extends ServerText {}

  record InCollation(Expr operand, Comparator<byte[]> order) implements Ordered {
    @Override
    public Object apply(Object value) {
      String text = (String) value;
      String compared = type() == SqlType.BPCHAR ? Casts.withoutPadding(text) : text;
      return new Collated(text, compared.getBytes(StandardCharsets.UTF_8), order);
    }
  }

  record InLabelOrder(Expr operand, ServerType enumType) implements Ordered {
    @Override
    public Object apply(Object value) {
      int position = Label.position(enumType, (String) value);
      return new Collated((String) value, Keys.of((long) position), Collation.BYTE_ORDER);
    }
  }

  /** Undoes {@link Ordered}. */
  record Uncollated(Expr operand) implements ServerText {
    @Override
    public Object apply(Object value) {
      return ((Collated) value).text();
    }
  }

  record CaseMapped(Expr operand, CaseMap map) implements ServerText {
    @Override
    public SqlType type() {
      return SqlType.TEXT;
    }

    @Override
    public Object apply(Object value) {
      return map.apply((String) value);
    }
  }

  /** Takes text as a value of an enum. */
  record Label(Expr operand, ServerType enumType) implements ServerText {
    /** Throws 22P02 unless it is one of the enum's. */
    public static int position(ServerType enumType, String label) {
      int position = enumType.labels().indexOf(label);
      if (position < 0) {
        throw Errors.of("22P02", "invalid input value for enum %s", enumType.name());
      }
      return position;
    }

    @Override
    public SqlType type() {
      return SqlType.ENUM;
    }

    @Override
    public Object apply(Object value) {
      position(enumType, (String) value);
      return value;
    }
  }
}
