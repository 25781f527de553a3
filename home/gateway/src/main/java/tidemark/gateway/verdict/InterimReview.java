package tidemark.gateway.verdict;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.gateway.lending.Pool;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.TransactionEffects;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.pgclient.effects.Consequences;
import tidemark.pgclient.effects.Effect;
import tidemark.pgclient.effects.Meanings;
import tidemark.pgclient.session.SessionSql;

/**
 * Proves from the catalog that an open transaction has changed nothing so far but the rows of known
 * tables, so that its site may go on answering for the others. It asks its connection nothing.
 */
public final class InterimReview {
  private static final List<Effect> UNFOLLOWED =
      List.of(
          Effect.CHANGES_SETTINGS,
          Effect.SETS_LOCALLY,
          Effect.SETS_STALENESS,
          Effect.CHANGES_MEANINGS,
          Effect.HOLDS,
          Effect.RUNS_UNREAD_CODE,
          Effect.RUNS_PREPARED);

  private InterimReview() {}

  /** Gives null, perhaps at once, if there is no proof. */
  public static void judge(
      Pool pool,
      ServerConnection connection,
      Transcript transcript,
      Consumer<Note.@Nullable SoFar> then) {
    Consequences consequences = transcript.graphBefore.consequencesOf(transcript.unknownToSite());
    Set<String> written = consequences.written();
    if (written == null
        || transcript.code.has(Effect.CHANGES_SETTINGS)
        || UNFOLLOWED.stream().anyMatch(consequences::has)
        || !consequences.settings().isEmpty()) {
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
                List<TransactionEffects.Basis> bases =
                    consequences.has(Effect.WRITES_INDIRECTLY)
                        ? List.of()
                        : Meanings.of(
                            written,
                            transcript.graphBefore,
                            look,
                            at -> pool.timestampOf(connection, at));
                then.accept(
                    new Note.SoFar(
                        token,
                        new TransactionEffects(written, bases, false),
                        consequences.has(Effect.OPENS_CURSOR)));
              }
            });
  }
}
