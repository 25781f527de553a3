package tidemark.postgres.connect;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Origin;

/**
 * Lets home nodes that cannot reach each other pass on a server's offset, through the names of
 * their connections to it. One that has missed two changes of server cannot work it out.
 */
public final class SharedOffset {
  private static final String HIGHEST =
      """
      SELECT split_part(application_name, ' ', 3)::int8 FROM pg_stat_activity
      WHERE usename = session_user AND datname = current_database()
        AND application_name ~ '^tidemark offset 1?[0-9]{1,18}$'
      ORDER BY 1 DESC LIMIT 1
      """;

  private volatile @Nullable Origin own;
  private volatile long heard;

  // On the watch's thread.
  private String heardOf = "";
  private @Nullable Link named;
  private long told;

  public void onStored(Origin origin) {
    own = origin;
  }

  /** The highest that was named at the last server on which this node had no seal, or 0. */
  public long heard() {
    return heard;
  }

  void exchangeOver(Link link) throws SQLException {
    Origin origin = own;
    String server = link.primary();
    if (origin == null || server.isEmpty()) {
      return;
    }
    String sealed = origin.definitions().serverStart();
    boolean isKnown = sealed.equals(server);
    long least = origin.walOffset() + (isKnown || sealed.isEmpty() ? 0 : Origin.LEAP);
    if (!link.equals(named) || least != told) {
      link.execute("SET application_name = 'tidemark offset " + least + "'");
      named = link;
      told = least;
    }
    if (!isKnown) {
      for (long highest : link.list(HIGHEST, row -> row.getLong(1))) {
        heard = server.equals(heardOf) ? Math.max(heard, highest) : highest;
        heardOf = server;
      }
    }
  }
}
