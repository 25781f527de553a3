package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Followable.Leaf;
import tidemark.postgres.catalog.PlainTables;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Published;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;

/**
 * Works out the statements that make the publication list just the tables that can be followed.
 * Each locks one table at most, so none can deadlock with the application, and publishing takes a
 * lock that reads and writes do not wait for. A table may have been replaced or altered since the
 * catalog was read, so a step checks what it relies on once it holds that lock.
 */
public final class Publisher {

  /** How a step fails whose table is no longer as it was read. */
  static final String JUST_CHANGED = "40001";

  private static final String OPTIONS =
      "publish = 'insert, update, delete, truncate', publish_via_partition_root = false";

  /** The tables of the publication {@code p} that must not have their updates published. */
  private static final String UNIDENTIFIED =
      "SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid AND "
          + ReplicaIdentity.IS_LACKING;

  /** Of a published table, under any search path: PostgreSQL may refuse some of its writes. */
  static final String IS_HARMED =
      "(%s OR (relkind OPERATOR(pg_catalog.=) 'r' AND NOT %s))"
          .formatted(ReplicaIdentity.IS_LACKING, PlainTables.IS_HEAP);

  /** Such a table cannot be named, and so cannot be unpublished by itself. */
  private static final String OUT_OF_REACH = " AND NOT has_schema_privilege(relnamespace, 'USAGE')";

  public enum Kind {
    /** It does nothing else. */
    PUBLISHES,

    /** It takes a table out or puts the options right, which a restore does not run into. */
    MENDS,

    /** It changes a table's replica identity. */
    ALTERS,

    OTHER
  }

  /**
   * One transaction, and what it does in words.
   *
   * @param table the one that it locks, or 0
   */
  public record Step(String purpose, String sql, long table, Kind kind) {
    Step(String purpose, String sql) {
      this(purpose, sql, 0, Kind.OTHER);
    }

    boolean onlyPublishes() {
      return kind == Kind.PUBLISHES;
    }

    boolean isForOneTable() {
      return table != 0 || kind == Kind.ALTERS;
    }
  }

  private Publisher() {}

  /** It needs no table's lock, but no table can be followed until it has been undone. */
  static Step lastResort(Link link) {
    return new Step(
        "stop publishing updates, until a table that has lost its key can be unpublished",
        "ALTER PUBLICATION %s SET (publish = 'insert, truncate')"
            .formatted(link.cluster().publication()));
  }

  /**
   * The urgent steps come first: a table that has lost its key refuses updates while it is listed.
   *
   * @param resting tables to leave out for now
   */
  public static List<Step> steps(
      Link link, ServerCatalog server, List<TableVerdict> verdicts, Set<Long> resting)
      throws SQLException {
    String own = link.cluster().publication();
    Map<Long, Leaf> wanted = new TreeMap<>();
    for (TableVerdict verdict : verdicts) {
      if (verdict instanceof Followable followable) {
        followable.leaves().forEach(leaf -> wanted.put(leaf.table().oid(), leaf));
      }
    }
    Map<Long, ReplicaIdentity> outworn = new TreeMap<>();
    for (ReplicaIdentity identity : ReplicaIdentity.values()) {
      for (long oid : identity.tables(link)) {
        if (!identity.isNeededBy(wanted.get(oid), server.database().serverVersion())) {
          outworn.put(oid, identity);
        }
      }
    }
    if (!outworn.isEmpty()) {
      publishedByOthers(link).forEach(outworn::remove);
    }
    wanted.keySet().removeAll(outworn.keySet());
    wanted.keySet().removeAll(resting);
    List<Step> steps = new ArrayList<>();
    Set<Long> listed = new HashSet<>();
    Publication publication = server.publication();
    for (Relation table : server.tables().values()) {
      Published entry = server.published(table.oid());
      Leaf leaf = wanted.get(table.oid());
      if (entry != null && entry.isSound() && leaf != null && !leaf.needsWholeRow()) {
        listed.add(table.oid());
      } else if (entry != null) {
        steps.add(
            new Step(
                "unpublish " + table.name(), alter(own, "DROP", table), table.oid(), Kind.MENDS));
      }
    }
    String options =
        server.database().serverVersion() >= 18_0000
            ? OPTIONS + ", publish_generated_columns = stored"
            : OPTIONS;
    String create = "CREATE PUBLICATION %s WITH (%s)".formatted(own, options);
    if (publication == null) {
      steps.add(new Step("create the publication " + own, create));
    } else if (holds(link, "EXISTS (" + UNIDENTIFIED + OUT_OF_REACH + ")")) {
      steps.add(
          new Step(
              "make the publication anew, as a table has lost its key in a schema without USAGE",
              "DROP PUBLICATION %s;%s".formatted(own, create),
              0,
              Kind.MENDS));
    } else if (!publication.isSound() && !holds(link, "EXISTS (" + UNIDENTIFIED + ")")) {
      steps.add(
          new Step(
              "reset the publication's options",
              "ALTER PUBLICATION %s SET (%s)".formatted(own, options),
              0,
              Kind.MENDS));
    }
    for (Map.Entry<Long, ReplicaIdentity> entry : outworn.entrySet()) {
      long oid = entry.getKey();
      Relation table = server.tables().get(oid);
      // Without its identity, a table that is still listed would refuse updates.
      if (table != null && server.published(oid) == null) {
        steps.add(restoreIdentity(link, table, entry.getValue()));
      }
    }
    steps.addAll(replaceList(link, server, outworn.keySet()));
    for (Leaf leaf : wanted.values()) {
      Relation table = leaf.table();
      if (listed.contains(table.oid())) {
        continue;
      }
      String publish = alter(own, "ADD", table) + requireUnharmed(table);
      if (leaf.needsWholeRow()) {
        steps.add(
            new Step(
                "make the whole row the replica identity of %s, and publish it"
                    .formatted(table.name()),
                widenIdentity(table) + publish,
                0,
                Kind.ALTERS));
      } else {
        steps.add(new Step("publish " + table.name(), publish, table.oid(), Kind.PUBLISHES));
      }
    }
    steps.addAll(UnpublishFunction.making(link));
    return steps;
  }

  /** Their identities must stay, and so must the marks by which those are put back one day. */
  private static List<Long> publishedByOthers(Link link) throws SQLException {
    return link.list(
        "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname <> ? AND "
            + ClusterName.IS_PUBLICATION,
        row -> row.getLong(1),
        link.cluster().publication());
  }

  /** Whether the publication makes PostgreSQL refuse updates that no lock keeps waiting. */
  static boolean isRefusingUpdates(Link link) throws SQLException {
    return holds(
        link,
        """
        (pubupdate OR pubdelete) AND EXISTS (%s AND NOT EXISTS (
          SELECT FROM pg_locks WHERE relation = prrelid AND granted
            AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')))
        """
            .formatted(UNIDENTIFIED));
  }

  private static boolean holds(Link link, String ofPublication) throws SQLException {
    String query = "SELECT FROM pg_publication p WHERE pubname = ? AND " + ofPublication;
    return !link.list(query, _ -> true, link.cluster().publication()).isEmpty();
  }

  /** Marks the tables that an earlier release listed, and then drops the list. */
  private static List<Step> replaceList(Link link, ServerCatalog server, Set<Long> outworn)
      throws SQLException {
    ReplicaIdentity identity = ReplicaIdentity.WHOLE_ROW;
    if (!identity.hasPublication(link)) {
      return List.of();
    }
    Set<Long> listed = identity.listed(link);
    if (listed.isEmpty()) {
      return List.of(drop(identity.publication));
    }
    return server.tables().values().stream()
        .filter(table -> listed.contains(table.oid()) && !outworn.contains(table.oid()))
        .map(
            table ->
                new Step(
                    "take %s out of %s".formatted(table.name(), identity.publication),
                    alter(identity.publication, "DROP", table) + ReplicaIdentity.marking(table),
                    table.oid(),
                    Kind.MENDS))
        .toList();
  }

  private static Step drop(String publication) {
    return new Step("drop the publication " + publication, "DROP PUBLICATION " + publication);
  }

  /** Takes a step, and gives whether it could. */
  interface Taker {
    boolean take(Step step) throws InterruptedException;
  }

  /**
   * Undoes all of those that it can. A published table needs its identity, and a list of an earlier
   * release is the only record of its tables.
   */
  static void remove(Link link, ServerCatalog server, Taker taker)
      throws SQLException, InterruptedException {
    for (Step step : UnpublishFunction.dropping(link)) {
      taker.take(step);
    }
    if (TakeOutCopies.hasOwn(link)) {
      taker.take(drop(link.cluster().takeOutPublication()));
    }
    if (server.publication() != null && !taker.take(drop(link.cluster().publication()))) {
      return;
    }
    if (!ClusterName.othersAt(link).isEmpty()) {
      // A cluster that stays puts back the identities that it does not need.
      return;
    }
    for (ReplicaIdentity identity : ReplicaIdentity.values()) {
      for (long oid : identity.tables(link)) {
        taker.take(
            restoreIdentity(link, Objects.requireNonNull(server.tables().get(oid)), identity));
      }
      if (identity.hasPublication(link) && identity.listed(link).isEmpty()) {
        taker.take(drop(identity.publication));
      }
    }
  }

  private static Step restoreIdentity(Link link, Relation table, ReplicaIdentity ours)
      throws SQLException {
    String restore =
        table.identity() == ours.code
            ? lock(table) + restoreUnlessReliedOn(table)
            : failIfItNowHas(table, ours);
    return new Step(
        "give %s its default replica identity".formatted(table.name()),
        restore
            + (ours.listed(link).contains(table.oid())
                ? alter(ours.publication, "DROP", table)
                : ReplicaIdentity.unmarking(table)),
        0,
        Kind.ALTERS);
  }

  /**
   * A publication of the user's own would refuse the updates of a table left with no identity, or
   * with one that lacks the columns of its row filter. It may list a partition by an ancestor.
   */
  private static String restoreUnlessReliedOn(Relation table) {
    String body =
        """
        BEGIN IF NOT EXISTS (SELECT FROM pg_publication, pg_get_publication_tables(pubname::text) listed
            WHERE (pubupdate OR pubdelete)
              AND (listed.relid = %1$d OR listed.relid IN (SELECT pg_partition_ancestors(%1$d::oid)))
              AND (qual IS NOT NULL OR NOT EXISTS (
                SELECT FROM pg_index WHERE indrelid = %1$d AND indisprimary AND indimmediate)))
        THEN ALTER TABLE ONLY %2$s REPLICA IDENTITY DEFAULT; END IF; END
        """
            .formatted(table.oid(), table.name().quoted());
    return "DO " + Link.literal(body) + ";";
  }

  /** Setup may have set it since the catalog was read, and then the record of that must stay. */
  private static String failIfItNowHas(Relation table, ReplicaIdentity ours) {
    return require("%s <> '%s'".formatted(identityOf(table), ours.code));
  }

  private static String requireUnharmed(Relation table) {
    return require(
        """
        NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
          WHERE prrelid = %d AND %s)
        """
            .formatted(table.oid(), IS_HARMED));
  }

  private static String identityOf(Relation table) {
    return "(SELECT relreplident FROM pg_class WHERE oid = %d)".formatted(table.oid());
  }

  private static String require(String condition) {
    String body =
        "BEGIN IF (%s) IS NOT TRUE THEN RAISE 'it has just changed' USING ERRCODE = '%s'; END IF; END"
            .formatted(condition, JUST_CHANGED);
    return "DO " + Link.literal(body) + ";";
  }

  private static String widenIdentity(Relation table) {
    return lock(table)
        + require("%s = '%s'".formatted(identityOf(table), table.identity()))
        + "ALTER TABLE ONLY %s REPLICA IDENTITY FULL;".formatted(table.name().quoted())
        + ReplicaIdentity.marking(table);
  }

  /** Were it to wait for this lock, every read and write would queue behind it. */
  private static String lock(Relation table) {
    return "SET LOCAL synchronous_commit = off; LOCK TABLE ONLY %s NOWAIT;"
        .formatted(table.name().quoted());
  }

  private static String alter(String publication, String verb, Relation table) {
    String name = table.name().quoted();
    return "ALTER PUBLICATION %s %s TABLE ONLY %s;".formatted(publication, verb, name)
        + require("%s::regclass::oid = %d".formatted(Link.literal(name), table.oid()));
  }
}
