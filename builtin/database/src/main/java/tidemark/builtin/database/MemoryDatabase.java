package tidemark.builtin.database;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidemark.builtin.database.commit.BuiltInReplica;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.origin.Database;
import tidemark.store.replica.Replica;
import tidemark.store.rows.Environment;
import tidemark.store.rows.MemoryStorage;
import tidemark.store.rows.StoreLimits;

/** A database of one replica that keeps nothing and runs wholly on its scheduler. */
public final class MemoryDatabase {
  /** The replica's name. */
  public static final String NAME = "db-1";

  private MemoryDatabase() {}

  public static Database start(
      Scheduler scheduler, LongSupplier wallMicros, RandomGenerator random, Metrics metrics) {
    return start(NAME, Environment.on(scheduler, wallMicros, random), StoreLimits.DEFAULT, metrics);
  }

  public static Database start(
      String name, Environment environment, StoreLimits limits, Metrics metrics) {
    Replica replica = BuiltInReplica.of(name, environment, limits, metrics);
    AtomicLong nextIndex = new AtomicLong();
    Scheduler scheduler = environment.scheduler();
    replica.load(
        new MemoryStorage(),
        (entry, _) ->
            scheduler.execute(() -> replica.apply(nextIndex.getAndIncrement(), entry, true)));
    replica.onLeader(name);
    return replica;
  }
}
