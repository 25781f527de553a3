package tidemark.gateway.verdict;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.catalog.CatalogWatch;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.Collisions;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.CatalogGraph;
import tidemark.pgclient.effects.Code;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.pgclient.session.SessionState;

/**
 * Says which rows the replies to one group may tell of, because a write has run into them. The
 * role's other connections have to see those, whatever becomes of the transaction.
 */
public final class CollisionFinder {
  private final Pool pool;
  private final ServerConnection connection;
  private final Transcript transcript;
  private final CatalogGraph graph;
  private final Code ofGroup;
  private final Code retained;
  private final boolean hadTemporaries;
  private final long blindSpotsBefore;

  public CollisionFinder(
      Pool pool,
      ServerConnection connection,
      SessionState state,
      Transcript transcript,
      long blindSpotsBefore) {
    this.pool = pool;
    this.connection = connection;
    this.transcript = transcript;
    this.blindSpotsBefore = blindSpotsBefore;
    graph = transcript.graphBefore;
    ofGroup = transcript.ofGroup();
    retained = state.retained;
    hadTemporaries = state.hasTemporaries;
  }

  private Code withRetained(Code code) {
    if (!hadTemporaries && !code.has(Effect.RUNS_PREPARED)) {
      return code;
    }
    Code both = new Code();
    both.add(code);
    both.add(retained);
    return both;
  }

  /** By the catalog as it was last seen. */
  public boolean expectsCollisions() {
    return graph.conflictTargets.mayPassQuietly(withRetained(ofGroup));
  }

  /** Those that gave no error. Ask once a look has ended that began after the replies. */
  public Collisions collisions() {
    Code code = withRetained(ofGroup);
    GraphKeeper.Look look = lookThatAgrees(code);
    if (look == null) {
      CatalogWatch watch = pool.watchOf(connection);
      boolean onlyReads =
          watch.blindSpots() == blindSpotsBefore
              && Set.of().equals(graph.consequencesOf(code).written())
              && Set.of().equals(watch.graph().consequencesOf(code).written());
      return onlyReads ? Collisions.NONE : Collisions.in(null);
    }
    if (!expectsCollisions()) {
      return Collisions.NONE;
    }
    Consequences consequences = graph.consequencesOf(code);
    Set<String> written = consequences.written();
    if (written == null || consequences.has(Effect.NOTICES_TIMEOUT)) {
      // It may have caught any error, such as a foreign key's.
      return Collisions.in(graph.conflictTargets.tablesOf(code));
    }
    return Collisions.in(written);
  }

  /** Likewise for an error. A deferred check or a procedure's commit may be an earlier group's. */
  public Collisions ofError() {
    Code code = withRetained(transcript.code);
    return Collisions.in(
        lookThatAgrees(code) == null ? null : graph.conflictTargets.tablesOf(code));
  }

  /** Null unless the code has surely set off what the graph says. */
  private GraphKeeper.@Nullable Look lookThatAgrees(Code code) {
    GraphKeeper.Look look = pool.watchOf(connection).lastLook();
    return look != null
            && look.server().equals(connection.residue().server)
            && look.blindSpots() == blindSpotsBefore
            && look.graph().agreesOn(code, graph)
        ? look
        : null;
  }
}
