package tidemark.gateway.protocol;

/**
 * How far an {@link Exchange} has come with one group of messages. These are the legal moves of its
 * phase, and any other throws.
 *
 * <pre>
 * TAKING, HOLDING  to  TAKING, HOLDING   a message of the extended protocol, or one that commits
 * TAKING, HOLDING  to  ENDED             a Sync or a Query has been taken
 * ENDED, CLOSING   to  CLOSING           messages of ours are ending what the Query should have
 * </pre>
 *
 * The next group is a new object.
 */
final class Group {
  private enum Phase {
    TAKING,
    /** Only a proof, or the answer to a write, is ahead of the Sync. */
    HOLDING,
    ENDED,
    CLOSING
  }

  /** Whose portals have run in it. The site's own, and home's, have names of one form. */
  enum Portals {
    NONE,
    ONLY_OURS,
    CLIENTS
  }

  private Phase phase = Phase.TAKING;
  private Portals portals = Portals.NONE;

  /** Whether it has given a count or a lock that no token covers yet. */
  boolean owesToken;

  /** Whether the site has asked what the transaction has done by the end of it. */
  boolean isAskedSoFar;

  /** Whether a block that it leaves failed is to be rolled back, as a failed commit would be. */
  boolean rollsBackFailure;

  /** Whether PostgreSQL has been sent something of it that may commit. */
  boolean mayCommit;

  static boolean isOurs(String portal) {
    return portal.startsWith("tidemark ");
  }

  void onExtended() {
    phase = phase == Phase.HOLDING ? Phase.TAKING : phase;
  }

  void holdSync() {
    move(Phase.HOLDING, !hasEnded());
  }

  void end() {
    move(Phase.ENDED, !hasEnded());
  }

  void close() {
    move(Phase.CLOSING, hasEnded());
  }

  private void move(Phase next, boolean isLegal) {
    if (!isLegal) {
      throw new IllegalStateException("a group cannot go from %s to %s".formatted(phase, next));
    }
    phase = next;
  }

  void onExecute(String portal) {
    portals = isOurs(portal) && portals != Portals.CLIENTS ? Portals.ONLY_OURS : Portals.CLIENTS;
  }

  Portals portals() {
    return portals;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED || phase == Phase.CLOSING;
  }

  boolean isClosing() {
    return phase == Phase.CLOSING;
  }

  /** Whether a CommandComplete may be its last, which has to follow its token. */
  boolean holdsCompletion() {
    return phase != Phase.TAKING;
  }
}
