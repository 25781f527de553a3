package tidemark.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** One series' latencies in one second, as a compressed histogram of microseconds. */
public record Tally(Series series, long count, byte[] histogram) {
  private static final long MAX_MICROS = TimeUnit.MINUTES.toMicros(5);

  public static Histogram newHistogram() {
    return new Histogram(MAX_MICROS, 2);
  }

  public static void recordNanos(Histogram histogram, long nanos) {
    histogram.recordValue(Math.clamp(nanos / 1000, 0, MAX_MICROS));
  }

  public static Tally of(Series series, Histogram micros) {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return new Tally(series, micros.getTotalCount(), Arrays.copyOf(buffer.array(), length));
  }

  /** All must be of one series. */
  static Tally sum(List<Tally> tallies) {
    if (tallies.size() == 1) {
      return tallies.getFirst();
    }
    Histogram sum = newHistogram();
    tallies.forEach(tally -> sum.add(tally.decode()));
    return of(tallies.getFirst().series(), sum);
  }

  Histogram decode() {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(histogram), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram in the result file is damaged", e);
    }
  }
}
