package tidemark.bench;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import tidemark.bench.cluster.Monitor;
import tidemark.bench.cluster.Node;
import tidemark.bench.load.Generator;
import tidemark.bench.report.Report;
import tidemark.bench.report.Second;
import tidemark.bench.report.Tally;
import tidemark.bench.report.Window;

/** Follows a run second by second: collects each second's figures and shows them. */
final class Timeline implements AutoCloseable {
  private static final int WARM_FOR_SECONDS = 10;
  private static final double WARM_PERCENT_LOCAL = 99.95;
  private static final double WARM_DATABASE_READS_PER_THOUSAND = 2;

  private final Generator generator;
  private final List<String> sites;
  private final Callable<List<Node>> watched;
  private final PrintWriter out;
  private final long startNanos;
  private final Monitor monitor = new Monitor();
  private final List<Second> seconds = new ArrayList<>();

  Timeline(
      Generator generator,
      List<String> sites,
      Callable<List<Node>> watched,
      long startNanos,
      PrintWriter out) {
    this.generator = generator;
    this.sites = sites;
    this.watched = watched;
    this.startNanos = startNanos;
    this.out = out;
  }

  /** Returns when the traffic begins. */
  void awaitStart() throws Exception {
    monitor.sample(watched.call());
    sleepUntil(0);
    monitor.sample(watched.call());
  }

  /** Waits for the current second to end. {@code onTheSecond} runs before the nodes are sampled. */
  void pass(String phase, Runnable onTheSecond) throws Exception {
    sleepUntil(seconds.size() + 1);
    List<Tally> tallies = generator.takeTallies();
    onTheSecond.run();
    seconds.add(new Second(tallies, monitor.sample(watched.call())));
    out.printf(
        Locale.ROOT,
        "%4d s %-7s %s%n",
        seconds.size(),
        phase,
        Report.progress(last(1), sites, generator.verdict()));
  }

  /** Whether reads have stopped going home, and the caches have stopped fetching. */
  boolean isWarm() {
    Window recent = last(WARM_FOR_SECONDS);
    return recent.length() == WARM_FOR_SECONDS
        && recent.reads().percentLocal() >= WARM_PERCENT_LOCAL
        && !(recent.databaseReadsPerThousand() > WARM_DATABASE_READS_PER_THOUSAND);
  }

  int length() {
    return seconds.size();
  }

  /**
   * Ends the run. What was in flight counts in the last second, so that the slowest are not lost.
   */
  List<Second> finish() throws InterruptedException {
    generator.finish();
    seconds.add(seconds.removeLast().plus(new Second(generator.takeTallies(), List.of())));
    return seconds;
  }

  private Window last(int count) {
    return new Window(seconds).part(Math.max(0, seconds.size() - count), seconds.size());
  }

  private void sleepUntil(int second) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
  }

  @Override
  public void close() {
    monitor.close();
  }
}
