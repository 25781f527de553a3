package tidemark.session.passage;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Note;
import tidemark.session.base.RoutedSession;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.text.WriteGuess;
import tidemark.sql.Shape;

/**
 * Which of a session's statements cannot have written if home is lost under them. The site's
 * catalog may be behind, so the site only guesses, and has home make sure before any of them
 * commits.
 */
final class Presumptions {
  private static final int MAX_TEXTS = 1_024;

  private final RoutedSession client;

  /** For each text, whether all its runs were presumed, and home has objected to none. */
  private final Map<Text, Boolean> runs = new HashMap<>(0);

  Presumptions(RoutedSession client) {
    this.client = client;
  }

  /** Gives what home must be told before it runs a text, if anything. */
  Note.@Nullable Presume onRun(@Nullable Text text, boolean isQuery, boolean hasTemporaries) {
    if (text == null || text.traits().isInert || !text.traits().hasNoWrite) {
      return null;
    }
    if (runs.size() >= MAX_TEXTS && !runs.containsKey(text)) {
      return null;
    }
    Traits traits = text.traits();

    // Home can hold back only the commit at the end of a Query that runs alike in a block.
    boolean presumes =
        (!isQuery || (!traits.endsTransaction && (traits.onlyReadsOrSets || traits.begins)))
            && !hasTemporaries
            && !text.metObjection
            && !text.traits().mayHideStatements
            && text.sql.length() <= Shape.LONG_WEIGHT
            && client.state.settings.profile.isMirrored()
            && WriteGuess.isUnlikely(text, client.routing.origin());
    return runs.merge(text, presumes, Boolean::logicalAnd)
        ? new Note.Presume(text.sql, isQuery && traits.begins)
        : null;
  }

  /**
   * An objection costs a round trip, so it ends every presumption, and that of its text for good.
   */
  void onObjection(Note.Objection objection) {
    for (Map.Entry<Text, Boolean> run : runs.entrySet()) {
      run.setValue(false);
      run.getKey().metObjection |=
          objection.isLasting() && run.getKey().sql.equals(objection.sql());
    }
  }

  boolean hasAny() {
    return runs.containsValue(true);
  }

  boolean isHarmless(Text text) {
    return text.traits().isInert || runs.getOrDefault(text, false);
  }

  /** Nothing is under way any more. */
  void clear() {
    runs.clear();
  }
}
