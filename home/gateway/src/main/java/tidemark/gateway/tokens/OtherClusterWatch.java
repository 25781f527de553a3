package tidemark.gateway.tokens;

import tidemark.core.Reply;
import tidemark.pgclient.connection.ServerConnection;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.connect.ClusterName;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Looks for other clusters through sessions' connections, while PostgreSQL turns home's own role
 * away. Home nodes may agree on an offset among themselves only while they see none.
 */
public final class OtherClusterWatch {
  private final Offsets offsets;
  private final PostgresUrl url;
  private final String query;

  public OtherClusterWatch(Offsets offsets, PostgresUrl url) {
    this.offsets = offsets;
    this.url = url;
    query =
        "SELECT pubname FROM pg_catalog.pg_publication WHERE pubname OPERATOR(pg_catalog.<>) '%s' AND %s"
            .formatted(url.cluster().publication(), ClusterName.IS_PUBLICATION);
  }

  /** No transaction may be open. If the connection ends first, the task is not run. */
  public void maybeTake(ServerConnection connection, String server, Runnable then) {
    if (!connection.login.database().equals(url.database()) || !offsets.lacksSighting(server)) {
      then.run();
      return;
    }
    long beganNanos = url.machine().nowNanos();
    connection.ask(
        query,
        Reply.of(_ -> {}, _ -> then.run()),
        others -> {
          offsets.onSighting(server, beganNanos, !others.isEmpty());
          then.run();
        });
  }
}
