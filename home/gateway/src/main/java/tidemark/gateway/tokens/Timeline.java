package tidemark.gateway.tokens;

import java.net.InetSocketAddress;
import java.util.Set;
import tidemark.core.Reply;

/** What the pool needs of the mirror. Called on the pool's thread. */
public interface Timeline {
  /** The newest timestamp that the sites have been sent. */
  long closedTs();

  /** Whether this is the replica that the sites prefer. */
  boolean leads();

  /** How long a commit now takes to get through the mirror, as far as is known. */
  long lagNanos();

  /** False from a start until the store has said how positions become timestamps. */
  boolean canMakeTokens();

  /**
   * The token that covers every commit before a position of a server's log, or 0 unless the last
   * seal that this replica has stored was of that server.
   *
   * @param serverStart when it started, in seconds since 1970 with six decimals
   */
  long tokenOf(String serverStart, long position);

  /**
   * The token that a position will have if its server is the next that the mirror seals on, or has
   * already by another home node's word.
   */
  long foreseenToken(long position);

  /**
   * Succeeds if any token beyond the closed timestamp covers every write so far, since this replica
   * leads a mirror from which no site can read just now. The reply comes on any thread.
   */
  void proveSilence(Reply<Long> reply);

  /** How far a server's log has come by now. Replies come in order, on any thread. */
  void readPosition(InetSocketAddress server, Reply<Long> reply);

  /** Has a server's log grow to a position, unless it is there already. */
  void padLog(String serverStart, long position);

  /** Has the mirror catch up with PostgreSQL now, and tell this site at once. */
  void hurry(String site);

  /**
   * The position for some writes' token is being asked for. A seal that starts now nearly always
   * covers it, and is a round trip ahead of one that starts with the answer.
   */
  void expectWrites();

  /** As {@link #hurry}, but an expected seal will do if it reaches this token. */
  void hurryTo(String site, long token);

  /** Names the server processes that only seem to be restoring a dump, and hold the mirror back. */
  default void setIdleRestores(Set<Integer> processes) {}
}
