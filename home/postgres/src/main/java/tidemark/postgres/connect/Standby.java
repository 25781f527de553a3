package tidemark.postgres.connect;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Lets any thread have one host looked at now, for as long as that is a standby which answers. */
final class Standby {
  /** One that takes longer counts as out of reach, until it answers. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Machine machine;
  private CompletableFuture<Boolean> asked = new CompletableFuture<>();
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>();
  private List<CompletableFuture<Boolean>> served = List.of();
  private boolean isStandby;
  private boolean isLooking;
  private long beganNanos;

  Standby(Machine machine) {
    this.machine = machine;
  }

  /** Completes once the {@link Succession} has had a look that began after this call. */
  synchronized CompletableFuture<Boolean> ask() {
    if (!isStandby || (isLooking && machine.nowNanos() - beganNanos > PATIENCE_NANOS)) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> question = new CompletableFuture<>();
    waiting.add(question);
    asked.complete(true);
    return question.completeOnTimeout(false, 2 * PATIENCE_NANOS, TimeUnit.NANOSECONDS);
  }

  synchronized void beginLook() {
    isLooking = true;
    beganNanos = machine.nowNanos();
    asked = new CompletableFuture<>();
    served = waiting;
    waiting = new ArrayList<>();
  }

  synchronized void endLook(boolean foundStandby) {
    isLooking = false;
    isStandby = foundStandby;
    served.forEach(question -> question.complete(true));
    if (!foundStandby) {
      waiting.forEach(question -> question.complete(true));
      waiting.clear();
    }
  }

  /** Until the next look is due or is asked for. */
  void rest(Duration period) throws InterruptedException {
    CompletableFuture<Boolean> question;
    synchronized (this) {
      question = asked;
    }
    machine.await(question, period);
  }
}
