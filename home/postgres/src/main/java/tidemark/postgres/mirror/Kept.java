package tidemark.postgres.mirror;

import java.util.List;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.postgres.catalog.ColumnTypes;
import tidemark.postgres.catalog.Footing;

/** What is stored of a table in the catalog, so that a later leader can go on with its rows. */
record Kept(int primaryIndexId, Footing footing, Parts parts) {
  /** Earlier forms began with the number of tables, so they read this as none. */
  private static final int LEAD = 0;

  static byte[] encode(List<Kept> tables) {
    return new ByteWriter()
        .varLong(LEAD)
        .varLong(ColumnTypes.VERSION)
        .list(tables, Kept::writeTo)
        .toBytes();
  }

  private void writeTo(ByteWriter out) {
    footing.writeTo(out.varLong(primaryIndexId));
    parts.writeTo(out);
  }

  /** None if another release stored them in another way. */
  static List<Kept> decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return in.varLong() == LEAD && in.remaining() > 0 && in.varLong() == ColumnTypes.VERSION
        ? in.list(from -> new Kept(from.varInt(), Footing.readFrom(from), Parts.readFrom(from)))
        : List.of();
  }
}
