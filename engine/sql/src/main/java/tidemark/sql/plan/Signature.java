package tidemark.sql.plan;

import java.nio.charset.StandardCharsets;
import tidemark.core.Keys;
import tidemark.core.SqlException;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;

/**
 * A digest of all that a session takes from a plan: the types as which it reads the client's
 * values, and the columns as which it shows the rows. A {@code Shape} carries it, and {@code Plans}
 * refuses the shape under any catalog that gives it another. So a session may bind a statement on
 * whatever catalog it has, and the statement still means what it means where it runs.
 */
public final class Signature {

  /** Passes between nodes only: the session binds the statement again. */
  private static final String MISMATCH = "TM001";

  private Signature() {}

  public static long of(Plan plan) {
    byte[] text = (plan.parameterTypes() + " " + plan.columns()).getBytes(StandardCharsets.UTF_8);
    return Keys.hash(text, 0, text.length) | 1;
  }

  /** Says that this catalog gives a statement another signature. The statement has not run. */
  public static SqlException mismatch(Catalog catalog) {
    return new SqlException(MISMATCH, Long.toString(catalog.version()));
  }

  public static boolean isMismatch(SqlException error) {
    return error.state().equals(MISMATCH);
  }

  /** The version of the catalog that gave a {@link #mismatch}. */
  public static long catalogVersionOf(SqlException mismatch) {
    return Long.parseLong(mismatch.getMessage());
  }

  /** A shape, for only those catalogs under which it takes and gives what the plan does. */
  public static Shape sign(Shape shape, Plan plan) {
    return shape.signed(of(plan));
  }
}
