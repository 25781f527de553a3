package tidemark.sql;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.KeyRange;

/**
 * A range that a statement read, even if it was empty.
 *
 * @param scan which of the plan's table scans read it
 * @param drivingKey the row for which a {@code Ranker} read it, if any. It is not sent.
 */
public record Scanned(int scan, KeyRange range, byte @Nullable [] drivingKey) {
  public Scanned(int scan, KeyRange range) {
    this(scan, range, null);
  }

  public void writeTo(ByteWriter out) {
    range.writeTo(out.varLong(scan));
  }

  public static Scanned readFrom(ByteReader in) {
    return new Scanned(in.varInt(), KeyRange.readFrom(in));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Scanned scanned
        && scan == scanned.scan
        && range.equals(scanned.range)
        && Arrays.equals(drivingKey, scanned.drivingKey);
  }

  @Override
  public int hashCode() {
    return range.hashCode() + Arrays.hashCode(drivingKey);
  }
}
