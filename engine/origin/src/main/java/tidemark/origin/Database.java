package tidemark.origin;

/**
 * One replica of the database, as the rest of its node sees it. All calls and replies are on the
 * node's scheduler thread, and none blocks. It shows nothing that is not durable on a majority.
 */
public interface Database extends CommitLog, Snapshots, Writes {
  /** The SQLSTATE of a request that this replica cannot take now. Another one may. */
  String UNAVAILABLE = "57P03";
}
