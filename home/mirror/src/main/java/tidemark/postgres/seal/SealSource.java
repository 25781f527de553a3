package tidemark.postgres.seal;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.StreamedCommit;

/** What a seal asks of PostgreSQL, and the time that passes. */
public interface SealSource {
  /** Any role can send a message like ours, but not in our transaction. */
  record Heartbeat(int xid, long mark) {
    boolean is(StreamedCommit commit) {
      return commit.xid() == xid && commit.mark() == mark;
    }
  }

  /**
   * A heartbeat that has been committed as durably as any write.
   *
   * @param position in the WAL, after all that preceded it and before its commit
   * @param taken names the {@link Demands} that were made before it was sent
   */
  record Beat(Heartbeat heartbeat, long position, long taken, long sentNanos) {}

  /**
   * The next in the order of sending, which need not be that of the WAL. The source sends them by
   * itself as they are demanded, so one may be on its way while another is being sealed. Null if
   * none comes soon, or a synchronous standby did not confirm it.
   */
  @Nullable Beat nextBeat(Demands demands) throws SQLException, InterruptedException;

  /** Null if no commit comes soon. Fails unless the stream is alive, harmless and this server's. */
  @Nullable StreamedCommit poll() throws SQLException, InterruptedException;

  /** Waits, and then fails as {@link #poll} would. */
  void pause(int millis) throws SQLException, InterruptedException;

  /**
   * The hash has every change of the catalog that {@link #poll} has told of and the snapshot shows.
   * The first snapshot after {@link #nextBeat} may date from just after that heartbeat.
   */
  Fingerprint.Sighting look(Fingerprint known) throws SQLException;

  /** Lets the server forget every commit before this one. Any thread may call it. */
  void confirm(Anchor anchor);

  long nanos();
}
