package tidemark.results;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.sql.ResultRows;
import tidemark.sql.Scanned;

/**
 * A query's result with what it takes to check it against the log.
 *
 * @param fromTs the first timestamp at which it is known to be right
 * @param throughTs the last
 */
public record Fill(
    ResultRows rows, List<Scanned> scanned, long catalogVersion, long fromTs, long throughTs) {

  /** See {@link ResultRows#compact}. */
  public Fill compact() {
    return new Fill(rows.compact(), scanned, catalogVersion, fromTs, throughTs);
  }

  public void writeTo(ByteWriter out) {
    rows.writeTo(out);
    out.list(scanned, Scanned::writeTo).varLong(catalogVersion).varLong(fromTs).varLong(throughTs);
  }

  public static Fill readFrom(ByteReader in) {
    return new Fill(
        ResultRows.readFrom(in),
        in.list(Scanned::readFrom),
        in.varLong(),
        in.varLong(),
        in.varLong());
  }
}
