package tidemark.postgres.connect;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Lets any thread have one host looked at now, for as long as that is a standby which answers. */
final class Standby {
  /** One that takes longer counts as out of reach, until it answers. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Machine machine;
  private final ScheduledExecutorService timer;
  private CompletableFuture<Boolean> asked = new CompletableFuture<>();
  private CompletableFuture<Boolean> nextLook = new CompletableFuture<>();
  private CompletableFuture<Boolean> thisLook = new CompletableFuture<>();
  private boolean isStandby;
  private boolean isLooking;
  private long beganNanos;

  Standby(Machine machine, ScheduledExecutorService timer) {
    this.machine = machine;
    this.timer = timer;
  }

  /** Completes once the {@link Succession} has had a look that began after this call. */
  synchronized CompletableFuture<Boolean> ask() {
    if (!isStandby || (isLooking && machine.nowNanos() - beganNanos > PATIENCE_NANOS)) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> look = nextLook;
    if (asked.complete(true)) {
      Runnable giveUp = () -> look.complete(false);
      var _ = timer.schedule(giveUp, 2 * PATIENCE_NANOS, TimeUnit.NANOSECONDS);
    }
    return look;
  }

  synchronized void beginLook() {
    isLooking = true;
    beganNanos = machine.nowNanos();
    thisLook = nextLook;
    nextLook = new CompletableFuture<>();
    asked = new CompletableFuture<>();
  }

  synchronized void endLook(boolean foundStandby) {
    isLooking = false;
    isStandby = foundStandby;
    thisLook.complete(true);
    if (!foundStandby) {
      nextLook.complete(true);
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
