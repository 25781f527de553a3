package tidemark.pool;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Note;
import tidemark.pool.effects.Effect;
import tidemark.pool.effects.Reach;

/**
 * Proves from the catalog that an open transaction has changed nothing so far but the rows of known
 * tables, so that its site may go on answering for the others. It asks its connection nothing.
 */
final class Interim {
  private static final List<Effect> UNFOLLOWED =
      List.of(
          Effect.CHANGES_SETTINGS,
          Effect.SETS_LOCALLY,
          Effect.SETS_STALENESS,
          Effect.CHANGES_MEANINGS,
          Effect.HOLDS,
          Effect.RUNS_UNREAD_CODE,
          Effect.RUNS_PREPARED);

  private Interim() {}

  /** Gives null, perhaps at once, if there is no proof. */
  static void judge(
      Pool pool,
      ServerConnection connection,
      Transcript transcript,
      Consumer<Note.@Nullable SoFar> then) {
    Reach reach = transcript.graphBefore.reachOf(transcript.unknownToSite());
    Set<String> written = reach.written();
    if (written == null
        || transcript.code.has(Effect.CHANGES_SETTINGS)
        || UNFOLLOWED.stream().anyMatch(reach::has)
        || !reach.settings().isEmpty()) {
      then.accept(null);
      return;
    }
    pool.watchOf(connection)
        .look(
            look -> {
              long token =
                  look == null
                      ? 0
                      : pool.tokens.of(look.server(), SessionSql.position(look.position()));
              if (look == null
                  || token == 0
                  || !look.server().equals(connection.residue().server)
                  || !look.graph().agreesOn(transcript.code, transcript.graphBefore)) {
                then.accept(null);
              } else {

                then.accept(new Note.SoFar(token, written));
              }
            });
  }
}
