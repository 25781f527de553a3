package tidemark.postgres.stream;

/** Hears of the stream as it is read, on the reader's thread. */
public interface StreamWatcher {
  StreamWatcher NONE =
      new StreamWatcher() {
        @Override
        public void onCommit(StreamedCommit commit) {}

        @Override
        public void onReached(long position) {}
      };

  /** A transaction that is still running has changed this table or partition. */
  default void onUnfinished(long leaf) {}

  /** It is called before anyone can poll the commit. */
  void onCommit(StreamedCommit commit);

  /**
   * Every commit that ends at or before this position has been given, and none since the last has
   * changed the catalog.
   */
  void onReached(long position);
}
