package tidemark.feed;

/** The log's bytes a nanosecond, in which each moment counts for less as it ages. */
final class LogRate {
  private final long memoryNanos;
  private double bytes;
  private double nanos;
  private long addedNanos;

  LogRate(long memoryNanos, long nowNanos) {
    this.memoryNanos = memoryNanos;
    addedNanos = nowNanos;
  }

  void add(int frameBytes, long nowNanos) {
    double kept = Math.exp((double) (addedNanos - nowNanos) / memoryNanos);
    bytes = kept * bytes + frameBytes;
    nanos = kept * nanos + (1 - kept) * memoryNanos;
    addedNanos = nowNanos;
  }

  double value() {
    return nanos == 0 ? 0 : bytes / nanos;
  }
}
