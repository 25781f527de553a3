package tidemark.session.passage;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.origin.OwnWrites;
import tidemark.passthrough.wire.Note;
import tidemark.session.base.Routing;
import tidemark.session.state.State;
import tidemark.session.text.Phrase;
import tidemark.session.text.Reasons;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.Limits;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.plan.Parsed;
import tidemark.sql.syntax.Statement;

/**
 * Follows a transaction that has gone to PostgreSQL, so that the site can go on answering in it.
 *
 * <p>At {@code READ COMMITTED} each statement has a snapshot of its own. So a read of rows that the
 * transaction has not written may be the site's, if it is no older than PostgreSQL's last reply,
 * which may have waited for a lock. A {@link Note.SoFar} gives the tables and the token, and the
 * {@link SentWrites} give the rows.
 *
 * <p>At a higher level the site answers no read. Only PostgreSQL has the snapshot, and only the
 * locks of its own reads keep a {@code TRUNCATE} or a rewrite from changing what that shows.
 */
public final class RemoteTransaction {
  private static final int MAX_PORTALS = 1_024;

  private final Routing routing;
  private final SentWrites writes;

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

  /**
   * What that note means under one version of the site's catalog.
   *
   * @param wholeTables null for all
   */
  private record Written(
      long catalogVersion, @Nullable Set<Integer> wholeTables, List<Imprint> imprints) {}

  private @Nullable Written written;

  /** The names that its portals have had. Once it is full, they may be any. */
  private final Set<String> portals = new HashSet<>(0);

  RemoteTransaction(Routing routing, SentWrites writes) {
    this.routing = routing;
    this.writes = writes;
  }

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
    portals.clear();
  }

  /** Notes a statement that PostgreSQL is to run. Null stands for one that is not known. */
  void onRun(String portal, @Nullable Text text, PostgresSettings settings) {
    onBound(portal);
    // Home's proof says nothing of Tidemark's own settings.
    if (!isFollowed || text == null || text.traits().callsSetConfig) {
      isFollowed = false;
      return;
    }
    Traits traits = text.traits();

    try {
      isFollowed = (traits.isData && traits.statementCount() == 1) || follow(text, settings);
    } catch (SqlException _) {
      isFollowed = false;
    }
    hasSent = true;
  }

  void onBound(String portal) {
    if (!portal.isEmpty() && portals.size() < MAX_PORTALS) {
      portals.add(portal);
    }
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
    written = null;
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

  Set<String> portalNames() {
    return portals;
  }

  boolean hasBound(String portal) {
    return portals.contains(portal);
  }

  boolean mayHavePortal(String name) {
    return soFar == null
        || !keepsMeanings()
        || soFar.mayHaveCursors()
        || portals.size() == MAX_PORTALS
        || name.length() >= Limits.NAME_BYTES
        || hasBound(name);
  }

  /** Throws unless these are all that it sees otherwise in these tables than everyone else. */
  public OwnWrites writesTo(List<Integer> tables, Catalog catalog) {
    if (soFar == null) {
      throw Reasons.because(Reasons.WRITTEN);
    } else if (!soFar.doings().mayHaveWritten()) {
      return OwnWrites.NONE;
    }
    if (written == null || written.catalogVersion != catalog.version()) {
      written = read(soFar, catalog);
    }
    if (written.wholeTables == null || !Collections.disjoint(written.wholeTables, tables)) {
      throw Reasons.because(Reasons.WRITTEN);
    }
    return new OwnWrites(
        written.imprints.stream()
            .filter(write -> tables.contains(write.table().primaryKey().id()))
            .toList(),
        soFar.token());
  }

  private Written read(Note.SoFar news, Catalog catalog) {
    SentWrites.Reach all = writes.reach(news.doings(), routing);
    // Another thread may have brought a catalog in which its tables have other ids.
    Catalog newest = routing.backend.catalogAt(0);
    boolean isSame = newest != null && newest.version() == catalog.version();
    return new Written(
        catalog.version(),
        isSame ? WrittenTables.idsOf(all.wholeTables(), catalog) : null,
        all.imprints());
  }
}
