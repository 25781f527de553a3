package tidemark.postgres.catalog;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.postgres.catalog.RelationWatch.Depth;
import tidemark.postgres.connect.Batch;
import tidemark.postgres.connect.Link;

/**
 * Tells which parts of the {@link Fingerprint} a look has to work out again, if any. It also
 * notices what no snapshot can show: something that was made and dropped between two looks.
 *
 * <p>PostgreSQL tells all of its processes of each change to the catalog, so that they discard what
 * they have cached. Four of those caches are emptied by any change of their kind, and a statement
 * can see that they were:
 *
 * <ul>
 *   <li>that no relation has a given file is forgotten at any change to any relation
 *       (relfilenumbermap.c), and asking again counts as a scan of an index of {@code pg_class};
 *   <li>the list of the functions of a name is forgotten at any change to any function
 *       (catcache.c), and likewise;
 *   <li>each text search configuration is forgotten at a change to any (ts_cache.c), and likewise;
 *   <li>every prepared statement is analysed again after any change to a schema or an operator
 *       (plancache.c), which gives the literal {@code 'now'} a new value.
 * </ul>
 *
 * <p>The remaining catalogs are small, and are hashed each time. A transaction sends its word after
 * it has become visible, but before it lets go of its locks, so a first statement looks for one
 * that is in between. It also looks for one that is altering a publication, which the stream obeys
 * before either.
 *
 * <p>A superuser can edit some large catalogs, such as {@code pg_trigger}, and trip nothing. So a
 * <b>sweep</b> hashes those now and then.
 */
public final class Tripwires {
  /** No document promises any of this, so it is trusted only as far as the tests have run. */
  public static final int FIRST_UNTRIED_VERSION = 19_0000;

  private static final long LEAST_SWEEP_REST_NANOS = Scheduler.SECONDS;
  private static final long MOST_SWEEP_REST_NANOS = 30 * Scheduler.SECONDS;

  private static final long DICTIONARIES_REST_NANOS = Scheduler.SECONDS;

  /** It keeps the sweeps of a large catalog under 1% of one of PostgreSQL's cores. */
  private static final int REST_PER_SWEEP = 100;

  /** In the place of the id of a transaction that holds the locks of a migration. */
  private static final long ALTERS_PUBLICATION = 0;

  /**
   * Three columns: two counts, which differ if a relation has changed since this connection last
   * asked, and whether they can be trusted.
   */
  public static final String RELATION_WIRE =
      """
      pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass),
      CASE WHEN pg_filenode_relation(0, 1) IS NULL
        THEN pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) END,
      current_setting('track_counts')::bool AND current_setting('server_version_num')::int < %d
      """
          .formatted(FIRST_UNTRIED_VERSION);

  /** Three columns, of which the first and the last differ if a function has changed. */
  public static final String ROUTINE_WIRE =
      Wire.on("pg_proc_proname_args_nsp_index", "to_regproc('tidemark_tripwire')");

  /** The text is no constant, as the planner would then make the call. */
  private static final String TEXT_SEARCH_WIRE =
      Wire.on("pg_ts_config_map_index", "to_tsvector('pg_catalog.simple', left(current_user, 0))");

  private static final String GLANCE =
      """
      SELECT pg_current_snapshot()::text, (extract(epoch FROM clock_timestamp()) * 1e6)::int8, ARRAY(
        SELECT CASE WHEN bool_or(classid = 'pg_publication'::regclass) THEN 0
          ELSE coalesce(min(transactionid::text::int8), -1) END
        FROM pg_lock_status()
        WHERE granted AND (locktype IN ('transactionid', 'object') OR mode = 'AccessExclusiveLock')
        GROUP BY virtualtransaction HAVING bool_or(locktype IN ('relation', 'object'))),
        ARRAY(SELECT transactionid::text::int8 FROM pg_lock_status()
          WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND granted);
      SELECT %s, %s, concat(%s, %s, %s), %s, %%s, %s;
      EXECUTE tidemark_analysed
      """
          .formatted(
              RELATION_WIRE,
              ROUTINE_WIRE,
              Fingerprint.SMALL_BUT_ROLES,
              Fingerprint.ROLES,
              Fingerprint.hashOf(
                  SystemCatalog.writersOf(List.of("pg_depend", "pg_range", "pg_type"))),
              TEXT_SEARCH_WIRE,
              Fingerprint.hashOf(
                  SystemCatalog.DECISIVE.stream().map("xmin FROM "::concat).toList()));

  private static final String QUERY = GLANCE.formatted(RoleTraces.WIRES);

  /** On the reader's link, the roles' wires would wipe out its {@link RoleTraces}. */
  private static final String OWN_QUERY = GLANCE.formatted("0, 0, 0, 0, 0, 0");

  /** A kind of thing that may have come and gone. */
  public enum Stir {
    RELATIONS,

    /** Or operators, schemas or text search configurations. */
    ROUTINES
  }

  /**
   * What one connection saw.
   *
   * @param snapshot it shows a transaction only if that has also sent word of its changes
   * @param micros PostgreSQL's time since 1970, just after the snapshot
   * @param mayHaveChanged the catalog, since that connection's last glance
   * @param mayRestHaveChanged likewise, in what belongs to no relation
   * @param mayRolesHaveChanged likewise, or their memberships
   * @param endedNanos no earlier than PostgreSQL answered
   */
  public record Glance(
      Snapshot snapshot,
      long micros,
      Set<Stir> stirs,
      boolean mayHaveChanged,
      boolean mayRestHaveChanged,
      boolean mayRolesHaveChanged,
      long endedNanos) {}

  private final CatalogReader reader;
  private final Link link;
  private final RoleTraces roleTraces;
  private final Wires own;
  private final Runnable onFullLook;
  private final Set<Stir> stirs = EnumSet.noneOf(Stir.class);
  private long micros;

  /** That of a glance which no look has used yet. */
  private @Nullable Snapshot glanced;

  /** What the last full look or reading found, if nothing has tripped since. */
  private @Nullable Fingerprint current;

  /** When that began. */
  private long currentNanos;

  private boolean isRestDue = true;

  /** Asking for their traces looks up every role, which a temporary table should not cause. */
  private boolean areRolesDue = true;

  /** When they were last asked for. */
  private long rolesNanos = System.nanoTime();

  private long nextSweepNanos = System.nanoTime() + LEAST_SWEEP_REST_NANOS;

  private final Dictionaries dictionaries = new Dictionaries();
  private long nextDictionariesNanos = System.nanoTime();
  private boolean hadNewDictionaries;

  /** It shares the reader's link, which can have only one. */
  public Tripwires(CatalogReader reader, Runnable onFullLook) throws SQLException {
    this.reader = reader;
    link = reader.link;
    roleTraces = reader.roleTraces;
    this.onFullLook = onFullLook;
    own = new Wires(link);
  }

  /** Gives a snapshot, and the hash as it is then or later. */
  public Fingerprint.Sighting look(Fingerprint known) throws SQLException {
    if (glanced == null) {
      take(own.glance(OWN_QUERY));
      if (current == null || !current.hash().startsWith(roleTraces.ask(link))) {
        current = null;
        areRolesDue = true;
      }
    }
    Snapshot snapshot = Objects.requireNonNull(glanced);
    glanced = null;
    maybeLookAtDictionaries();
    if (known.equals(current) && passesAnySweep(known)) {
      return new Fingerprint.Sighting(snapshot, known.hash());
    }
    onFullLook.run();
    currentNanos = System.nanoTime();
    Batch batch = new Batch();
    List<String> tracesBefore = reader.tableTraces.ask(batch);
    reader.refresh(batch, Depth.ANNOUNCED, isRestDue);
    isRestDue = false;
    batch = new Batch();
    batch.execute("COMMIT");
    Supplier<String> roles = areRolesDue ? roleTraces.ask(batch) : roleTraces::text;
    List<String> tracesAfter = reader.tableTraces.ask(batch);
    batch.run(link);
    rolesNanos = areRolesDue ? currentNanos : rolesNanos;
    areRolesDue = false;
    String hash = roles.get() + TableTraces.between(tracesBefore, tracesAfter) + reader.hash();
    current = hash.equals(known.hash()) ? known : null;
    return new Fingerprint.Sighting(snapshot, hash);
  }

  /** An edit counts again at the next look, as the pool may have been later to notice it. */
  private void maybeLookAtDictionaries() {
    if (System.nanoTime() - nextDictionariesNanos >= 0) {
      boolean areNew = dictionaries.haveChanged(link);
      if (areNew || hadNewDictionaries) {
        roleTraces.addOther();
        current = null;
      }
      hadNewDictionaries = areNew;
      nextDictionariesNanos = System.nanoTime() + DICTIONARIES_REST_NANOS;
    }
  }

  private boolean passesAnySweep(Fingerprint known) throws SQLException {
    long startNanos = System.nanoTime();
    if (startNanos - nextSweepNanos < 0) {
      return true;
    }
    String withoutTraces = reader.hashAfter(Depth.SWEPT);
    long restNanos = REST_PER_SWEEP * (System.nanoTime() - startNanos);
    nextSweepNanos =
        System.nanoTime() + Math.clamp(restNanos, LEAST_SWEEP_REST_NANOS, MOST_SWEEP_REST_NANOS);
    return known.hash().endsWith(withoutTraces);
  }

  /** A reading of the catalog, begun since the last look, is current until something trips. */
  public void onRead(Fingerprint read, long beganNanos) {
    current = read;
    currentNanos = beganNanos;
    rolesNanos = beganNanos;
    areRolesDue = false;
  }

  /** The next look dates from this glance. None may be left out, nor pass one of its connection. */
  public void take(Glance glance) {
    if (glance.mayHaveChanged && glance.endedNanos - currentNanos >= 0) {
      current = null;
    }
    if (glance.mayRolesHaveChanged && glance.endedNanos - rolesNanos >= 0) {
      current = null;
      areRolesDue = true;
    }
    isRestDue |= glance.mayRestHaveChanged;
    stirs.addAll(glance.stirs);
    micros = glance.micros;
    glanced = glance.snapshot;
  }

  /** The next look dates from this snapshot, and the caller vouches that it needs no glance. */
  public void takeUnchanged(Snapshot snapshot, long seenMicros) {
    micros = seenMicros;
    glanced = snapshot;
  }

  private static ResultSet rowOf(PreparedStatement statement) throws SQLException {
    ResultSet row = statement.getResultSet();
    row.next();
    return row;
  }

  /** PostgreSQL's time since 1970, just after the last look's snapshot. */
  public long micros() {
    return micros;
  }

  /** What the looks have noticed since the last call. */
  public Set<Stir> takeStirs() {
    Set<Stir> taken = Set.copyOf(stirs);
    stirs.clear();
    return taken;
  }

  /** Those of one connection to the same server, which may have a thread of its own. */
  public static final class Wires {
    private final Link connection;
    private String analysed = "";
    private String smallCatalogs = "";
    private String decisive = "";

    public Wires(Link link) throws SQLException {
      connection = link;
      link.execute(
          "PREPARE tidemark_analysed AS SELECT extract(epoch FROM 'now'::timestamptz)::text");
    }

    public Glance glance() throws SQLException {
      return glance(QUERY);
    }

    private Glance glance(String query) throws SQLException {
      try (PreparedStatement statement = connection.jdbc().prepareStatement(query)) {
        statement.execute();
        return read(statement);
      }
    }

    private Glance read(PreparedStatement statement) throws SQLException {
      ResultSet first = rowOf(statement);
      Snapshot snapshot = Snapshot.parse(first.getString(1));
      long seenMicros = first.getLong(2);
      boolean isInDoubt =
          Stream.of((Long[]) first.getArray(3).getArray())
              .anyMatch(
                  xid -> xid == ALTERS_PUBLICATION || (xid > 0 && snapshot.sees(xid.intValue())));
      Snapshot announced = snapshot.without(List.of((Long[]) first.getArray(4).getArray()));
      statement.getMoreResults();
      ResultSet row = rowOf(statement);
      Set<Stir> stirred = EnumSet.noneOf(Stir.class);
      if (row.getLong(2) != row.getLong(1) || !row.getBoolean(3)) {
        stirred.add(Stir.RELATIONS);
      }
      boolean routines = Wire.hasTripped(row, 4) || Wire.hasTripped(row, 8) || !row.getBoolean(3);
      boolean others = !row.getString(7).equals(smallCatalogs);
      boolean roles =
          isInDoubt || !row.getBoolean(3) || Wire.hasTripped(row, 11) || Wire.hasTripped(row, 14);
      smallCatalogs = row.getString(7);
      boolean definitions = !row.getString(17).equals(decisive);
      decisive = row.getString(17);
      statement.getMoreResults();
      String now = rowOf(statement).getString(1);
      if (routines || !now.equals(analysed)) {
        stirred.add(Stir.ROUTINES);
      }
      analysed = now;
      boolean rest = roles || others || stirred.contains(Stir.ROUTINES);
      boolean any = rest || !stirred.isEmpty() || definitions;
      return new Glance(announced, seenMicros, stirred, any, rest, roles, System.nanoTime());
    }
  }
}
