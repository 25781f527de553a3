package tidemark.postgres.seal;

import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Snapshot;
import tidemark.postgres.stream.Anchor;
import tidemark.postgres.stream.StreamedCommit;

/** What a seal asks of PostgreSQL, over one pair of connections, and the time that passes. */
public interface SealSource {
  /** Any role can send a message like ours, but not in our transaction. */
  record Heartbeat(int xid, long mark) {
    boolean is(StreamedCommit commit) {
      return commit.xid() == xid && commit.mark() == mark;
    }
  }

  /** Commits a heartbeat as durably as any write. Null if a synchronous standby did not confirm. */
  @Nullable Heartbeat beat() throws SQLException;

  /** Null if no commit comes soon. Fails unless the stream is alive, harmless and this server's. */
  @Nullable StreamedCommit poll() throws SQLException, InterruptedException;

  /** Waits, and then fails as {@link #poll} would. */
  void pause(int millis) throws SQLException, InterruptedException;

  Snapshot snapshot() throws SQLException;

  /** It may date from just after the last heartbeat, unless a snapshot has been taken since. */
  Fingerprint.Sighting look(Fingerprint known) throws SQLException;

  /** Lets the server forget every commit before this one. Any thread may call it. */
  void confirm(Anchor anchor);

  long nanos();
}
