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
 * @param detail what the refusal tells the client
 */
public record StaleRows(
    long table, List<Integer> columns, List<String> values, Kind kind, String detail) {
  /** What a statement must not do. */
  public enum Kind {
    /** Update or delete the row. If it is not there after a delete, that was the statement's. */
    EXISTING,
    /** Leave a row of its own making with these values. */
    WRITTEN,
    /** The same. If the row is not there, the site's log has to say who has removed it. */
    REMOVABLE,
    /** Insert one. */
    INSERTED
  }

  /** The message of the 40001 that a write gets for changing such a row. */
  public static final String REFUSAL =
      "could not serialize access: the write changes a row that was stale when the site read it";

  /** The message of the 53000 that it gets if the site's log does not come. */
  public static final String UNDECIDED =
      "the site could not check in time whether the write rests on a stale read";

  @SuppressWarnings("EnumOrdinal") // The protocol version covers the order.
  void writeTo(ByteWriter out) {
    out.varLong(table).list(columns, (column, to) -> to.varLong(column));
    out.list(values, (value, to) -> to.string(value)).int8(kind.ordinal()).string(detail);
  }

  static StaleRows readFrom(ByteReader in) {
    return new StaleRows(
        in.varLong(),
        in.list(ByteReader::varInt),
        in.list(ByteReader::string),
        in.oneOf(Kind.values()),
        in.string());
  }
}
