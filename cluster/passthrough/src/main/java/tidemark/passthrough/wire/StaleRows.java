package tidemark.passthrough.wire;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * Rows that a read in a site got wrong, so that a write must not change them.
 *
 * @param table its oid
 * @param columns the {@code attnum}s by which the rows are found; none for the whole table
 * @param values one for each column, as PostgreSQL prints them in the ISO style and UTC
 * @param exists whether the log has such a row, which must not be updated or deleted. Otherwise
 *     none must be inserted.
 * @param detail what the refusal tells the client
 */
public record StaleRows(
    long table, List<Integer> columns, List<String> values, boolean exists, String detail) {
  /** The message of the 40001 that a write gets for changing such a row. */
  public static final String REFUSAL =
      "could not serialize access: the write changes a row that was stale when the site read it";

  /** The message of the 53000 that it gets if the site's log does not come. */
  public static final String UNDECIDED =
      "the site could not check in time whether the write rests on a stale read";

  void writeTo(ByteWriter out) {
    out.varLong(table).list(columns, (column, to) -> to.varLong(column));
    out.list(values, (value, to) -> to.string(value)).bool(exists).string(detail);
  }

  static StaleRows readFrom(ByteReader in) {
    return new StaleRows(
        in.varLong(),
        in.list(ByteReader::varInt),
        in.list(ByteReader::string),
        in.bool(),
        in.string());
  }
}
