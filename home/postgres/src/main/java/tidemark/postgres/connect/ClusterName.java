package tidemark.postgres.connect;

import java.sql.SQLException;
import java.util.List;

/**
 * Tells apart the clusters in front of one database, each of which has its own publication and
 * slot. Different releases find each other by these names, so their forms must not change: see
 * journal/workings/shared-formats.md.
 *
 * @param text empty for the cluster without a name
 */
public record ClusterName(String text) {
  public static final ClusterName NONE = new ClusterName("");

  /** Of a row of {@code pg_publication}, under any search path: whether it is some cluster's. */
  public static final String IS_PUBLICATION =
      "pubname OPERATOR(pg_catalog.~) '^tidemark(_cluster_[a-z0-9_]+)?$'";

  /** Of a row of {@code pg_replication_slots}: whether it is some cluster's, of this database. */
  public static final String IS_SLOT =
      "database = current_database() AND slot_name ~ ('^tidemark_(.+_)?' || datoid || '$')";

  /** Throws {@link IllegalArgumentException}, with a message for the user, if it is malformed. */
  public ClusterName {
    if (!text.matches("([a-z0-9][a-z0-9_-]{0,29})?")) {
      throw new IllegalArgumentException(
          "a cluster's name is up to 30 lower-case letters, digits, hyphens and underscores, and starts with a letter or a digit");
    }
    // A slot's name can have no hyphen.
    text = text.replace('-', '_');
  }

  public String publication() {
    return text.isEmpty() ? "tidemark" : "tidemark_cluster_" + text;
  }

  /** The empty publication whose comment lists what the cluster has taken out. */
  public String takeOutPublication() {
    return text.isEmpty() ? "tidemark_taken_out" : "tidemark_taken_out_" + text;
  }

  /** The database's id follows it. */
  public String slotPrefix() {
    return text.isEmpty() ? "tidemark_" : "tidemark_" + text + "_";
  }

  /** The publications of the clusters that are set up beside the link's own. */
  public static List<String> othersAt(Link link) throws SQLException {
    return link.list(
        "SELECT pubname FROM pg_publication WHERE pubname <> ? AND %s ORDER BY 1"
            .formatted(IS_PUBLICATION),
        row -> row.getString(1),
        link.cluster().publication());
  }
}
