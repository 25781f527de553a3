package tidemark.sql.plan;

import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * Says in plain words why a site leaves a query to PostgreSQL. Clients never see it as an error.
 */
public final class Refusal {
  private Refusal() {}

  public static SqlException because(String reason) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }
}
