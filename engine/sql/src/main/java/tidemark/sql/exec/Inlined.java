package tidemark.sql.exec;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;

/**
 * A call of a function of the users', with its body. The arguments are computed even if the body
 * does not need them, since PostgreSQL may fail on one.
 */
public record Inlined(long function, boolean isStrict, List<Expr> arguments, Expr body)
    implements Expr {
  @Override
  public SqlType type() {
    return body.type();
  }

  @Override
  public @Nullable Object eval(Run run) {
    boolean hasNull = false;
    for (Expr argument : arguments) {
      hasNull |= argument.eval(run) == null;
    }
    return isStrict && hasNull ? null : body.eval(run);
  }

  @Override
  public List<Expr> operands() {
    return Stream.concat(arguments.stream(), Stream.of(body)).toList();
  }

  /** Whether its body alone does the same. Constants are computed before any row is read. */
  public boolean isOnlyItsBody() {
    return !isStrict
        && arguments.stream()
            .allMatch(each -> each instanceof Slot || !each.depends(ON_ROW | ON_TABLES));
  }
}
