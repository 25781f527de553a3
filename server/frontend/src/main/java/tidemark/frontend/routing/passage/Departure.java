package tidemark.frontend.routing.passage;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.queries.Kind;
import tidemark.frontend.queries.Place;
import tidemark.frontend.queries.Tallies;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.sql.catalog.Definitions;

/**
 * Why and when a group was passed through.
 *
 * @param culprit the text that the cause is about; null if it is about all, or if there is none
 * @param isReadable whether a site can tell the values in the session's texts from the rest
 * @param startNanos when the group's turn came
 * @param leftNanos when the site gave it up
 */
public record Departure(
    @Nullable SqlException cause,
    @Nullable Text culprit,
    boolean isReadable,
    long startNanos,
    long leftNanos) {
  private static final String UNREADABLE = "(statements whose values a site cannot pick out)";

  boolean awaitsCopy() {
    return cause != null && cause.getMessage().contains(Definitions.PassedThrough.FOR_NOW);
  }

  /** Counts one of the group's statements, whose answer has just come. */
  void count(Text text, Tallies tallies, long nowNanos) {
    String shown = isReadable ? text.shown() : UNREADABLE;
    tallies
        .ofShown(shown, isReadable ? text.kind() : Kind.OTHER)
        .add(Place.POSTGRES, nowNanos - startNanos, why(text, shown));
    if (cause != null && cause.is(SqlState.TOO_SLOW)) {
      tallies.onTrip(shown, nowNanos - leftNanos);
    }
  }

  private String why(Text text, String shown) {
    if (isReadable && text.kind() == Kind.WRITE) {
      return Reasons.WRITES;
    }
    return cause == null || (culprit != null && !culprit.sql.equals(text.sql))
        ? Reasons.WITH_OTHERS
        : Reasons.of(cause, shown);
  }
}
