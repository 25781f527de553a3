package tidemark.simulator.postgres;

import static tidemark.core.Scheduler.MILLIS;

import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.connect.Link;
import tidemark.postgres.mirror.Feed;
import tidemark.postgres.stream.StreamLimits;
import tidemark.testkit.SimNode;

/** The model's catalog, publication and stream, for one tenure of the shipped mirror. */
public final class ModelFeed implements Feed {
  private static final long KEEPING_NANOS = 200 * MILLIS;

  private final Postgres postgres;
  private final SimNode node;
  private final StreamLimits limits;
  private final String streamName;
  private Catalogs catalogs = new Catalogs();
  private @Nullable Link catalogLink;
  private boolean isClosed;

  public ModelFeed(Postgres postgres, SimNode node, StreamLimits limits, String streamName) {
    this.postgres = postgres;
    this.node = node;
    this.limits = limits;
    this.streamName = streamName;
    node.schedule(KEEPING_NANOS, this::publish);
  }

  /** Does the keeper's job. */
  private void publish() {
    if (isClosed) {
      return;
    }
    node.schedule(KEEPING_NANOS, this::publish);
    Server server = postgres.primary();
    Commit commit = server.begin();
    for (Table old : commit.contents.tables().values()) {
      if (old.heaps.stream().anyMatch(heap -> heap.published() == 0)) {
        Table table = old.copy();
        table.heaps.replaceAll(heap -> heap.published() == 0 ? heap.publishedBy(commit.xid) : heap);
        commit.alter(table);
      }
    }
    if (commit.contents.catalogVersion() == commit.xid
        && postgres.isUp()
        && !server.isMigrating()) {
      server.commit(commit, () -> {});
    }
  }

  @Override
  public List<Lack> lacks(Link link) {
    return List.of();
  }

  @Override
  public ServerCatalog readCatalog(Link link) throws SQLException {
    Catalogs reader = readerOn(link);
    OwnConnection connection = link.jdbc().unwrap(OwnConnection.class);
    return connection.ask(() -> reader.read(connection.server));
  }

  /** It answers as a follower would that had always just read the catalog in advance. */
  @Override
  public boolean hasStoodSince(ServerCatalog reading, long position) {
    Server server = postgres.primary();
    return reading.fingerprint().hash().equals(Catalogs.fingerprint(server))
        && server.wal.stream()
            .noneMatch(
                commit ->
                    commit.start >= position && commit.contents.catalogVersion() == commit.xid);
  }

  private Catalogs readerOn(Link link) {
    if (!link.equals(catalogLink)) {
      catalogs = new Catalogs();
      catalogLink = link;
    }
    return catalogs;
  }

  @Override
  public Stream open(Link link, Slot slot, long position) throws SQLException {
    OwnConnection connection = link.jdbc().unwrap(OwnConnection.class);
    Server.Slot modelled = connection.ask(() -> connection.server).slot(slot.name());
    if (modelled.position == null || modelled.holder != null) {
      throw new SQLException("the slot cannot be had", modelled.holder == null ? "42704" : "55006");
    }
    modelled.holderName = streamName;
    return new ModelStream(
        link, modelled, readerOn(link), limits, Math.max(position, modelled.position));
  }

  @Override
  public Slot.Usage usage() {
    return Slot.Usage.NONE;
  }

  @Override
  public @Nullable String denied() {
    return null;
  }

  @Override
  public @Nullable String holdup() {
    return null;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
