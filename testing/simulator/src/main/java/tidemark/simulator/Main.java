package tidemark.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.simulator.routed.FallingBack;
import tidemark.simulator.routed.LostWays;
import tidemark.simulator.routed.RoutedRun;
import tidemark.simulator.sealing.Sealing;

/** Runs many seeds, or replays one. */
@Command(
    name = "tidemark simulate",
    sortOptions = false,
    showDefaultValues = true,
    description = "Runs simulated clusters through random faults, and checks every promise.")
public final class Main implements Callable<Integer> {
  private static final int PROGRESS_SEEDS = 5000;

  @Option(names = "--first", description = "The first seed.")
  long first = 1;

  @Option(names = "--seeds", description = "How many seeds to run.")
  long seeds = 1000;

  @Option(names = "--replay", paramLabel = "SEED", description = "Tell the story of one seed.")
  @Nullable Long replay;

  @Option(names = "--site-nodes", description = "Run five far sites of this many nodes each.")
  @Nullable Integer siteNodes;

  @Option(names = "--sealing", description = "Run a home that follows a model of PostgreSQL.")
  boolean isSealing;

  @Option(
      names = "--postgres",
      description = "Run sessions, the pool and the mirror in front of a model of PostgreSQL.")
  boolean isRouted;

  @Option(names = "--two-clusters", description = "Run two clusters in front of that model.")
  boolean hasTwoClusters;

  @Option(
      names = "--falling-back",
      description = "Stall that mirror under more reads than PostgreSQL has room for.")
  boolean isFallingBack;

  @Option(names = "--lost-link", description = "Have a site reach that home by a longer way.")
  boolean losesLink;

  @Option(names = "--lost-region", description = "Have it move to a second home.")
  boolean losesRegion;

  @Option(names = "--resumed", description = "Resume home from a snapshot of its memory.")
  boolean isResumed;

  @Option(names = "--threads", description = "How many seeds run at a time.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stop after this many failed seeds.")
  int maxFailures = 20;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private final AtomicLong started = new AtomicLong();
  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final Map<Long, String> failures = new ConcurrentSkipListMap<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Override
  public Integer call() {
    if (replay != null) {
      System.setProperty("simulator.log", "INFO");
      run(replay).forEach(Main::print);
      return 0;
    }
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(this::work);
      }
    }
    totals.forEach(Main::print);
    Map<String, List<Long>> byCause = new TreeMap<>();
    failures.forEach(
        (seed, cause) -> byCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(seed));
    byCause.forEach((cause, failed) -> System.out.println(cause + " in seeds " + failed));
    System.out.printf("%d passed, %d failed%n", totals.getOrDefault("runs", 0L), failures.size());
    return failures.isEmpty() ? 0 : 1;
  }

  private void work() {
    for (long index = started.getAndIncrement();
        index < seeds && failures.size() < maxFailures;
        index = started.getAndIncrement()) {
      long seed = first + index;
      if (index > 0 && index % PROGRESS_SEEDS == 0) {
        System.out.printf("at seed %d, %d failed%n", seed, failures.size());
      }
      try {
        run(seed).forEach((what, count) -> totals.merge(what, count, Long::sum));
      } catch (Promise.Broken e) {
        fail(seed, e.promise().name(), e.getMessage());
      } catch (RuntimeException | Error e) {
        fail(
            seed,
            e.getClass().getSimpleName(),
            e + " at " + Arrays.stream(e.getStackTrace()).limit(3).toList());
      }
    }
  }

  private Map<String, Long> run(long seed) {
    if (isFallingBack) {
      return FallingBack.run(seed);
    }
    if (losesLink || losesRegion) {
      return losesLink ? LostWays.link(seed) : LostWays.region(seed);
    }
    if (isResumed) {
      return Simulation.runResumed(seed);
    }
    if (hasTwoClusters) {
      return RoutedRun.runWithTwoClusters(seed);
    }
    if (isRouted) {
      return RoutedRun.run(seed);
    }
    if (isSealing) {
      return Sealing.run(seed);
    }
    return siteNodes == null ? Simulation.run(seed) : Simulation.run(seed, siteNodes);
  }

  private void fail(long seed, String cause, @Nullable String detail) {
    failures.put(seed, cause);
    System.out.println("seed " + seed + ": " + detail);
  }

  private static void print(String what, long count) {
    System.out.printf("%,15d  %s%n", count, what);
  }
}
