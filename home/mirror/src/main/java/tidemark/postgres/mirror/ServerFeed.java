package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.postgres.admin.Keeper;
import tidemark.postgres.admin.PlannedStop;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Requirements.Lack;
import tidemark.postgres.admin.Restores;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.admin.TakeOutCopies;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.postgres.stream.Assembler;
import tidemark.postgres.stream.ChangeStream;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;

/** A real server's feed. */
final class ServerFeed implements Feed {
  /** The keeper begins with a whole reading of the catalog, which would hold up the first seals. */
  private static final Duration KEEPERS_DELAY = Duration.ofMillis(500);

  private final MirrorSettings settings;
  private final String streamName;
  private final LongAdder looks;
  private final Keeper keeper;
  private final Supplier<Catalog> sealed;
  private final AdvanceReading advance;

  /** Null unless the present link was made in advance. */
  private AdvanceReading.@Nullable Ready ready;

  private @Nullable CatalogReader catalog;
  private @Nullable Link catalogLink;

  ServerFeed(
      MirrorSettings settings,
      String streamName,
      LongAdder looks,
      Restores restores,
      Supplier<Catalog> sealed,
      AdvanceReading advance) {
    this.advance = advance;
    this.sealed = sealed;
    this.settings = settings;
    this.streamName = streamName;
    this.looks = looks;
    keeper =
        new Keeper(
            settings.url(),
            settings.filter(),
            restores,
            settings.plannedStop(),
            settings.takeOutList());
    keeper.start(advance.isReady() ? KEEPERS_DELAY : Duration.ZERO);
  }

  @Override
  public Link connect(PostgresUrl url) throws SQLException, InterruptedException {
    ready = advance.take();
    if (ready == null) {
      return Link.open(url);
    }
    catalogLink = ready.link();
    catalog = ready.reader();
    catalog.turnToSites(Definitions.of(sealed.get()));
    catalogLink.dialSiblingsAhead(HeartbeatSender.LANES);
    return catalogLink;
  }

  @Override
  public boolean hasStoodSince(ServerCatalog reading, long position) {
    return ready != null
        && ready.position() <= position
        && ready.fingerprint().equals(reading.fingerprint());
  }

  @Override
  public List<Lack> lacks(Link link) throws SQLException {
    PlannedStop stop = settings.plannedStop();
    if (stop.isOn() && !link.one("SELECT pg_is_in_recovery()", row -> row.getBoolean(1))) {
      stop.onServer(link.serverStart());
    }
    if (stop.forbidsSlot()) {
      return List.of(PlannedStop.UPGRADE);
    }
    // A leader that had gone on would not have asked again either.
    return ready != null && ready.isFit() ? List.of() : Requirements.toFollow(link);
  }

  @Override
  public ServerCatalog readCatalog(Link link) throws SQLException {
    return readerOn(link).read();
  }

  private CatalogReader readerOn(Link link) {
    if (catalog == null || !link.equals(catalogLink)) {
      catalog = new CatalogReader(link, settings.filter(), Definitions.of(sealed.get()));
      catalogLink = link;
    }
    return catalog;
  }

  @Override
  public Stream open(Link link, Slot slot, long position) throws SQLException {
    // The first seal must not go by an old list.
    new TakeOutCopies(settings.takeOutList()).read(link);
    CatalogReader reader = readerOn(link);
    List<Long> grounds = slot.grounds();
    ChangeStream stream =
        ChangeStream.open(
            settings.url(),
            streamName,
            slot.name(),
            position,
            new Assembler(settings.limits(), keeper.largeTables()::rows, keeper::rest));
    try {
      return new ServerSource(link, slot, grounds, stream, reader, keeper, looks);
    } catch (SQLException | RuntimeException e) {
      stream.close();
      throw e;
    }
  }

  @Override
  public Slot.Usage usage() {
    return keeper.usage();
  }

  @Override
  public @Nullable String denied() {
    return keeper.denied();
  }

  @Override
  public List<TableFilter.Misfit> misfits() {
    return keeper.misfits();
  }

  @Override
  public @Nullable String holdup() {
    return keeper.holdup();
  }

  @Override
  public void close() {
    keeper.close();
  }
}
