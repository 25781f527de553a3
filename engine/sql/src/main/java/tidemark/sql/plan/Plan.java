package tidemark.sql.plan;

import java.util.List;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;

/**
 * A statement bound to a catalog. It is immutable, shared between threads, and depends on nothing
 * but its shape and that catalog, so every node numbers its scans alike.
 */
public sealed interface Plan permits Query, Mutation, Definition {
  /** The parameter types, with the undeclared ones inferred. */
  List<SqlType> parameterTypes();

  /**
   * How much the planner made, in expressions. {@code WITH} can make far more than its text shows.
   */
  default int expressions() {
    return 0;
  }

  /** Empty if the statement returns no rows. */
  List<ResultColumn> columns();
}
