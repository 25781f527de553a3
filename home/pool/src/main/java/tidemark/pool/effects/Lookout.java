package tidemark.pool.effects;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Keeps a {@link CatalogGraph} current, on a connection of its own. One thread uses it.
 *
 * <p>Hashing the catalog for each look would cost more than the writes that it serves. So a look is
 * a prepared statement that names every relation as a constant, which takes no lock, and has the
 * literal {@code 'now'}. PostgreSQL parses it again after any change to one of those relations, and
 * only then does the literal get a new value.
 */
public final class Lookout implements AutoCloseable {
  /** Tells one run of a server from any other, whatever the session's settings. */
  public static final String SERVER =
      "pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex')";

  /** What belongs to no relation, or to one that is new, has to be looked at. */
  private static final String LOOK =
      """
      SELECT pg_current_wal_insert_lsn()::text,
        (SELECT coalesce(sum(oid::int8), 0)::int8 FROM pg_class WHERE oid >= 16384),
        concat('now'::timestamptz, hash_array_extended(ARRAY(
          SELECT xmin FROM pg_proc WHERE oid >= 16384
          UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
          UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = 0
          UNION ALL SELECT xmin FROM pg_event_trigger), 0))
      WHERE true OR ARRAY[%s]::regclass[] IS NULL
      """;

  private static final String RELATIONS =
      """
      SELECT oid::int8, relpersistence <> 't' AND relkind IN ('r', 'p', 'v', 'm', 'f')
      FROM pg_class WHERE oid >= 16384 ORDER BY oid
      """;

  /**
   * What held at some moment during a look.
   *
   * @param position the end of the WAL, as PostgreSQL prints it
   * @param graph the same object for as long as the catalog's code is the same
   */
  public record Look(String server, String position, CatalogGraph graph) {}

  private record Sign(long relationSum, String rest) {}

  private record Seen(String position, Sign sign) {}

  private record Relation(long id, boolean isWatched) {}

  private final PostgresUrl url;
  private volatile @Nullable Link link;
  private String server = "";
  private String query = LOOK.formatted("");

  /** What a look gives while the graph is current. */
  private @Nullable Sign sign;

  private String hash = "";
  private CatalogGraph graph = new CatalogGraph();

  public Lookout(PostgresUrl url) {
    this.url = url;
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
      throw e;
    }
  }

  private Look lookOnce() throws SQLException {
    Link open = link;
    if (open == null) {
      link = open = Link.open(url);
      server = open.one("SELECT " + SERVER, row -> row.getString(1));
      sign = null;
    }
    Seen seen = see(open);
    if (!seen.sign.equals(sign)) {
      catchUp(open);
    }
    return new Look(server, seen.position, graph);
  }

  private Seen see(Link open) throws SQLException {
    return open.one(
        query, row -> new Seen(row.getString(1), new Sign(row.getLong(2), row.getString(3))));
  }

  /** The sign is taken before the hash, so that no change can fall between them. */
  private void catchUp(Link open) throws SQLException {
    List<Relation> relations =
        open.list(RELATIONS, row -> new Relation(row.getLong(1), row.getBoolean(2)));
    query =
        LOOK.formatted(
            relations.stream()
                .filter(Relation::isWatched)
                .map(relation -> "'" + relation.id + "'::regclass")
                .collect(Collectors.joining(",")));
    Sign now = see(open).sign;
    open.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    String newHash = open.one(GraphReader.HASH, row -> row.getString(1));
    if (!newHash.equals(hash)) {
      graph = GraphReader.read(open);
      hash = newHash;
    }
    open.execute("COMMIT");
    boolean watchesAll = now.relationSum == relations.stream().mapToLong(Relation::id).sum();
    sign = watchesAll ? now : null;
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
