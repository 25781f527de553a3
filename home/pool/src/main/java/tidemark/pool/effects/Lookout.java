package tidemark.pool.effects;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Keeps a {@link CatalogGraph} current, on a connection of its own. One thread uses it.
 *
 * <p>Hashing the catalog for each look would cost more than the writes that it serves. So triggers,
 * rules, policies and all else that belongs to a relation are watched by one of the {@link
 * Tripwires}, and hashed only when that has tripped.
 */
public final class Lookout implements AutoCloseable {
  /** Tells one run of a server from any other, whatever the session's settings. */
  public static final String SERVER =
      "pg_catalog.encode(pg_catalog.timestamptz_send(pg_catalog.pg_postmaster_start_time()), 'hex')";

  /** The literal gets a new value when a change to an operator has PostgreSQL parse it again. */
  private static final String LOOK =
      """
      SELECT %s, pg_current_wal_insert_lsn()::text, concat('now'::timestamptz, hash_array_extended(ARRAY(
        SELECT xmin FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = 0
        UNION ALL SELECT xmin FROM pg_event_trigger), 0)), %s
      """
          .formatted(Tripwires.RELATION_WIRE, Tripwires.ROUTINE_WIRE);

  /**
   * What held at some moment during a look.
   *
   * @param position the end of the WAL, as PostgreSQL prints it
   * @param graph the same object for as long as the catalog's code is the same
   * @param definedBy a position before which every relation had got its present definition
   */
  public record Look(String server, String position, CatalogGraph graph, String definedBy) {}

  private record Seen(boolean hasTripped, String position, String sign, boolean routinesStirred) {}

  private final PostgresUrl url;
  private volatile @Nullable Link link;
  private String server = "";
  private String sign = "";
  private String hash = "";
  private String definedBy = "";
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
    }
    Seen seen =
        open.one(
            LOOK,
            row ->
                new Seen(
                    row.getLong(1) != row.getLong(2) || !row.getBoolean(3),
                    row.getString(4),
                    row.getString(5),
                    row.getLong(6) != row.getLong(8)));
    if (seen.routinesStirred) {
      // One may have been made, run and dropped. A new graph says so, though it is like the last.
      hash = "";
    }
    if (seen.hasTripped || seen.routinesStirred || !seen.sign.equals(sign)) {
      catchUp(open);
      sign = seen.sign;
      definedBy = seen.position;
    }
    return new Look(server, seen.position, graph, definedBy);
  }

  private void catchUp(Link open) throws SQLException {
    open.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    String newHash = open.one(GraphReader.HASH, row -> row.getString(1));
    if (!newHash.equals(hash)) {
      graph = GraphReader.read(open);
      hash = newHash;
    }
    open.execute("COMMIT");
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
