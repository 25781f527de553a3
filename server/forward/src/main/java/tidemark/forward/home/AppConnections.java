package tidemark.forward.home;

import static tidemark.core.Scheduler.MILLIS;
import static tidemark.core.Scheduler.SECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;

/** Keeps connections to the application between requests, but only for a moment. */
final class AppConnections {
  /**
   * Less than any usual server keeps one. A request that met the server's close could not be sent
   * again, since it might have run.
   */
  private static final long IDLE_NANOS = 500 * MILLIS;

  private static final long SHUNNED_NANOS = 5 * SECONDS;

  private final Scheduler scheduler;
  private final AppSockets sockets;

  /** The longest idle first. */
  private final ArrayDeque<AppConnection> idle = new ArrayDeque<>();

  private long shunnedUntilNanos;

  AppConnections(Scheduler scheduler, AppSockets sockets) {
    this.scheduler = scheduler;
    this.sockets = sockets;
    scheduler.repeat(IDLE_NANOS, this::closeOld);
  }

  /** Gives null if none can be had. */
  void take(Consumer<@Nullable AppConnection> then) {
    closeOld();
    for (AppConnection kept; (kept = idle.pollLast()) != null; ) {
      if (kept.isOpen()) {
        then.accept(kept);
        return;
      }
    }
    sockets.connect(
        channel -> {
          shunnedUntilNanos = channel == null ? scheduler.nowNanos() + SHUNNED_NANOS : 0;
          then.accept(channel == null ? null : new AppConnection(channel));
        });
  }

  /** Whether another home node is likelier to reach the application. */
  boolean hasLatelyFailed() {
    return scheduler.nowNanos() < shunnedUntilNanos;
  }

  void giveBack(AppConnection connection) {
    connection.serve(null);
    connection.idleSinceNanos = scheduler.nowNanos();
    idle.add(connection);
  }

  private void closeOld() {
    while (!idle.isEmpty() && scheduler.nowNanos() - idle.getFirst().idleSinceNanos > IDLE_NANOS) {
      idle.removeFirst().close();
    }
  }
}
