package tidemark.pgclient.effects;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.NamePatterns;
import tidemark.postgres.catalog.RelationWatch;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Keeps a {@link CatalogGraph} current, on a connection of its own. One thread uses it.
 *
 * <p>Hashing the catalog for each look would cost more than the writes that it serves. So triggers,
 * rules, policies and all else that belongs to a relation are watched by one of the {@link
 * Tripwires}, and a {@link RelationWatch} is asked only when that has tripped.
 */
public final class GraphKeeper implements AutoCloseable {
  /**
   * Tells one run of a server from any other, whatever the session's settings, as the mirror does.
   */
  public static final String SERVER =
      "extract(epoch FROM pg_catalog.pg_postmaster_start_time())::pg_catalog.text";

  /**
   * The literal gets a new value when a change to an operator or a schema has PostgreSQL parse it
   * again.
   */
  private static final String LOOK =
      """
      SELECT %s, pg_current_wal_insert_lsn()::text, concat('now'::timestamptz, hash_array_extended(ARRAY(
        SELECT xmin FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = 0
        UNION ALL SELECT xmin FROM %s
        UNION ALL SELECT xmin FROM pg_type WHERE typname = ANY (?::name[]) AND typtype <> 'c'
        UNION ALL SELECT xmin FROM pg_event_trigger), 0)), %s,
        pg_snapshot_xmin(pg_current_snapshot())::text::int8,
      """
          .formatted(Tripwires.RELATION_WIRE, GraphReader.FIXED_BY_PARSING, Tripwires.ROUTINE_WIRE);

  private static final String ROLE_NAMES =
      "(SELECT sum(hashnameextended(rolname, oid::int8) >> 24)::int8 FROM pg_roles)";

  /** Where the roles are hidden, any write may have renamed one. */
  private static final String HIDDEN_ROLE_NAMES = "(pg_current_wal_insert_lsn() - '0/0')::int8";

  private static final String DENIED = "42501";

  /**
   * What held at some moment during a look.
   *
   * @param position the end of the WAL, as PostgreSQL prints it
   * @param graph the same object for as long as the catalog's code is the same
   * @param settled the graph of a few seconds ago, whose catalog the sites should have by now
   * @param blindSpots counts the times that code may have come and gone between two looks
   * @param xmin the graph has the work of all transactions before this one
   * @param roleNames a hash of which role has which name, since parsing fixes a {@code regrole} too
   */
  public record Look(
      String server,
      String position,
      CatalogGraph graph,
      CatalogGraph settled,
      long blindSpots,
      long xmin,
      long roleNames) {}

  private record Seen(
      boolean hasTripped,
      String position,
      String sign,
      boolean routinesStirred,
      long xmin,
      long roleNames) {}

  private record Hashes(String ofRoutines, String ofGround, long position) {}

  private static final long SETTLING_NANOS = 2 * Scheduler.SECONDS;

  private static final long RECOUNT_NANOS = Scheduler.SECONDS;

  private final PostgresUrl url;
  private final NamePatterns stateless;
  private volatile @Nullable Link link;
  private @Nullable RelationWatch relations;
  private final Map<Long, GraphReader.Stamped> stamped = new HashMap<>();
  private String server = "";
  private String sign = "";
  private String hash = "";
  private final Traces traces = new Traces();
  private final RoutineTraces routineTraces = new RoutineTraces();
  private boolean mayReadRoles = true;
  private long blindSpots;
  private long xmin;
  private long recountNanos;

  /** A dropped relation leaves the same traces as a routine. */
  private boolean isRecountDue;

  /** That counts only if something has changed between the look before it and the next. */
  private boolean wasRecountSuspect;

  private long routineStirs;
  private long hiddenRoutines;
  private CatalogGraph graph = new CatalogGraph();
  private CatalogGraph settled = graph;

  /** The next to count as settled, and since when. */
  private CatalogGraph settling = graph;

  private long settlingNanos;

  /**
   * @param stateless the routines that are vouched to leave nothing in a session
   */
  public GraphKeeper(PostgresUrl url, NamePatterns stateless) {
    this.stateless = stateless;
    this.url = url;
    recountNanos = url.machine().nowNanos();
  }

  /** A connection that has gone stale since the last look is replaced. */
  public Look look() throws SQLException {
    if (link != null) {
      try {
        return lookOnce();
      } catch (SQLException _) {
        close();
      }
    }
    try {
      return lookOnce();
    } catch (SQLException e) {
      close();
      mayReadRoles = !(mayReadRoles && DENIED.equals(e.getSQLState()));
      if (mayReadRoles) {
        throw e;
      }
      return look();
    }
  }

  private Look lookOnce() throws SQLException {
    Link open = link;
    if (open == null) {
      link = open = Link.open(url);
      relations = new RelationWatch(open);
      stamped.clear();
      server = open.one("SELECT " + SERVER, row -> row.getString(1));
    }
    Seen seen =
        open.one(
            LOOK + (mayReadRoles ? ROLE_NAMES : HIDDEN_ROLE_NAMES),
            row ->
                new Seen(
                    row.getLong(1) != row.getLong(2) || !row.getBoolean(3),
                    row.getString(4),
                    row.getString(5),
                    row.getLong(6) != row.getLong(8),
                    row.getLong(9),
                    row.getLong(10)),
            (Object) graph.declaredTypes.toArray(String[]::new));
    // One may have been made, run and dropped. A new graph says so, though it is like the last.
    routineStirs += seen.routinesStirred ? 1 : 0;
    boolean mayRoutinesDiffer = seen.routinesStirred || !seen.sign.equals(sign);
    if (seen.hasTripped || mayRoutinesDiffer) {
      // If it fails, the next look must ask again.
      sign = "";
      catchUp(open, seen.hasTripped, mayRoutinesDiffer);
      sign = seen.sign;
    } else {
      wasRecountSuspect = false;
      maybeRecount(open, seen.xmin);
    }
    xmin = seen.xmin;
    maybeSettle(url.machine().nowNanos());
    return new Look(server, seen.position, graph, settled, blindSpots, xmin, seen.roleNames);
  }

  /**
   * Old traces are erased as the horizon moves, which could hide new ones. Counting them while
   * nothing stirs keeps the next change from being suspect for that.
   */
  private void maybeRecount(Link open, long xminNow) throws SQLException {
    long nowNanos = url.machine().nowNanos();
    if (nowNanos - recountNanos < RECOUNT_NANOS) {
      return;
    }
    recountNanos = nowNanos;
    if (isRecountDue || mayTracesBeErased(open, xminNow)) {
      Batch batch = new Batch();
      batch.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      Supplier<Boolean> hasTraces = traces.ask(batch, xmin, true);
      Supplier<Boolean> hasRoutineTraces = routineTraces.ask(batch, xmin, true);
      batch.execute("COMMIT");
      batch.run(open);
      wasRecountSuspect = hasTraces.get();
      wasRecountSuspect |= hasRoutineTraces.get();
      isRecountDue = false;
    }
  }

  private boolean mayTracesBeErased(Link open, long xminNow) throws SQLException {
    if (!traces.hasStrays() && !routineTraces.hasStrays()) {
      return false;
    }
    String horizon = Traces.horizonOf(open);
    return traces.callsForCount(horizon, xminNow) || routineTraces.callsForCount(horizon, xminNow);
  }

  private void maybeSettle(long nowNanos) {
    if (nowNanos - settlingNanos > SETTLING_NANOS) {
      settled = settling;
    }
    if (settling.equals(settled) && !graph.equals(settled)) {
      settling = graph;
      settlingNanos = nowNanos;
    }
  }

  private void catchUp(Link open, boolean hasTripped, boolean mayRoutinesDiffer)
      throws SQLException {
    Batch batch = new Batch();
    RelationWatch watch = Objects.requireNonNull(relations);
    RelationWatch.Refresh refresh = watch.begin(batch, RelationWatch.Depth.EXACT);
    Supplier<Hashes> found =
        batch.one(
            GraphReader.HASH,
            row ->
                new Hashes(
                    row.getString(1),
                    row.getString(2),
                    LogSequenceNumber.valueOf(row.getString(3)).asLong()));
    Supplier<Boolean> hasTraces = traces.ask(batch, xmin, hasTripped);
    boolean wereStirred = routineStirs != graph.stamps.routineStirs;
    Supplier<Boolean> hasRoutineTraces =
        mayRoutinesDiffer ? routineTraces.ask(batch, xmin, wereStirred) : () -> false;
    batch.run(open);
    refresh.finish();
    boolean hidesCode = hasTraces.get() || wasRecountSuspect;
    boolean hidesRoutines =
        hasRoutineTraces.get()
            || (hidesCode && wereStirred)
            || (wasRecountSuspect && mayRoutinesDiffer);
    wasRecountSuspect = false;
    blindSpots += hidesCode || hidesRoutines ? 1 : 0;
    hiddenRoutines += hidesRoutines ? 1 : 0;
    Hashes hashes = found.get();
    String ground = String.join(" ", server, hashes.ofGround, Long.toString(hiddenRoutines));
    String newHash =
        ground + " " + routineStirs + " " + hashes.ofRoutines + " " + watch.definitions();
    if (newHash.equals(hash)) {
      open.execute("COMMIT");
    } else {
      GraphReader.restamp(open, watch.takeChanged(), stamped);
      graph =
          GraphReader.read(
              open,
              new CatalogGraph(new Stamps(ground, routineStirs), hashes.position),
              stamped,
              stateless);
      hash = newHash;
      isRecountDue |= !mayRoutinesDiffer;
    }
  }

  /** Any thread may call it. The next look connects again. */
  @Override
  public void close() {
    Link open = link;
    link = null;
    if (open != null) {
      open.close();
    }
  }
}
