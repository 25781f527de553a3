package tidemark.postgres.connect;

/**
 * Whether a home node still waits for another node to show that its URL is right. Its own server
 * cannot, since that may be the wrong one. Thread-safe, and it never blocks. See
 * journal/a-new-node-needs-a-witness.md.
 */
public final class Witness {
  private enum State {
    NEEDLESS,
    AWAITED,
    FOUND
  }

  private volatile State state = State.NEEDLESS;

  /** Has the node stand aside until one is found, unless its folder has shown the record. */
  public synchronized void require() {
    state = state == State.FOUND ? State.FOUND : State.AWAITED;
  }

  /** The node has compared its server with a record that was kept, or with most home nodes'. */
  public synchronized void onFound() {
    state = State.FOUND;
  }

  public boolean isAwaited() {
    return state == State.AWAITED;
  }
}
