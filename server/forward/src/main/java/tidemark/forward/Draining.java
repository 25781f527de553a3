package tidemark.forward;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import tidemark.transport.loop.EventLoopScheduler;

/** The end of a node's forwarded requests, when it is asked to stop. */
final class Draining {
  private static final long LONGEST_NANOS = 5 * SECONDS;

  /** For the errors of those that did not finish to leave. */
  private static final long LAST_WORDS_NANOS = 500 * MILLIS;

  private static final long STEP_NANOS = 20 * MILLIS;

  private Draining() {}

  /** Blocks another thread than the given one, on which it calls the rest. */
  static void await(EventLoopScheduler thread, Supplier<Boolean> isBusy, Runnable abort) {
    waitWhile(thread, isBusy, LONGEST_NANOS);
    thread.execute(abort);
    waitWhile(thread, isBusy, LAST_WORDS_NANOS);
  }

  private static void waitWhile(EventLoopScheduler thread, Supplier<Boolean> isBusy, long nanos) {
    long deadlineNanos = thread.nowNanos() + nanos;
    while (thread.call(isBusy) && thread.nowNanos() < deadlineNanos) {
      LockSupport.parkNanos(STEP_NANOS);
    }
  }
}
