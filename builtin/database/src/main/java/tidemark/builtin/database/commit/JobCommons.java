package tidemark.builtin.database.commit;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;

/** What the jobs of one tenure share. */
final class JobCommons {
  private static final int MAX_JOBS = 1_024;

  final Environment environment;
  final StoreLimits limits;
  final LongAdder retries;
  final Reservation reservation;
  final Turns turns;

  /** The memory that all jobs hold. Any thread may use it. */
  final AtomicLong heldBytes = new AtomicLong();

  private int jobs;

  JobCommons(Environment environment, StoreLimits limits, LongAdder retries) {
    this.environment = environment;
    this.limits = limits;
    this.retries = retries;
    this.reservation = new Reservation(environment.sequencer());
    this.turns = new Turns(environment.sequencer());
  }

  boolean isFull() {
    return jobs >= MAX_JOBS;
  }

  void countIn() {
    jobs++;
  }

  void countOut() {
    jobs--;
  }
}
