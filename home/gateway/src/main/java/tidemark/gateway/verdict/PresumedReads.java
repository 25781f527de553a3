package tidemark.gateway.verdict;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Note;
import tidemark.pgclient.effects.GraphKeeper;

/**
 * The statements of a transaction that its site takes to only read. A migration can make one write
 * at any time until it has run, so only a look after that proves it, and the commit has to wait.
 */
public final class PresumedReads {
  private final Set<String> run = new LinkedHashSet<>(0);
  private Note.@Nullable Presume next;

  public void expect(Note.Presume presume) {
    next = presume;
  }

  /** The text of the next Query, if that would commit by itself outside a transaction. */
  public @Nullable String nextThatEnds() {
    return next == null || next.opensTransaction() ? null : next.sql();
  }

  /** The next Query or Bind is being sent. */
  public void onRun() {
    if (next != null) {
      run.add(next.sql());
      next = null;
    }
  }

  /** It is skipped, or is no longer presumed. */
  public void dropNext() {
    next = null;
  }

  public boolean isEmpty() {
    return run.isEmpty();
  }

  public void forgetRuns() {
    run.clear();
  }

  /**
   * Gives an objection if any of them may have written.
   *
   * @param look null unless one of the connection's own server was had after they ran
   * @param blindSpots as they were before the transaction
   */
  public Optional<Note.Objection> review(
      GraphKeeper.@Nullable Look look, Transcript transcript, long blindSpots) {
    boolean isAsBefore =
        look != null
            && look.blindSpots() == blindSpots
            && look.graph().agreesOn(transcript.code, transcript.graphBefore);
    for (String sql : run) {
      if (look != null && !transcript.wouldOnlyRead(sql, look.graph())) {
        return Optional.of(new Note.Objection(sql, true));
      }
    }
    return isAsBefore ? Optional.empty() : Optional.of(new Note.Objection("", false));
  }
}
