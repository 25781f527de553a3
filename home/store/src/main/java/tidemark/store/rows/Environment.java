package tidemark.store.rows;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;

/**
 * The threads, clocks and randomness of a replica.
 *
 * @param sequencer runs one task at a time, in order
 * @param speculators run small statements for the sequencer when it is busy
 * @param writers run statements too large for the sequencer
 * @param readers run queries
 * @param copiers serve fetches and layouts, and help with bulk rewrites
 * @param folder moves bulk commits into storage
 * @param wallMicros microseconds since 1970; it may jump
 * @param nanos elapsed time; it may not
 * @param random used only by the sequencer
 */
public record Environment(
    Scheduler scheduler,
    Executor sequencer,
    Executor speculators,
    Workers writers,
    Workers readers,
    Workers copiers,
    Executor folder,
    LongSupplier wallMicros,
    LongSupplier nanos,
    RandomGenerator random) {

  /** Runs everything on the scheduler. */
  public static Environment on(Scheduler thread, LongSupplier wallMicros, RandomGenerator random) {
    Workers workers = thread::execute;
    return new Environment(
        thread,
        thread,
        thread,
        workers,
        workers,
        workers,
        thread,
        wallMicros,
        thread::nowNanos,
        random);
  }

  public Environment withSequencer(Executor other) {
    return new Environment(
        scheduler,
        other,
        speculators,
        writers,
        readers,
        copiers,
        folder,
        wallMicros,
        nanos,
        random);
  }
}
