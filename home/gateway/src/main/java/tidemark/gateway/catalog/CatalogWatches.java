package tidemark.gateway.catalog;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.Scheduler;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.pgclient.effects.GraphKeeper;
import tidemark.postgres.catalog.NamePatterns;
import tidemark.postgres.connect.PostgresUrl;

/** A {@link CatalogWatch} for each database that sessions use. */
public final class CatalogWatches implements AutoCloseable {
  /** Less than the 5 s for which DROP DATABASE waits for a database's connections to end. */
  public static final long OTHERS_IDLE_NANOS = 2 * Scheduler.SECONDS;

  private static final long IDLE_NANOS = 60 * Scheduler.SECONDS;

  /** Home's role may have no right to connect to another database. */
  private static final long OTHERS_REST_NANOS = 10 * Scheduler.SECONDS;

  /** Each takes a connection while it is busy. */
  private static final int MAX_OTHERS = 8;

  public final CatalogWatch mirrored;

  private final Scheduler scheduler;
  private final PostgresUrl url;
  private final NamePatterns stateless;
  private final Executor othersThread;
  private final Map<String, CatalogWatch> others = new HashMap<>();

  /** For the databases beyond the limit. It never looks. */
  private final CatalogWatch blind;

  public CatalogWatches(
      GatewayThread scheduler, PostgresUrl url, NamePatterns stateless, Consumer<String> complain) {
    this.stateless = stateless;
    this.scheduler = scheduler;
    this.url = url;
    othersThread = scheduler.newWorker("pool-lookout-others");
    Executor thread = scheduler.newWorker("pool-lookout");
    mirrored =
        new CatalogWatch(
            scheduler, thread, new GraphKeeper(url, stateless), IDLE_NANOS, 0, complain);
    blind = watch(url.database());
    blind.rest(Long.MAX_VALUE);
  }

  public CatalogWatch of(String database) {
    if (database.equals(url.database())) {
      return mirrored;
    }
    return others.size() < MAX_OTHERS
        ? others.computeIfAbsent(database, this::watch)
        : others.getOrDefault(database, blind);
  }

  private CatalogWatch watch(String database) {
    GraphKeeper graphKeeper = new GraphKeeper(url.ofDatabase(database), stateless);
    return new CatalogWatch(
        scheduler, othersThread, graphKeeper, OTHERS_IDLE_NANOS, OTHERS_REST_NANOS, _ -> {});
  }

  /**
   * Call it many times a second.
   *
   * @param inUse the databases to which the pool has connections
   */
  public void tick(Supplier<Set<String>> inUse) {
    mirrored.tick();
    if (!others.isEmpty()) {
      others.values().forEach(CatalogWatch::tick);
      Set<String> used = inUse.get();
      others
          .entrySet()
          .removeIf(each -> each.getValue().isAsleep() && !used.contains(each.getKey()));
    }
  }

  /** Call it once the pool's thread has stopped. */
  @Override
  public void close() {
    mirrored.close();
    others.values().forEach(CatalogWatch::close);
  }
}
