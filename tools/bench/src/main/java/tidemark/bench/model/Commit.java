package tidemark.bench.model;

/**
 * A write's place in the order.
 *
 * @param words see {@link Write#words}
 * @param found for a settlement, what {@link Model#inspect} found; otherwise empty
 */
public record Commit(long ts, Kind kind, long[] words, long[] found) {
  private static final long[] NOTHING = {};

  public enum Kind {
    /** It may have committed here, and certainly has by its {@link #CONFIRMED}. */
    POSSIBLE,
    CONFIRMED,
    /** Nobody knows whether it committed. {@code ts} is the earliest place that it could have. */
    UNKNOWN,
    /** It was {@link #UNKNOWN} and can no longer commit. Its rows were read at {@code ts}. */
    SETTLED
  }

  public Commit(long ts, Kind kind, long[] words) {
    this(ts, kind, words, NOTHING);
  }
}
