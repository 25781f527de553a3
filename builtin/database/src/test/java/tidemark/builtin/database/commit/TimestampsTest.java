package tidemark.builtin.database.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.origin.TimestampRanges;

class TimestampsTest {
  private long nanos;
  private long wallMicros = 1_800_000_000_000_000L;

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 52})
  void noClockTakesTimestampsOutOfTheirRange(long startTs) {
    Timestamps timestamps = new Timestamps(() -> wallMicros, () -> nanos, startTs, 0);
    assertEquals(startTs + wallMicros, timestamps.next());
    wallMicros = Long.MAX_VALUE;
    long leaptTs = timestamps.next();
    nanos += TimeUnit.DAYS.toNanos(10 * 365);
    long laterTs = timestamps.next();
    assertTrue(laterTs > leaptTs + TimeUnit.DAYS.toMicros(8 * 365), "they stand still");
    assertTrue(laterTs < TimestampRanges.after(startTs), "they have left their range");
  }
}
