package tidemark.frontend.routing.passage;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.proofs.PostgresSettings;
import tidemark.frontend.routing.state.State;
import tidemark.frontend.routing.text.Phrase;
import tidemark.frontend.routing.text.Reasons;
import tidemark.frontend.routing.text.Text;
import tidemark.frontend.routing.text.Traits;
import tidemark.passthrough.wire.Note;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/**
 * Follows a transaction that has gone to PostgreSQL, so that the site can go on answering in it.
 *
 * <p>At {@code READ COMMITTED} each statement has a snapshot of its own. So a read of tables that
 * the transaction has not written may be the site's, if it is no older than PostgreSQL's last
 * reply, which may have waited for a lock. A {@link Note.SoFar} gives both the tables and the
 * token.
 *
 * <p>At a higher level the site answers no read. Only PostgreSQL has the snapshot, and only the
 * locks of its own reads keep a {@code TRUNCATE} or a rewrite from changing what that shows.
 */
public final class RemoteTransaction {

  /** Whether all that was sent is known to leave the settings and the isolation level alone. */
  private boolean isFollowed;

  /** Null until it has begun. */
  private @Nullable String isolation;

  /** With its {@code SET LOCAL}s, if the site answered any before it went. */
  private @Nullable PostgresSettings localSettings;

  /** Whether anything has been sent, which may have changed the default isolation level. */
  private boolean hasSent;

  /** Null unless it came with the last reply. */
  private Note.@Nullable SoFar soFar;

  private @Nullable Set<Integer> written;
  private long writtenVersion;

  /**
   * Before a session with no transaction in PostgreSQL sends its next group.
   *
   * @param isWanted false if the site has nothing to gain
   */
  void begin(State state, boolean isWanted) {
    State.Outcomes outcomes = state.outcomes;
    // A rollback to a savepoint could undo a setting unseen.
    boolean keepsSettings =
        outcomes == null
            || (outcomes.committed().equals(outcomes.rolledBack()) && state.savepoint == null);
    isFollowed = isWanted && state.status != 'E' && keepsSettings;
    localSettings = outcomes == null ? null : state.settings;
    isolation = state.status == 'I' ? null : state.isolation;
    hasSent = false;
  }

  /** Notes a statement that PostgreSQL is to run. Null stands for one that is not known. */
  void onRun(@Nullable Text text, PostgresSettings settings) {
    // Home's proof says nothing of Tidemark's own settings.
    if (!isFollowed || text == null || text.traits().callsSetConfig) {
      isFollowed = false;
      return;
    }
    Traits traits = text.traits();

    try {
      isFollowed = (traits.isData && traits.statementEnds.size() == 1) || follow(text, settings);
    } catch (SqlException _) {
      isFollowed = false;
    }
    hasSent = true;
  }

  private boolean follow(Text text, PostgresSettings settings) {
    List<Parsed> statements = text.statements();
    for (int i = 0; i < statements.size(); i++) {
      Statement statement = statements.get(i).statement();
      Phrase phrase = text.phrase(i);
      if (statement instanceof Statement.Begin begin && isolation == null) {
        Statement.Isolation level = begin.modes().isolation();
        if (level == null && (hasSent || i > 0)) {
          return false;
        }
        isolation = level == null ? settings.isolation : PostgresSettings.nameOf(level);
      } else if (phrase == null
          ? !(statement instanceof Statement.Plannable && text.traits().isData)
          : !(phrase instanceof Phrase.Savepoint
              || phrase instanceof Phrase.Release
              || phrase instanceof Phrase.RollBackTo)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a {@link Note.SoFar} would be of use after what has been sent. */
  boolean wantsNews() {
    return isFollowed && isolation != null;
  }

  void onNews(Note.@Nullable SoFar news) {
    soFar = news;

    writtenVersion = 0;
  }

  /** Whether home has proved that it has changed no setting and no name. */
  boolean keepsMeanings() {
    return soFar != null && wantsNews();
  }

  /** Null unless the site may answer in it, under settings that are not the session's. */
  public @Nullable PostgresSettings localSettings() {
    return keepsMeanings() ? localSettings : null;
  }

  public boolean allowsReads() {
    return keepsMeanings() && isolation != null && isolation.startsWith("read ");
  }

  /** Throws unless the transaction sees in these tables what everyone else does. */
  public void requireUnwritten(List<Integer> tables, Catalog catalog) {
    if (soFar != null && writtenVersion != catalog.version()) {
      writtenVersion = catalog.version();
      written =
          soFar.written().isEmpty() ? Set.of() : WrittenTables.idsOf(soFar.written(), catalog);
    }
    if (soFar == null || written == null || !Collections.disjoint(written, tables)) {
      throw Reasons.because("its transaction may have written to one of its tables");
    }
  }
}
