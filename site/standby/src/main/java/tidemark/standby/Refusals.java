package tidemark.standby;

import tidemark.core.SqlException;
import tidemark.core.SqlState;

/** Why a read goes home after all. Each finishes "The standby does not answer, as ...". */
final class Refusals {
  private Refusals() {}

  /** For now. */
  static SqlException because(String reason) {
    return new SqlException(SqlState.READ_REFUSED, reason);
  }

  /** It would be the same the next time. */
  static SqlException unfit(String reason) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, reason);
  }
}
