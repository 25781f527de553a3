package tidemark.store.election;

/** One spell of leading, of following one leader, or of having none. */
sealed interface Role permits Candidacy, Pursuit, Lead {
  default void end() {}
}
