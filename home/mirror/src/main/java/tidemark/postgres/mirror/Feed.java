package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.seal.SealSource;
import tidemark.postgres.stream.Preview;
import tidemark.postgres.stream.StreamWatcher;

/**
 * What the tables are fed with during one tenure: PostgreSQL's catalog, its publication and its
 * stream. The simulator makes these from its model.
 */
public interface Feed {
  /** One connection to the slot, with its heartbeats. */
  interface Stream extends SealSource, AutoCloseable {
    /** Fails if a connection that it makes in the background was refused. */
    default void awaitConnections() throws SQLException, InterruptedException {}

    /** It hears of nothing that has been read already. */
    void watch(StreamWatcher watcher);

    ServerCatalog readChangedCatalog() throws SQLException;

    /** The time of a seal, since 1970. */
    long takeMicros();

    Set<Tripwires.Stir> takeStirs();

    /** The next large transaction to have begun, or null. */
    @Nullable Preview pollPreview();

    /** Every transaction with an earlier id has ended before the last commit polled; or 0. */
    long horizon();

    @Override
    void close();
  }

  default Link connect(PostgresUrl url) throws SQLException, InterruptedException {
    return Link.open(url);
  }

  /**
   * Whether the catalog has been as in a reading ever since this place in the WAL. It errs to no.
   */
  default boolean hasStoodSince(ServerCatalog reading, long position) {
    return false;
  }

  /** What keeps the server from being followed. */
  List<Lack> lacks(Link link) throws SQLException;

  ServerCatalog readCatalog(Link link) throws SQLException;

  /**
   * It needs a {@link #readCatalog} over the same link, before or after. Position 0 is wherever the
   * slot stands.
   */
  Stream open(Link link, Slot slot, long position) throws SQLException;

  /** Any thread may call it. */
  Slot.Usage usage();

  /** What home lacks the right to do to the publication, or null. Any thread may call it. */
  @Nullable String denied();

  /** The patterns that do not do what they say. Any thread may call it. */
  default List<TableFilter.Misfit> misfits() {
    return List.of();
  }

  /** The standby for which the mirror lately waited, in words; or null. Any thread may call it. */
  @Nullable String holdup();

  /** Any thread may call it. */
  void close();
}
