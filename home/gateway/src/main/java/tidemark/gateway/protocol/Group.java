package tidemark.gateway.protocol;

/**
 * How far an {@link Exchange} has come with one group of messages. These are the legal moves of its
 * phase, and any other throws.
 *
 * <pre>
 * TAKING, PROVING  to  TAKING, PROVING   a message of the extended protocol, or a Prove note
 * TAKING, PROVING  to  GUARDED           our BEGIN has gone ahead of a Query that would commit itself
 * TAKING, PROVING  to  ENDED             a Sync or a Query has been sent
 * GUARDED          to  ENDED_IN_BLOCK    the same, inside that block
 * ENDED_IN_BLOCK   to  ENDED             it has been answered, and the block is to be ended
 * ENDED, CLOSING   to  CLOSING           a message of ours is ending what the Query should have
 * </pre>
 *
 * The next group is a new object.
 */
final class Group {
  private enum Phase {
    TAKING,
    /** Only a proof, or the answer to a write, is ahead of the Sync. */
    PROVING,
    GUARDED,
    ENDED_IN_BLOCK,
    ENDED,
    CLOSING
  }

  /** Whose portals have run in it. The site's own, and home's, have names of one form. */
  enum Portals {
    NONE,
    ONLY_OURS,
    CLIENTS
  }

  /** How far a commit has come that the site has asked a proof for. It moves down this list. */
  enum Commit {
    NOT_BEGUN,
    /** Its deferred triggers are being run ahead of it, so that the proof covers them. */
    TRIGGERED,
    /** One of those has failed, which ends the transaction as the commit would have. */
    FAILED,
    PROVED
  }

  private Commit commit = Commit.NOT_BEGUN;
  private Phase phase = Phase.TAKING;
  private Portals portals = Portals.NONE;

  /** Whether it has given a count or a lock that no token covers yet. */
  boolean owesToken;

  /** Whether the site has asked what the transaction has done by the end of it. */
  boolean isAskedSoFar;

  /** Whether its Query's write is kept from its commit, by a block of ours or by a cut. */
  boolean holdsWrite;

  /** Whether that has been considered, which is done once. */
  boolean isHoldDecided;

  void onExtended() {
    phase = phase == Phase.PROVING ? Phase.TAKING : phase;
  }

  void awaitProof() {
    move(Phase.PROVING, phase == Phase.TAKING || phase == Phase.PROVING);
  }

  void onGuarded() {
    move(Phase.GUARDED, phase == Phase.TAKING || phase == Phase.PROVING);
  }

  void end() {
    move(phase == Phase.GUARDED ? Phase.ENDED_IN_BLOCK : Phase.ENDED, !hasEnded());
  }

  void leaveBlock() {
    move(Phase.ENDED, phase == Phase.ENDED_IN_BLOCK);
  }

  void close() {
    move(Phase.CLOSING, phase == Phase.ENDED || phase == Phase.CLOSING);
  }

  private void move(Phase next, boolean isLegal) {
    if (!isLegal) {
      throw new IllegalStateException("a group cannot go from %s to %s".formatted(phase, next));
    }
    phase = next;
  }

  Commit commit() {
    return commit;
  }

  void moveCommit(Commit next) {
    if (next.compareTo(commit) <= 0) {
      throw new IllegalStateException("a commit cannot go from %s to %s".formatted(commit, next));
    }
    commit = next;
  }

  void onExecute(String portal) {
    boolean isOurs = portal.startsWith("tidemark ") && portals != Portals.CLIENTS;
    portals = isOurs ? Portals.ONLY_OURS : Portals.CLIENTS;
  }

  Portals portals() {
    return portals;
  }

  boolean hasEnded() {
    return phase == Phase.ENDED_IN_BLOCK || phase == Phase.ENDED || phase == Phase.CLOSING;
  }

  /** Whether a BEGIN of ours keeps its Query from committing by itself. */
  boolean isInOurBlock() {
    return phase == Phase.GUARDED || phase == Phase.ENDED_IN_BLOCK;
  }

  boolean isClosing() {
    return phase == Phase.CLOSING;
  }

  /** Whether a CommandComplete may be its last, which has to follow its token. */
  boolean holdsCompletion() {
    return hasEnded() || phase == Phase.PROVING;
  }
}
