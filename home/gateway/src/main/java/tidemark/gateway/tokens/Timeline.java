package tidemark.gateway.tokens;

import java.util.Set;
import java.util.function.Consumer;
import tidemark.passthrough.wire.SavedRows;

/**
 * What the gateway gains by a mirror, which may be far behind or missing. Called on the pool's
 * thread.
 */
public interface Timeline {
  /** The newest timestamp that the sites have been sent. */
  long closedTs();

  /** Whether this is the replica that the sites prefer. */
  boolean leads();

  /** How long a commit now takes to get through the mirror, as far as is known. */
  long lagNanos();

  /** Has the mirror catch up with PostgreSQL now, and tell this site at once. */
  void hurry(String site);

  /**
   * The position for some writes' token is being asked for. A seal that starts now nearly always
   * covers it, and is a round trip ahead of one that starts with the answer.
   */
  void expectWrites();

  /** As {@link #hurry}, but an expected seal will do if it reaches this token. */
  void hurryTo(String site, long token);

  /**
   * Says soon, on any thread, whether the log reaches a token with no change to these rows since
   * their timestamp. False means only that it cannot be shown.
   */
  default void proveUnchanged(SavedRows rows, long token, Consumer<Boolean> then) {
    then.accept(false);
  }

  /** Names the server processes that only seem to be restoring a dump, and hold the mirror back. */
  default void setIdleRestores(Set<Integer> processes) {}
}
