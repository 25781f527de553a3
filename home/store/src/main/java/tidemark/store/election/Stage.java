package tidemark.store.election;

/** What a home node's copy of the mirror is doing. */
enum Stage {
  /** Its disk is full or has failed. */
  CLOSED,
  OPENING,
  /** It hears no leader. */
  ADRIFT,
  CATCHING_UP,
  /** The leader gives the sites nothing that this node lacks. */
  IN_STEP,
  LEADING,
  /** Its process is ending. */
  GONE;

  boolean hasLeader() {
    return this == CATCHING_UP || this == IN_STEP || this == LEADING;
  }
}
