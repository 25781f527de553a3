package tidemark.postgres.connect;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Lets any thread have one host looked at now, for as long as it answers and is a standby. */
final class Standby {
  /** One that takes longer counts as out of reach, until it answers. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Machine machine;
  private final ScheduledExecutorService timer;
  private CompletableFuture<Boolean> asked = new CompletableFuture<>();
  private CompletableFuture<Boolean> nextLook = new CompletableFuture<>();
  private CompletableFuture<Boolean> thisLook = new CompletableFuture<>();
  private boolean isWorthAsking;
  private boolean isLooking;
  private long beganNanos;

  Standby(Machine machine, ScheduledExecutorService timer) {
    this.machine = machine;
    this.timer = timer;
  }

  /** Completes once the {@link PrimaryChoice} has had a look that began after this call. */
  synchronized CompletableFuture<Boolean> ask() {
    if (!isWorthAsking || isSilent()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> look = nextLook;
    if (asked.complete(true)) {
      giveUpOnceSilent(look);
    }
    return look;
  }

  private boolean isSilent() {
    return isLooking && machine.nowNanos() - beganNanos >= PATIENCE_NANOS;
  }

  private synchronized void giveUpOnceSilent(CompletableFuture<Boolean> look) {
    if (isSilent()) {
      look.complete(false);
    } else if (!look.isDone()) {
      long leftNanos = PATIENCE_NANOS - (isLooking ? machine.nowNanos() - beganNanos : 0);
      var _ = timer.schedule(() -> giveUpOnceSilent(look), leftNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** One that has not ended goes on in this one. */
  synchronized void beginLook() {
    if (isLooking) {
      CompletableFuture<Boolean> unfinished = thisLook;
      var _ = nextLook.thenAccept(unfinished::complete);
    } else {
      beganNanos = machine.nowNanos();
    }
    isLooking = true;
    thisLook = nextLook;
    nextLook = new CompletableFuture<>();
    asked = new CompletableFuture<>();
  }

  synchronized void endLook(boolean canTell) {
    isLooking = false;
    isWorthAsking = canTell;
    thisLook.complete(true);
    if (!canTell) {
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
