package tidemark.check.run;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import tidemark.check.history.Event.Outcome;
import tidemark.check.history.Event.Write;
import tidemark.check.history.Recorder;

/** Sends bulk statements with no receipt beside them, since only those are run in pieces. */
final class Rewriter implements Client {
  /** In flight or in doubt, at all nodes together. The judge tries every order of them. */
  static final int MAX_OPEN = 3;

  private static final long PERIOD_US = 1_500_000;

  private final Workload workload;
  private final Grapevine grapevine;
  private final Recorder recorder;
  private final Semaphore open;

  Rewriter(RandomGenerator random, Grapevine grapevine, Recorder recorder, Semaphore open) {
    this.workload = new Workload(random);
    this.grapevine = grapevine;
    this.recorder = recorder;
    this.open = open;
  }

  @Override
  public void act(Session session) throws InterruptedException {
    // All send at the same moments, so that they collide, and results have time to be patched.
    TimeUnit.MICROSECONDS.sleep(PERIOD_US - recorder.nowUs() % PERIOD_US);
    if (open.tryAcquire()) {
      Write write = new Transaction(session, recorder, grapevine).alone(workload.rewrite());
      if (write.outcome() == Outcome.UNKNOWN) {
        TimeUnit.MICROSECONDS.sleep(write.sentUs() + Write.DOUBT_LIMIT_US - recorder.nowUs());
      }
      open.release();
    }
  }
}
