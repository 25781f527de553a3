package tidemark.cache;

import java.util.function.BooleanSupplier;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeClient;

/**
 * Notices that a node cannot reach home although its relay can. The log and the proofs go on
 * arriving, but it can neither write nor forward a read, so its clients should go to a neighbour.
 */
final class WayHome {
  private static final long QUIET_NANOS = 5 * Scheduler.SECONDS;

  /** Long enough for two pings to go unanswered, so that a busy link does not count. */
  private static final long BROKEN_NANOS = 15 * Scheduler.SECONDS;

  private final Scheduler scheduler;
  private final HomeClient home;
  private final BooleanSupplier hasFreshProof;
  private long provedSinceNanos;
  private boolean isPinging;
  private volatile boolean isBroken;

  WayHome(Scheduler scheduler, HomeClient home, BooleanSupplier hasFreshProof) {
    this.scheduler = scheduler;
    this.home = home;
    this.hasFreshProof = hasFreshProof;
    provedSinceNanos = scheduler.nowNanos();
    scheduler.repeat(Scheduler.SECONDS, this::look);
  }

  /** Any thread may ask. */
  boolean isBroken() {
    return isBroken;
  }

  private void look() {
    long nowNanos = scheduler.nowNanos();
    if (!hasFreshProof.getAsBoolean()) {
      provedSinceNanos = nowNanos;
    }
    long silenceNanos = nowNanos - Math.max(provedSinceNanos, home.repliedNanos());
    isBroken = silenceNanos > BROKEN_NANOS;
    if (silenceNanos > QUIET_NANOS && !isPinging) {
      isPinging = true;
      home.ping(Reply.of(_ -> isPinging = false, _ -> isPinging = false));
    }
  }
}
