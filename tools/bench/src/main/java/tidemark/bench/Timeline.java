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
import tidemark.bench.report.Bulletin;
import tidemark.bench.report.Report;
import tidemark.bench.report.Scoreboard;
import tidemark.bench.report.Second;
import tidemark.bench.report.Tally;
import tidemark.bench.report.Window;
import tidemark.bench.team.Team;

/** Follows a run second by second: collects each second's figures and shows them. */
final class Timeline implements AutoCloseable {
  private static final int WARM_FOR_SECONDS = 10;
  private static final double WARM_PERCENT_LOCAL = 99.95;
  private static final double WARM_DATABASE_READS_PER_THOUSAND = 2;

  /** Where each second is shown, for which sites, and how many seconds later. */
  record Display(PrintWriter out, List<String> sites, int delaySeconds) {}

  private final Generator generator;
  private final Team team;
  private final Scoreboard scoreboard;
  private final Display display;
  private final Callable<List<Node>> watched;
  private final long startNanos;
  private final Monitor monitor;
  private final List<String> phases = new ArrayList<>();

  Timeline(
      Generator generator,
      Team team,
      Scoreboard scoreboard,
      Display display,
      Monitor monitor,
      Callable<List<Node>> watched,
      long startNanos) {
    this.generator = generator;
    this.team = team;
    this.scoreboard = scoreboard;
    this.display = display;
    this.monitor = monitor;
    this.watched = watched;
    this.startNanos = startNanos;
  }

  /** Returns when the traffic begins. */
  void awaitStart() throws Exception {
    monitor.sample(watched.call());
    sleepUntil(0);
    monitor.sample(watched.call());
  }

  /** Waits for the current second to end. {@code onTheSecond} runs before the nodes are sampled. */
  void pass(String phase, Runnable onTheSecond) throws Exception {
    sleepUntil(length() + 1);
    List<Tally> tallies = generator.takeTallies();
    onTheSecond.run();
    phases.add(phase);
    publish(new Second(tallies, monitor.sample(watched.call())));
    int shown = length() - display.delaySeconds();
    if (shown > 0) {
      display
          .out()
          .printf(
              Locale.ROOT,
              "%4d s %-7s %s%n",
              shown,
              phases.get(shown - 1),
              Report.progress(
                  scoreboard.window(shown - 1, shown), display.sites(), scoreboard.verdict()));
    }
  }

  private void publish(Second figures) {
    var bulletin =
        new Bulletin(length() - 1, figures, generator.verdict(), generator.errorExamples());
    scoreboard.add(team.seat().number(), bulletin);
    team.publish(bulletin);
  }

  /** Whether reads have stopped going home, and the caches have stopped fetching. */
  boolean isWarm() {
    Window recent = last(WARM_FOR_SECONDS);
    return recent.length() == WARM_FOR_SECONDS
        && recent.reads().percentLocal() >= WARM_PERCENT_LOCAL
        && !(recent.databaseReadsPerThousand() > WARM_DATABASE_READS_PER_THOUSAND);
  }

  boolean readsGoHome() {
    return last(2).reads().percentFrom("home") > 100 - WARM_PERCENT_LOCAL;
  }

  Window last(int seconds) {
    return scoreboard.window(length() - seconds, length());
  }

  int length() {
    return phases.size();
  }

  /**
   * Ends the run. What was in flight counts in the last second, so that the slowest are not lost.
   */
  List<Second> finish() throws InterruptedException {
    generator.finish();
    publish(new Second(generator.takeTallies(), List.of()));
    team.finish();
    return scoreboard.window(0, length()).seconds();
  }

  private void sleepUntil(int second) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime());
  }

  @Override
  public void close() {
    monitor.close();
  }
}
