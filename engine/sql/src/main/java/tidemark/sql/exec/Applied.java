package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.function.Arguments;
import tidemark.sql.function.Builtin;

/** A call of a function or operator of the library. */
public record Applied(Builtin builtin, List<Expr> operands, List<SqlType> types) implements Expr {
  public Applied(Builtin builtin, List<Expr> operands) {
    this(builtin, operands, operands.stream().map(Expr::type).toList());
  }

  @Override
  public SqlType type() {
    return builtin.result();
  }

  @Override
  public @Nullable Object eval(Run run) {
    List<@Nullable Object> values = new ArrayList<>(operands.size());
    for (Expr operand : operands) {
      values.add(operand.eval(run));
    }
    if (builtin.strict() && values.contains(null)) {
      return null;
    }
    run.beginOn(this, builtin.takesConstantTime() ? 0 : LargeValues.weigh(values));
    return run.made(
        this,
        builtin
            .body()
            .apply(new Arguments(values, types, run.zone(), run.zones, run.source, run::spend)));
  }
}
