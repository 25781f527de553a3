package tidemark.sql;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * A range that a statement read, even if it was empty.
 *
 * @param scan which of the plan's table scans read it
 */
public record Scanned(int scan, KeyRange range) {
  public void writeTo(ByteWriter out) {
    range.writeTo(out.varLong(scan));
  }

  public static Scanned readFrom(ByteReader in) {
    return new Scanned(in.varInt(), KeyRange.readFrom(in));
  }
}
