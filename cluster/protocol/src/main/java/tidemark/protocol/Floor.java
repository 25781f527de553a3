package tidemark.protocol;

import java.util.UUID;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;

/**
 * How recent an answer must be. It is worked out where a read enters, and travels with it.
 *
 * @param history the history that {@code ts} belongs to; between nodes, the epoch
 * @param ts the highest of the token, the freshness floor and the recovered watermark
 * @param proved false if {@code ts} says nothing of freshness, which home must then prove itself
 */
public record Floor(UUID history, long token, long ts, boolean proved) {
  /** The history of a node that has not yet met one. */
  public static final UUID NO_HISTORY = new UUID(0, 0);

  public static SqlException lostToken(long token) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "token " + token + " names a write that was lost when the database was restored");
  }

  public Floor atLeast(long lowestTs) {
    return lowestTs <= ts ? this : new Floor(history, token, lowestTs, proved);
  }

  public Floor leaving(Branch branch) {
    return new Floor(branch.epochOf(history), token, ts, proved);
  }

  public Floor entering(Branch branch) {
    return new Floor(branch.historyOfBound(history, ts), token, ts, proved);
  }

  public void writeTo(ByteWriter out) {
    out.uuid(history).varLong(token).varLong(ts).bool(proved);
  }

  public static Floor readFrom(ByteReader in) {
    return new Floor(in.uuid(), in.varLong(), in.varLong(), in.bool());
  }
}
