package tidemark.store.rows;

import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Database;

/** The errors that the database itself raises. */
public final class StoreErrors {
  private StoreErrors() {}

  public static SqlException unavailable(String why) {
    return new SqlException(Database.UNAVAILABLE, why);
  }

  public static SqlException notLeading() {
    return unavailable("this home node is not the leader");
  }

  public static SqlException overloaded(String what) {
    return new SqlException(SqlState.OVERLOADED, "home has too many " + what);
  }

  public static SqlException conflict(String why) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + why);
  }

  public static SqlException staleRead() {
    return conflict("what the transaction read has changed, or is too old to check");
  }

  public static SqlException tooLarge(String what, long limitBytes) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        what + " exceeds the limit of " + (limitBytes >> 20) + " MB");
  }

  public static SqlException timedOut() {
    return new SqlException("57014", "canceling statement due to home's time limit");
  }
}
