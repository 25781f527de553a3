package tidemark.frontend.session;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.sql.Catalog;
import tidemark.sql.Plan;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.Statement;

/**
 * A command with the types of its parameters and its result, which never change afterwards.
 * Sessions may share one.
 */
public final class Prepared {
  final Command command;
  final Command.Access access;
  private final boolean isQuery;
  private final List<SqlType> parameterTypes;
  private final List<ResultColumn> columns;

  /** The catalog that the types were last checked against; null if they depend on none. */
  @Nullable Catalog catalog;

  Schema.@Nullable Planned planned;

  Prepared(Command command, List<SqlType> parameterTypes, List<ResultColumn> columns) {
    this.command = command;
    this.access = command.access();
    this.isQuery =
        command.statement() instanceof Statement.Plannable && access != Command.Access.WRITE;
    this.parameterTypes = parameterTypes;
    this.columns = columns;
  }

  public Command command() {
    return command;
  }

  public List<SqlType> parameterTypes() {
    return parameterTypes;
  }

  /** Empty if the statement returns no rows. */
  public List<ResultColumn> columns() {
    return columns;
  }

  /** Whether it is a {@code SELECT} that locks no rows, and is not of the system catalogs. */
  public boolean isQuery() {
    return isQuery;
  }

  Plan plan() {
    return Objects.requireNonNull(planned).plan;
  }

  /** Only a definition is left for home to plan. */
  Shape shape() {
    return planned != null ? planned.shape : Objects.requireNonNull(command.plannable()).shape();
  }

  /** Drivers know this error by its text, and prepare the statement again. */
  public static SqlException resultTypeChanged() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
