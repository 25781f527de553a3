package tidemark.bench.workload;

/** A price and a count of what is left, packed into one cell of the model. */
final class Pair {
  private Pair() {}

  static long of(long price, long count) {
    return price << Integer.SIZE | count;
  }

  static int price(long pair) {
    return (int) (pair >> Integer.SIZE);
  }

  static int count(long pair) {
    return (int) pair;
  }

  /** Takes one, if any is left. */
  static long takeOne(long pair) {
    return count(pair) > 0 ? pair - 1 : pair;
  }
}
