package tidemark.protocol;

import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.origin.TimestampRanges;

/** One moment in the built-in database, by its timestamps and by its leader's wall clock. */
public record HomeTime(long ts, long wallMicros) {
  private static final long MAX_LEAD_MICROS = 2_000_000;

  /**
   * What SQL's {@code now()} gives. Timestamps keep it from going back when a leader with a slower
   * clock takes over. But they stay ahead for hours after a clock that was far ahead is put right.
   */
  public long nowMicros() {
    long micros = TimestampRanges.timeOf(ts);
    return micros - wallMicros > MAX_LEAD_MICROS || wallMicros > TimestampRanges.LAST_TIME
        ? wallMicros
        : micros;
  }

  public HomeTime plus(long micros) {
    return new HomeTime(ts + micros, wallMicros + micros);
  }

  public void writeTo(ByteWriter out) {
    out.varLong(ts).varLong(wallMicros);
  }

  static HomeTime readFrom(ByteReader in) {
    return new HomeTime(in.varLong(), in.varLong());
  }
}
