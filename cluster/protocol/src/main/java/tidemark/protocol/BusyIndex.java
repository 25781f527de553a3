package tidemark.protocol;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** An index that a site holds, and how many of its queries read that in a second, rounded up. */
public record BusyIndex(int id, long usesPerSecond) {
  public void writeTo(ByteWriter out) {
    out.varLong(id).varLong(usesPerSecond);
  }

  public static BusyIndex readFrom(ByteReader in) {
    return new BusyIndex(in.varInt(), in.varLong());
  }
}
