package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.Rights;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.SystemCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.connect.SynchronousNames;

/** What the server and the role must provide. Checking changes nothing. */
public final class Requirements {
  /** Starts the {@code application_name} of every connection of ours. */
  static final String OUR_NAME = "tidemark";

  /** An SQL condition: PostgreSQL could take the stream for a synchronous standby. */
  public static final String WRITES_WOULD_WAIT =
      "current_setting('synchronous_standby_names') ~* '[*]|%s-[0-9a-f]{8}'".formatted(OUR_NAME);

  public static final Lack SYNCHRONOUS_NAMES =
      new Lack(
          "synchronous_standby_names matches Tidemark's connection, so writes would wait for it",
          "list the real standbys by name in synchronous_standby_names, and reload");

  /** Before these releases the stream could silently omit a table that had just been published. */
  private static final Map<Integer, Integer> FIRST_SOUND_MINOR = Map.of(15, 13, 16, 9, 17, 5);

  /** These mend the decoding of a transaction whose aborted savepoint changed the catalog. */
  private static final Map<Integer, Integer> ADVISED_MINOR = Map.of(15, 20, 16, 16, 17, 12, 18, 7);

  /**
   * PostgreSQL checks the plugin before it waits for open transactions, so a timeout is a pass. A
   * slot that it has not finished making is dropped.
   */
  private static final String TRY_SLOT =
      """
      SET LOCAL statement_timeout = 1000;
      SELECT pg_drop_replication_slot(slot_name)
      FROM pg_create_logical_replication_slot('tidemarkcheck_' || pg_backend_pid(), 'pgoutput', true)""";

  private static final String CATALOGS =
      SystemCatalog.ALL.stream()
          .map(SystemCatalog::name)
          .distinct()
          .collect(
              Collectors.joining(
                  " ",
                  "",
                  " pg_init_privs pg_locks pg_replication_slots pg_roles pg_stat_activity"));

  /** The heartbeat's function has a fourth parameter from version 17. */
  private static final String FUNCTIONS =
      """
      pg_logical_emit_message(bool,text,bytea) pg_logical_emit_message(bool,text,bytea,bool) \
      pg_current_wal_insert_lsn() pg_current_snapshot() pg_current_xact_id() pg_xact_status(xid8) \
      pg_lock_status() pg_filenode_relation(oid,oid) pg_stat_get_xact_numscans(oid) \
      pg_postmaster_start_time() pg_conf_load_time() pg_drop_replication_slot(name) \
      pg_terminate_backend(int4,int8) lower(text) upper(text)\
      """;

  private static final String MAY_USE_PLPGSQL =
      "EXISTS (SELECT FROM pg_language WHERE lanname = 'plpgsql' AND has_language_privilege(oid, 'USAGE'))";

  private static final String OTHERS_PUBLICATIONS =
      "SELECT pubname FROM pg_publication WHERE pubname IN (?, ?, ?) AND NOT pg_has_role(pubowner, 'USAGE')";

  /** Something that is missing, and how to provide it. */
  public record Lack(String what, String remedy) {
    @Override
    public String toString() {
      return what + ". To mend it: " + remedy;
    }
  }

  private final Link link;
  private final Service service;
  private final List<Lack> lacks = new ArrayList<>();

  private Requirements(Link link) throws SQLException {
    this.link = link;
    service = Service.of(link);
  }

  /** The {@code application_name} of a cluster's stream. */
  public static String streamName(long lineage) {
    return "%s-%08x".formatted(OUR_NAME, lineage >>> 32);
  }

  /** What would make following wrong, or harmful to the server. */
  public static List<Lack> toFollow(Link link) throws SQLException {
    Requirements requirements = new Requirements(link);
    if (requirements.checkVersion()) {
      requirements.checkServer();
    }
    return requirements.lacks;
  }

  /** Those, and what would make it fail. */
  public static List<Lack> all(Link link, PostgresUrl url, TableFilter filter) throws SQLException {
    Requirements requirements = new Requirements(link);
    if (requirements.checkVersion()) {
      requirements.checkServer();
      requirements.checkReplication(url);
      if (requirements.checkAccess(url)) {
        requirements.checkPublication(url, filter);
        requirements.checkOtherClusters();
      }
    }
    return requirements.lacks;
  }

  /**
   * What following these tables keeps the application from doing, or exposes it to, in whole
   * sentences.
   */
  public static List<String> restrictions(
      Link link, ServerCatalog server, List<TableVerdict> verdicts) throws SQLException {
    Publication publication = server.publication();
    long publisher = publication == null ? server.database().self() : publication.owner();
    boolean hasVirtualColumns = server.database().serverVersion() >= 18_0000;
    List<String> restrictions = new ArrayList<>();
    restrictions.add(
        ("PostgreSQL refuses to make a published table UNLOGGED%s. It refuses its updates and"
                + " deletes from when it loses its key%s until Tidemark has unpublished it, which"
                + " takes up to 2 s after the commit. Send such a migration through Tidemark, or"
                + " begin it with ALTER PUBLICATION %s DROP TABLE name. One inside a function"
                + " always needs the latter.")
            .formatted(
                hasVirtualColumns ? ", or to SET EXPRESSION of a virtual column" : "",
                hasVirtualColumns
                    ? ", or gains a generated column under REPLICA IDENTITY FULL,"
                    : "",
                link.cluster().publication()));
    verdicts.stream()
        .filter(verdict -> verdict instanceof Followable)
        .map(verdict -> verdict.table().owner())
        .distinct()
        .filter(owner -> !server.rights(owner).actsAs(publisher))
        .map(owner -> nameOf(server, owner))
        .forEach(
            owner ->
                restrictions.add(
                    "%1$s owns tables but not the publication, so sending its migrations through Tidemark does not help. To mend it: ALTER PUBLICATION %2$s OWNER TO %1$s;"
                        .formatted(owner, link.cluster().publication())));
    adviceOnRelease(server.database().serverVersion()).ifPresent(restrictions::add);
    if (!server.database().isTried()) {
      restrictions.add(
          ("Tidemark has not been tried on PostgreSQL %d. There, sites keep no answers from"
                  + " PostgreSQL, tables with policies or partitions are passed through, and every"
                  + " seal hashes the whole catalog.")
              .formatted(server.database().serverVersion() / 10_000));
    }
    Optional.ofNullable(new Holdups(link).risk()).ifPresent(restrictions::add);
    restrictions.addAll(SynchronousNames.risks(link));
    return restrictions;
  }

  static Optional<String> adviceOnRelease(int version) {
    int major = version / 10_000;
    int advised = ADVISED_MINOR.getOrDefault(major, 0);
    return Optional.of(
            ("Update PostgreSQL to %d.%d or later, which mends a rare fault in decoding a"
                    + " transaction that rolls back a change of the schema to a savepoint.")
                .formatted(major, advised))
        .filter(_ -> version % 10_000 < advised);
  }

  /** Empty unless the slot could fill the disk. A running home does without that limit. */
  public static Optional<Lack> slotLimit(Link link) throws SQLException {
    if (!link.setting("max_slot_wal_keep_size").equals("-1")) {
      return Optional.empty();
    }
    return Optional.of(
        new Lack(
            ("max_slot_wal_keep_size is unlimited. Home drops its slot when that holds %d times"
                    + " max_wal_size, but while no home node runs, nothing keeps the slot from filling"
                    + " the disk")
                .formatted(Slot.LIMIT_IN_WAL_SIZES),
            Service.of(link).toSet("max_slot_wal_keep_size", "10GB")));
  }

  /** Whether its catalog can be read at all. */
  public static boolean isReadable(Link link, PostgresUrl url) throws SQLException {
    return Integer.parseInt(link.setting("server_version_num")) >= 15_0000
        && new Requirements(link).checkAccess(url);
  }

  private boolean checkVersion() throws SQLException {
    int version = Integer.parseInt(link.setting("server_version_num"));
    int major = version / 10_000;
    int firstMinor = FIRST_SOUND_MINOR.getOrDefault(major, 0);
    boolean isSupported = major >= 15;
    need(isSupported, "the server is PostgreSQL " + major, "upgrade it to 15 or later");
    need(
        version % 10_000 >= firstMinor,
        "this release of PostgreSQL can leave a newly published table's changes out of the stream",
        "update it to %d.%d or later".formatted(major, firstMinor));
    return isSupported;
  }

  private void checkServer() throws SQLException {
    need(
        !holds("pg_is_in_recovery()"),
        "the server is a standby",
        "give the primary's URL, unless this is a second home, which waits for a promotion");
    need(
        link.setting("server_encoding").equals("UTF8"),
        "the database's encoding is not UTF8",
        "restore it into a database made with ENCODING 'UTF8'");
    need(
        link.setting("wal_level").equals("logical"),
        "wal_level is not logical",
        service.toDecodeLogically());
    if (holds(WRITES_WOULD_WAIT)) {
      lacks.add(SYNCHRONOUS_NAMES);
    }
    need(
        !holds(
            """
            EXISTS (SELECT FROM pg_publication p WHERE pubname = '%s' AND (puballtables
              OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid)))
            """
                .formatted(link.cluster().publication())),
        "the publication covers whole schemas, so a table without a key would refuse updates",
        "DROP PUBLICATION " + link.cluster().publication() + ";");
  }

  /** Managed services grant replication in ways of their own, so it is simply tried. */
  private void checkReplication(PostgresUrl url) throws SQLException {
    try {
      Link.openReplication(url, OUR_NAME, List.of()).close();
      checkPlugin();
    } catch (SQLException e) {
      lacks.add(
          new Lack(
              "the role cannot open a replication connection (" + Link.describe(e) + ")",
              "42501".equals(e.getSQLState())
                  ? service.toReplicate(url.user())
                  : "see that max_wal_senders leaves one free, and that the URL names no pooler"));
    }
    need(
        Slot.of(link).state() != null
            || holds(
                "(SELECT count(*) FROM pg_replication_slots)"
                    + " < current_setting('max_replication_slots')::int"),
        "no replication slot is free",
        "raise max_replication_slots, and restart PostgreSQL");
  }

  /** An ordinary role cannot read the list of plugins, so a slot is tried. */
  private void checkPlugin() {
    try {
      link.transact(TRY_SLOT);
    } catch (SQLException e) {
      // Any other failure has a check of its own, or passes.
      need(
          !String.valueOf(e.getMessage()).contains("output_plugin_libraries"),
          "the role may not use the plugin pgoutput (" + Link.describe(e) + ")",
          "add pgoutput to output_plugin_libraries, and reload");
    }
  }

  /** Everyone may use these, unless the server has been hardened. Gives whether all are there. */
  private boolean checkAccess(PostgresUrl url) throws SQLException {
    List<String> denied =
        link.list(
            """
            SELECT 'SELECT ON ' || name FROM string_to_table(?, ' ') name
              WHERE NOT has_table_privilege(name, 'SELECT')
            UNION ALL SELECT 'EXECUTE ON FUNCTION ' || name FROM string_to_table(?, ' ') name
              WHERE NOT has_function_privilege(to_regprocedure(name), 'EXECUTE')
            """,
            row -> row.getString(1),
            CATALOGS,
            FUNCTIONS);
    for (String right : denied) {
      need(
          false,
          "the role lacks " + right,
          "GRANT %s TO %s;".formatted(right, Link.quote(url.user())));
    }
    return denied.isEmpty();
  }

  /** Clusters agree on tokens by the names of connections, which not every role is trusted with. */
  private void checkOtherClusters() throws SQLException {
    for (String role :
        link.list(
            """
            SELECT DISTINCT usename FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
            WHERE %s AND slot_name <> ? AND usename <> session_user
              AND NOT current_setting('is_superuser')::bool
            """
                .formatted(ClusterName.IS_SLOT),
            row -> row.getString(1),
            Slot.of(link).name())) {
      need(
          false,
          "another cluster follows this database as " + role,
          "give both clusters that role");
    }
  }

  private void checkPublication(PostgresUrl url, TableFilter filter) throws SQLException {
    CatalogReader reader = CatalogReader.withoutZones(link, filter);
    ServerCatalog server = reader.read();
    reader.misfits().forEach(misfit -> need(!misfit.isRefused(), misfit.what(), misfit.advice()));
    String role = Link.quote(url.user());
    need(
        holds(MAY_USE_PLPGSQL),
        "the role cannot use PL/pgSQL",
        "CREATE EXTENSION IF NOT EXISTS plpgsql; GRANT USAGE ON LANGUAGE plpgsql TO %s;"
            .formatted(role));
    need(
        !hasMoreToCreate(server) || holds("has_database_privilege(current_database(), 'CREATE')"),
        "the role cannot create a publication or a schema",
        "GRANT CREATE ON DATABASE %s TO %s;".formatted(Link.quote(url.database()), role));
    for (String name :
        link.list(
            OTHERS_PUBLICATIONS,
            row -> row.getString(1),
            link.cluster().publication(),
            ReplicaIdentity.INDEX.publication,
            ReplicaIdentity.WHOLE_ROW.publication)) {
      need(
          false,
          "the role does not own the publication " + name,
          "ALTER PUBLICATION %s OWNER TO %s;".formatted(name, role)
              + (name.equals(link.cluster().publication())
                  ? UnpublishFunction.handingOver(link, role)
                  : ""));
    }
    Rights own = server.rights(server.database().self());
    Collection<Relation> tables = server.tables().values();
    if (!tables.isEmpty()
        && tables.stream()
            .noneMatch(
                table -> own.actsAs(table.owner()) || server.published(table.oid()) != null)) {
      need(
          false,
          "the role owns no table, so it can publish none",
          "GRANT %s TO %s;".formatted(nameOf(server, tables.iterator().next().owner()), role));
    }
  }

  /** The publication, or the function for the owners who do not own that. */
  private boolean hasMoreToCreate(ServerCatalog server) {
    Publication publication = server.publication();
    return publication == null
        || (server.schemas().values().stream()
                .noneMatch(schema -> schema.name().equals(UnpublishFunction.schema(link)))
            && TableVerdict.afterSetUp(server).stream()
                .flatMap(
                    verdict ->
                        verdict instanceof Followable table
                            ? table.leaves().stream()
                            : Stream.empty())
                .anyMatch(
                    leaf -> !server.rights(leaf.table().owner()).actsAs(publication.owner())));
  }

  private static String nameOf(ServerCatalog server, long role) {
    return Link.quote(Objects.requireNonNull(server.roles().get(role)).name());
  }

  private boolean holds(String condition) throws SQLException {
    return link.one("SELECT " + condition, row -> row.getBoolean(1));
  }

  private void need(boolean isMet, String what, String remedy) {
    if (!isMet) {
      lacks.add(new Lack(what, remedy));
    }
  }
}
