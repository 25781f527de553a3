package tidemark.session.passage;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.session.queries.Kind;
import tidemark.session.queries.Place;
import tidemark.session.queries.Tallies;
import tidemark.session.queries.Tally;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.sql.catalog.Definitions;

/**
 * Why and when a group was passed through.
 *
 * @param culprit the text that the cause is about; null if it is about all, or if there is none
 * @param isReadable whether a site can tell the values in the session's texts from the rest
 * @param startNanos when the group's turn came
 * @param leftNanos when the site gave it up
 * @param user its session's
 */
public record PassReason(
    @Nullable SqlException cause,
    @Nullable Text culprit,
    boolean isReadable,
    long startNanos,
    long leftNanos,
    String user) {
  private static final String UNREADABLE = "(statements whose values a site cannot pick out)";

  /** For a group that has no statement of the client's. */
  PassReason(
      @Nullable SqlException cause,
      @Nullable Text culprit,
      boolean isReadable,
      long startNanos,
      long leftNanos) {
    this(cause, culprit, isReadable, startNanos, leftNanos, "");
  }

  boolean awaitsCopy() {
    return cause != null && cause.getMessage().contains(Definitions.PassedThrough.FOR_NOW);
  }

  /** Counts one of the group's statements, whose answer has just come. */
  void count(Text text, Tallies tallies, long nowNanos) {
    String shown = shown(text);
    tallyOf(text, tallies).add(Place.POSTGRES, nowNanos - startNanos, why(text, shown));
    if (isRead(text)) {
      tallies.onReadFromPostgres();
    }
    if (cause != null && cause.is(SqlState.TOO_SLOW)) {
      tallies.onTrip(shown, nowNanos - leftNanos);
    }
  }

  /** A token that is handed in beside a write reads nothing in PostgreSQL. */
  static boolean isRead(Text text) {
    return text.kind() == Kind.READ && text.traits().tokenCalls.isEmpty();
  }

  Tally tallyOf(Text text, Tallies tallies) {
    return tallies.ofShown(shown(text), isReadable ? text.kind() : Kind.OTHER).sentBy(user);
  }

  private String shown(Text text) {
    return isReadable ? text.shown() : UNREADABLE;
  }

  boolean isAbout(Text text) {
    return culprit == null || culprit.sql.equals(text.sql);
  }

  private String why(Text text, String shown) {
    if (isReadable && text.kind() == Kind.WRITE) {
      return Reasons.WRITES;
    }
    return cause == null || !isAbout(text) ? Reasons.WITH_OTHERS : Reasons.of(cause, shown);
  }
}
