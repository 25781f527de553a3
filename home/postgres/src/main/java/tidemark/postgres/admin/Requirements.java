package tidemark.postgres.admin;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Followable;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.ServerCatalog.Publication;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TableVerdict;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/** What the server and the role must provide. Checking changes nothing. */
public final class Requirements {
  /** Starts the {@code application_name} of every connection of ours. */
  private static final String OUR_NAME = "tidemark";

  /** An SQL condition: PostgreSQL could take the stream for a synchronous standby. */
  public static final String WRITES_WOULD_WAIT =
      "current_setting('synchronous_standby_names') ~* '[*]|%s-[0-9a-f]{8}'".formatted(OUR_NAME);

  public static final Lack SYNCHRONOUS_NAMES =
      new Lack(
          "synchronous_standby_names matches Tidemark's connection, so writes would wait for it",
          "list the real standbys by name in synchronous_standby_names, and reload");

  /** Before these releases the stream could silently omit a table that had just been published. */
  private static final Map<Integer, Integer> FIRST_SOUND_MINOR = Map.of(15, 13, 16, 9, 17, 5);

  /** Something that is missing, and how to provide it. */
  public record Lack(String what, String remedy) {
    @Override
    public String toString() {
      return what + ". To mend it: " + remedy;
    }
  }

  private final Link link;
  private final List<Lack> lacks = new ArrayList<>();

  private Requirements(Link link) {
    this.link = link;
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
  public static List<Lack> all(Link link, PostgresUrl url) throws SQLException {
    Requirements requirements = new Requirements(link);
    if (requirements.checkVersion()) {
      requirements.checkServer();
      requirements.checkReplication(url);
      requirements.checkPublication(url);
    }
    return requirements.lacks;
  }

  /** What publishing these tables will keep the application from doing, in whole sentences. */
  public static List<String> restrictions(ServerCatalog server, List<TableVerdict> verdicts) {
    Publication publication = server.publication();
    long publisher = publication == null ? server.database().self() : publication.owner();
    boolean hasVirtualColumns = server.database().serverVersion() >= 18_0000;
    List<String> restrictions = new ArrayList<>();
    restrictions.add(
        ("PostgreSQL refuses to make a published table UNLOGGED%s. It refuses its updates and"
                + " deletes from when it loses its key%s until Tidemark has unpublished it, which"
                + " takes up to 2 s after the commit. Send such a migration through Tidemark, or"
                + " begin it with ALTER PUBLICATION %s DROP TABLE name. Dynamic SQL, functions and"
                + " DROP INDEX CONCURRENTLY always need the latter.")
            .formatted(
                hasVirtualColumns ? ", or to SET EXPRESSION of a virtual column" : "",
                hasVirtualColumns
                    ? ", or gains a generated column under REPLICA IDENTITY FULL,"
                    : "",
                ServerCatalog.PUBLICATION));
    verdicts.stream()
        .filter(verdict -> verdict instanceof Followable)
        .map(verdict -> verdict.table().owner())
        .distinct()
        .filter(owner -> !server.rights(owner).actsAs(publisher))
        .map(owner -> Link.quote(Objects.requireNonNull(server.roles().get(owner)).name()))
        .forEach(
            owner ->
                restrictions.add(
                    "%1$s owns tables but not the publication, so sending its migrations through Tidemark does not help. To mend it: ALTER PUBLICATION %2$s OWNER TO %1$s;"
                        .formatted(owner, ServerCatalog.PUBLICATION)));
    return restrictions;
  }

  /** Whether its catalog can be read at all. */
  public static boolean isSupportedVersion(Link link) throws SQLException {
    return Integer.parseInt(link.setting("server_version_num")) >= 15_0000;
  }

  private boolean checkVersion() throws SQLException {
    int version = Integer.parseInt(link.setting("server_version_num"));
    int major = version / 10_000;
    int firstMinor = FIRST_SOUND_MINOR.getOrDefault(major, 0);
    boolean isSupported = isSupportedVersion(link);
    need(isSupported, "the server is PostgreSQL " + major, "upgrade it to 15 or later");
    need(
        version % 10_000 >= firstMinor,
        "this release of PostgreSQL can leave a newly published table's changes out of the stream",
        "update it to %d.%d or later".formatted(major, firstMinor));
    return isSupported;
  }

  private void checkServer() throws SQLException {
    need(!holds("pg_is_in_recovery()"), "the server is a standby", "give the primary's URL");
    need(
        link.setting("server_encoding").equals("UTF8"),
        "the database's encoding is not UTF8",
        "restore it into a database made with ENCODING 'UTF8'");
    need(
        link.setting("wal_level").equals("logical"),
        "wal_level is not logical",
        "ALTER SYSTEM SET wal_level = logical; -- then restart PostgreSQL");
    need(
        !link.setting("max_slot_wal_keep_size").equals("-1"),
        "max_slot_wal_keep_size is unlimited, so the slot could fill the disk while Tidemark is down",
        "ALTER SYSTEM SET max_slot_wal_keep_size = '10GB'; SELECT pg_reload_conf();");
    if (holds(WRITES_WOULD_WAIT)) {
      lacks.add(SYNCHRONOUS_NAMES);
    }
    need(
        !holds(
            """
            EXISTS (SELECT FROM pg_publication p WHERE pubname = '%s' AND (puballtables
              OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid)))
            """
                .formatted(ServerCatalog.PUBLICATION)),
        "the publication covers whole schemas, so a table without a key would refuse updates",
        "DROP PUBLICATION " + ServerCatalog.PUBLICATION + ";");
  }

  /** Managed services grant replication in ways of their own, so it is simply tried. */
  private void checkReplication(PostgresUrl url) throws SQLException {
    try {
      Link.openReplication(url, OUR_NAME, List.of()).close();
    } catch (SQLException e) {
      lacks.add(
          new Lack(
              "the role cannot open a replication connection (" + Link.describe(e) + ")",
              "42501".equals(e.getSQLState())
                  ? "ALTER ROLE " + Link.quote(url.user()) + " REPLICATION;"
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

  private void checkPublication(PostgresUrl url) throws SQLException {
    ServerCatalog server = CatalogReader.read(link, TableFilter.ALL);
    Publication publication = server.publication();
    String role = Link.quote(url.user());
    if (publication == null) {
      need(
          holds("has_database_privilege(current_database(), 'CREATE')"),
          "the role cannot create a publication",
          "GRANT CREATE ON DATABASE %s TO %s;".formatted(Link.quote(url.database()), role));
    } else {
      need(
          server.rights(server.database().self()).actsAs(publication.owner()),
          "the role does not own the publication",
          "ALTER PUBLICATION %s OWNER TO %s;".formatted(ServerCatalog.PUBLICATION, role));
    }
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
