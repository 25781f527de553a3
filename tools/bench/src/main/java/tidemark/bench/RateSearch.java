package tidemark.bench;

import java.util.Optional;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Window;

/**
 * Finds the highest rate of reads at which 99 in 100 succeed within 5 ms. It climbs in short steps
 * until a rate fails twice, and comes down in small ones until a rate holds for the whole time.
 */
final class RateSearch {
  private static final double UP = 1.2;
  private static final double DOWN = 0.95;
  private static final int STEP_SECONDS = 2;
  private static final int MAX_STEPS = 40;
  private static final int MAX_REST_SECONDS = 10;
  private static final double ALLOWED_SLOW = 0.01;

  /**
   * The reads that wait for their own writes are as many at any rate, so a low rate may just fail
   * where a higher one holds. Only a clear failure ends the climb.
   */
  private static final double ALLOWED_SLOW_IN_CLIMB = 0.03;

  /** A backlog this short is gone well within a second at half the rate. */
  private static final double CLEARED_MILLIS = 300;

  /** A server that falls behind shows first in how many reads end. */
  private static final double LEAST_ANSWERED = 0.95;

  /** The run that is being steered. */
  interface Run {
    /** Offers this rate at each site for a second. */
    void pass(double readsPerSecond) throws Exception;

    Window last(int seconds);
  }

  private final Run run;
  private final int sites;

  RateSearch(Run run, int sites) {
    this.run = run;
    this.sites = sites;
  }

  /** The run's last {@code seconds} are at the rate returned. Empty if no rate held. */
  Optional<Double> find(double from, int seconds) throws Exception {
    // The first climb may end on a compiler or a cache that has not met such a rate before.
    double rate = climb(climb(from) / UP);
    for (int step = 0; step < MAX_STEPS; step++) {
      rate *= DOWN;
      if (holds(rate, seconds, ALLOWED_SLOW)) {
        return Optional.of(rate);
      }
    }
    return Optional.empty();
  }

  /** Gives the first rate that fails. */
  private double climb(double from) throws Exception {
    double rate = from;
    for (int step = 0; step < MAX_STEPS && survives(rate); step++) {
      rate *= UP;
    }
    return rate;
  }

  /** One bad moment must not end the climb. */
  private boolean survives(double rate) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      if (holds(rate, STEP_SECONDS, ALLOWED_SLOW_IN_CLIMB)) {
        return true;
      }
    }
    return false;
  }

  private boolean holds(double rate, int seconds, double allowedSlow) throws Exception {
    double offered = rate * sites * seconds;
    for (int passed = 1; passed <= seconds; passed++) {
      run.pass(rate);
      if (slow(run.last(passed)) > offered * allowedSlow) {
        rest(rate);
        return false;
      }
    }
    Operations reads = run.last(seconds).reads();
    if (reads.count() >= offered * LEAST_ANSWERED && reads.percentSlow() <= 100 * allowedSlow) {
      return true;
    }
    rest(rate);
    return false;
  }

  /** Lets a backlog clear, so that it does not count against the next rate. */
  private void rest(double failedRate) throws Exception {
    for (int second = 0; second < MAX_REST_SECONDS; second++) {
      run.pass(failedRate / 2);

      if (run.last(1).reads().millisWithFailures(100) < CLEARED_MILLIS) {
        return;
      }
    }
  }

  private static double slow(Window window) {
    Operations reads = window.reads();
    return reads.count() == 0 ? 0 : reads.count() * reads.percentSlow() / 100;
  }
}
