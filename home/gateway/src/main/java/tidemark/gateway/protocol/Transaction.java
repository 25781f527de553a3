package tidemark.gateway.protocol;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool;
import tidemark.gateway.verdict.CollisionFinder;
import tidemark.gateway.verdict.Transcript;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.session.SessionState;

/** What an {@link Exchange} has given PostgreSQL since the session was last settled. */
final class Transaction {

  /** It moves down this list. */
  enum Progress {
    NOTHING_RUN,
    /** A transaction of our own has cleared the way for it. */
    CLEARED,
    RUNNING
  }

  private final Pool pool;
  private final ServerConnection connection;
  private final SessionState state;
  Progress progress = Progress.NOTHING_RUN;

  private long floorTs;
  long closedTsAtStart;
  long blindSpotsAtStart;

  /** Null while nothing has been sent. */
  private @Nullable Transcript transcript;

  Transaction(Pool pool, ServerConnection connection, SessionState state) {
    this.pool = pool;
    this.connection = connection;
    this.state = state;
  }

  /**
   * What was closed before PostgreSQL was given anything of the transaction, and so is in its
   * snapshot.
   */
  long floorTs() {
    return floorTs;
  }

  /** Whether the catalog fails to prove that it has changed no rows. */
  boolean mayHaveWritten() {
    if (transcript == null) {
      return false;
    }
    Consequences consequences =
        transcript.code.has(Effect.RUNS_PREPARED)
            ? transcript.graphBefore.consequencesOf(withPrepared(transcript.code))
            : transcript.foreseen();
    return !Set.of().equals(consequences.written());
  }

  /** Adds what the session's earlier transactions have left for an {@code EXECUTE} to run. */
  Code withPrepared(Code code) {
    if (!code.has(Effect.RUNS_PREPARED)) {
      return code;
    }
    Code all = new Code();
    all.add(code);
    all.add(state.retained);
    return all;
  }

  /** For the group at hand. Null unless the transaction has run something. */
  @Nullable CollisionFinder collisionFinder() {
    return progress == Progress.RUNNING
        ? new CollisionFinder(pool, connection, state, transcript(), blindSpotsAtStart)
        : null;
  }

  Transcript transcript() {
    if (transcript == null) {
      transcript = new Transcript(pool, connection);
      floorTs = pool.timeline.closedTs();
    }
    return transcript;
  }

  boolean isEmpty() {
    return transcript == null;
  }

  void noteRun() {
    if (progress != Progress.RUNNING) {
      progress = Progress.RUNNING;
      closedTsAtStart = pool.timeline.closedTs();
      blindSpotsAtStart = pool.watchOf(connection).blindSpots();
    }
  }

  boolean mayCollide() {
    CollisionFinder collisionFinder = collisionFinder();
    return collisionFinder != null && collisionFinder.expectsCollisions();
  }
}
