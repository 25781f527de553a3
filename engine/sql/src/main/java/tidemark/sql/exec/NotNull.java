package tidemark.sql.exec;

import java.util.List;
import tidemark.core.SqlType;
import tidemark.sql.Errors;

/** Fails for a null constant, with which PostgreSQL's planner would simplify the query further. */
public record NotNull(Expr constant) implements Expr {
  @Override
  public SqlType type() {
    return constant.type();
  }

  @Override
  public Object eval(Run run) {
    Object value = constant.eval(run);
    if (value == null) {
      throw Errors.unsupported("a null that settles a choice in advance");
    }
    return value;
  }

  @Override
  public List<Expr> operands() {
    return List.of(constant);
  }
}
