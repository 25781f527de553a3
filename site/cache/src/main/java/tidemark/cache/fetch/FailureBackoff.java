package tidemark.cache.fetch;

/** Stops trying what keeps failing, but tries now and then to see whether it still does. */
final class FailureBackoff {
  private static final int FAILURES_TO_GIVE_UP = 4;
  private static final int TRY_ONE_IN = 16;

  private int failuresInARow;
  private int skipped;

  boolean areBad() {
    return failuresInARow >= FAILURES_TO_GIVE_UP;
  }

  boolean isWorthTrying() {
    return !areBad() || ++skipped % TRY_ONE_IN == 0;
  }

  void record(boolean succeeded) {
    failuresInARow = succeeded ? 0 : Math.min(FAILURES_TO_GIVE_UP, failuresInARow + 1);
  }
}
