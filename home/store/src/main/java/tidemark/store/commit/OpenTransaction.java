package tidemark.store.commit;

/** A transaction that the leader holds between its parts. */
abstract sealed class OpenTransaction permits SmallTransaction, Job {
  int nextPart;
  long lastUsedNanos;
  boolean isBusy;
}
