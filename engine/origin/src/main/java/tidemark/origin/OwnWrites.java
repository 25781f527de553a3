package tidemark.origin;

import java.util.List;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.sql.imprint.Imprint;

/**
 * What a read's own transaction has written and not committed. No cache has those rows, so only a
 * read that none of them can affect is answered.
 *
 * @param lockedTs from this timestamp on, nobody else has changed a row that they changed
 */
public record OwnWrites(List<Imprint> imprints, long lockedTs) {
  public static final OwnWrites NONE = new OwnWrites(List.of(), 0);

  public boolean isEmpty() {
    return imprints.isEmpty();
  }

  public static SqlException met() {
    return new SqlException(
        SqlState.MEETS_OWN_WRITE, "its transaction may have written to its rows");
  }
}
