package tidemark.postgres.catalog;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Keeps the {@link RelationVersion} of every relation, and reads again only those that may have
 * changed. It serves one connection, and is of no further use after a failure.
 *
 * <ul>
 *   <li>The {@link RelationWires} tell of the relations that it knows. A relation is read by a
 *       snapshot that begins after its wire was last asked, so no change falls between the two.
 *   <li>One pass over {@code pg_class} finds the new ones, by who wrote them.
 *   <li>A superuser can edit some catalogs and trip nothing. So the sum over their rows is held
 *       against that over the versions, and all are read again if the two differ.
 * </ul>
 *
 * <p>See journal/catalog-by-parts.md.
 */
public final class RelationWatch {
  /** How much a refresh makes sure of. */
  public enum Depth {
    /** Each version has every change that was announced before the refresh began. */
    ANNOUNCED,

    /** Each has too what a superuser has written to the large catalogs by hand. */
    SWEPT,

    /** The versions are those of the transaction's snapshot, so they agree with one another. */
    EXACT
  }

  /** Reading a relation by the indexes costs about this many times its share of a whole pass. */
  private static final int COST_OF_PICKING = 4;

  private static final int SPARE_MEMBERS = 1_000;

  /**
   * As an id, an age has no sign. That of an old row may have wrapped around, which costs only a
   * needless mention.
   */
  private static final String NEWS =
      """
      WITH news AS MATERIALIZED (SELECT oid, relpersistence = 't' AS is_temporary FROM pg_class
        WHERE relpersistence = 't' OR age(xmin)::oid <= (SELECT age(nullif(?, '')::xid8::xid)::oid)),
      temporary AS (SELECT oid FROM news WHERE is_temporary)
      SELECT pg_current_snapshot()::text, current_setting('server_version_num')::int < %d,
        ARRAY(SELECT oid::int8 FROM news WHERE NOT is_temporary), %s, CASE WHEN ? THEN %s END
      """
          .formatted(
              Tripwires.FIRST_UNTRIED_VERSION,
              RelationVersion.ALL_DECISIVE,
              RelationVersion.ALL_UNANNOUNCED);

  private static final String WATCHABLE =
      """
      SELECT oid AS watchable FROM pg_class
      WHERE relpersistence <> 't' AND current_setting('server_version_num')::int < %d ORDER BY oid
      """
          .formatted(Tripwires.FIRST_UNTRIED_VERSION);

  /** A transaction is visible before it announces its changes, but keeps its locks until after. */
  private static final String LOCKED =
      """
      SELECT relation FROM pg_lock_status() WHERE locktype = 'relation' AND granted
        AND mode ~ '^(Share|Exclusive|AccessExclusive)'
      """;

  /** Inside a transaction, a process takes in what was announced only as it gets a new lock. */
  private static final String TAKE_IN = "SELECT pg_relation_size('pg_sequence')";

  /** One wire may have tripped since a snapshot that did not have the change. */
  private final Set<Long> suspects = new HashSet<>();

  private final Link link;
  private final RelationWires wires = new RelationWires();
  private final Map<Long, RelationVersion> versions = new TreeMap<>();
  private final Set<Long> changed = new HashSet<>();
  private @Nullable Snapshot snapshot;
  private long definitions;
  private long publications;

  // What the sums over the catalogs should be.
  private long decisive;
  private long unannounced;

  private record News(
      Snapshot snapshot, boolean isTried, List<Long> written, long decisive, long unannounced) {}

  /** A refresh whose first batch has been made. */
  public interface Refresh {
    /** Call it once that has run. The transaction stays open, for the caller to end. */
    void finish() throws SQLException;
  }

  public RelationWatch(Link link) {
    this.link = link;
  }

  /**
   * Adds to a batch that is outside any transaction, and leaves it in one of a single snapshot. The
   * caller may add more.
   */
  public Refresh begin(Batch batch, Depth depth) throws SQLException {
    if (snapshot == null) {
      // Else the next refresh would have to read them all again.
      wires.add(link.list(WATCHABLE, row -> row.getLong(1)));
    } else if (wires.members() > 2 * versions.size() + SPARE_MEMBERS) {
      wires.clear();
      wires.add(versions.keySet());
    }
    wires.lay(link);
    Set<Long> due = new HashSet<>(suspects);
    suspects.clear();
    batch.execute("BEGIN READ ONLY");
    wires.ask(batch, due);
    batch.execute("COMMIT");
    batch.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    Snapshot earlier = snapshot;
    Supplier<News> news = askNews(batch, earlier, depth == Depth.SWEPT || earlier == null);
    if (depth == Depth.EXACT) {
      askSinceSnapshot(batch, due);
    }
    return () -> {
      snapshot = news.get().snapshot;
      if (earlier == null || !news.get().isTried) {
        readAll(news.get());
      } else {
        news.get().written.stream().filter(oid -> !versions.containsKey(oid)).forEach(due::add);
        readDue(due, news.get(), depth);
      }
    };
  }

  private Supplier<News> askNews(Batch batch, @Nullable Snapshot earlier, boolean sweeps) {
    return batch.one(
        NEWS,
        row ->
            new News(
                Snapshot.parse(row.getString(1)),
                row.getBoolean(2),
                CatalogReader.ids(row, 3),
                row.getLong(4),
                row.getLong(5)),
        earlier == null ? "" : Long.toString(earlier.xmin()),
        sweeps);
  }

  private void askSinceSnapshot(Batch batch, Set<Long> due) {
    batch.each(LOCKED, row -> due.add(row.getLong(1)));
    batch.execute(TAKE_IN);
    wires.ask(batch, suspects);
  }

  private void readDue(Set<Long> due, News news, Depth depth) throws SQLException {
    due.addAll(suspects);
    if (due.size() * COST_OF_PICKING > versions.size() + SPARE_MEMBERS) {
      readAll(news);
      return;
    }
    read(due);
    if (news.decisive == decisive && (depth != Depth.SWEPT || news.unannounced == unannounced)) {
      return;
    }
    if (depth != Depth.EXACT) {
      // A commit may have come between the wires and the snapshot.
      Set<Long> later = new HashSet<>();
      Batch batch = new Batch();
      askSinceSnapshot(batch, later);
      batch.run(link);
      later.addAll(suspects);
      read(later);
    }
    if (news.decisive != decisive || (depth == Depth.SWEPT && news.unannounced != unannounced)) {
      readAll(news);
    }
  }

  /**
   * The versions of a table have rows of its indexes and its children, whose wires are their own.
   */
  private void read(Set<Long> due) throws SQLException {
    for (long oid : List.copyOf(due)) {
      RelationVersion known = versions.get(oid);
      if (known != null) {
        due.add(known.parent());
        due.add(known.table());
      }
    }
    if (!due.isEmpty()) {
      Batch batch = new Batch();
      Map<Long, RelationVersion> found = new TreeMap<>();
      batch.byIndexes(
          () ->
              batch.each(
                  RelationVersion.OF_SOME,
                  row -> found.put(row.getLong(1), RelationVersion.of(row)),
                  CatalogReader.arrayOf(due.stream())));
      batch.run(link);
      replace(due, found, /* isTried= */ true);
    }
  }

  private void readAll(News news) throws SQLException {
    Batch batch = new Batch();
    Map<Long, RelationVersion> found = batch.byId(RelationVersion.OF_ALL, RelationVersion::of);
    Supplier<News> sums = news.unannounced != 0 ? () -> news : askNews(batch, null, true);
    batch.run(link);
    replace(List.copyOf(versions.keySet()), found, news.isTried);
    decisive = sums.get().decisive;
    unannounced = sums.get().unannounced;
  }

  private void replace(Collection<Long> asked, Map<Long, RelationVersion> found, boolean isTried) {
    for (long oid : asked) {
      RelationVersion gone = found.containsKey(oid) ? null : versions.remove(oid);
      if (gone != null) {
        count(gone, -1);
      }
    }
    List<Long> added = new ArrayList<>();
    for (RelationVersion now : found.values()) {
      RelationVersion before = versions.get(now.oid());
      if (before == null) {
        added.add(now.oid());
      }
      if (!now.equals(before)) {
        versions.put(now.oid(), now);
        count(now, 1);
        if (before != null) {
          count(before, -1);
        }
      }
    }
    if (isTried) {
      wires.add(added);
    }
  }

  private void count(RelationVersion version, int sign) {
    long weight = sign * (2 * version.oid() + 1);
    definitions += weight * version.definition();
    publications += weight * version.publication();
    decisive += sign * version.decisive();
    unannounced += sign * version.unannounced();
    changed.add(version.oid());
  }

  /** That of the last refresh. */
  public Snapshot snapshot() {
    return Objects.requireNonNull(snapshot);
  }

  /** A hash that changes with any relation, other than by its publishing. */
  public long definitions() {
    return definitions;
  }

  /** One that changes with that too. */
  String hash() {
    return definitions + " " + publications;
  }

  /** In the order of their ids. */
  public Map<Long, RelationVersion> versions() {
    return versions;
  }

  /** Those that have come, gone or changed since the last call. */
  public Set<Long> takeChanged() {
    Set<Long> taken = Set.copyOf(changed);
    changed.clear();
    return taken;
  }
}
