package tidemark.postgres.seal;

import java.sql.SQLException;
import java.util.function.LongConsumer;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.stream.StreamedCommit;

/** The mirrored tables, as a seal sees them. */
public interface Target {
  /** That of the catalog by which the tables are kept. */
  Fingerprint fingerprint();

  /**
   * Reads the catalog anew, and lets go of the tables that the stream may not have kept current.
   *
   * @param isLast whether the next seal follows with no further heartbeat. Every table that has
   *     changed in any way must then go, since its catalog may be newer than its rows.
   */
  void readCatalog(boolean isLast) throws SQLException;

  /**
   * Gives whether so much has gathered, ending with changes of this commit, that it may be worth a
   * seal.
   */
  boolean apply(StreamedCommit commit);

  /** That of the last seal, durable or not. */
  long closedTs();

  ResumePoint place();

  /** Runs a task once every seal that has been stored would outlast a loss of power. */
  default void onceSynced(Runnable task) {
    task.run();
  }

  /** Stores all that was applied, and later gives the closed timestamp once it is durable. */
  void seal(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException;

  /**
   * Seals likewise after the commit that was just applied, if that is worthwhile and safe.
   * PostgreSQL shows every commit so far, and its catalog had the {@link #fingerprint} after the
   * last of them that changed it.
   *
   * @return whether it did
   */
  boolean maybeSealEarly(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException;

  /**
   * Seals at a heartbeat that may be older than the catalog, without serving the tables on which
   * that could bear.
   *
   * @return whether it could
   */
  boolean maybeSealLate(long ts, int commits, ResumePoint place, LongConsumer onDurable)
      throws InterruptedException;
}
