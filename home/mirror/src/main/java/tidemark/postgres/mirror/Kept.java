package tidemark.postgres.mirror;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.ColumnTypes;
import tidemark.postgres.catalog.RowBasis;

/** What is stored of a table in the catalog, so that a later leader can go on with its rows. */
record Kept(int primaryIndexId, RowBasis basis, Parts parts) {
  /** Earlier forms began with the number of tables, so they read this as none. */
  private static final int LEAD = 0;

  /**
   * The database is the one whose slot is being followed, or 0. Each table is as it encodes itself.
   */
  static byte[] encode(long database, List<byte[]> tables) {
    return new ByteWriter(tables.stream().mapToInt(table -> table.length).sum() + 4 * Long.BYTES)
        .varLong(LEAD)
        .varLong(ColumnTypes.VERSION)
        .list(tables, (table, out) -> out.raw(table))
        .varLong(database)
        .toBytes();
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    basis.writeTo(out.varLong(primaryIndexId));
    parts.writeTo(out);
    return out.toBytes();
  }

  /** None if another release stored them in another way. */
  static List<Kept> decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return isOfThisForm(in) ? in.list(Kept::readFrom) : List.of();
  }

  /** It is 0 if that is not known. */
  static long databaseOf(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (!isOfThisForm(in)) {
      return 0;
    }
    in.list(Kept::readFrom);
    return in.remaining() == 0 ? 0 : in.varLong();
  }

  private static boolean isOfThisForm(ByteReader in) {
    return in.remaining() > 0
        && in.varLong() == LEAD
        && in.remaining() > 0
        && in.varLong() == ColumnTypes.VERSION;
  }

  private static Kept readFrom(ByteReader in) {
    return new Kept(in.varInt(), RowBasis.readFrom(in), Parts.readFrom(in));
  }
}
