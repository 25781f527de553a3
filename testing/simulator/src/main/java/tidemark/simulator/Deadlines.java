package tidemark.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import tidemark.core.Scheduler;
import tidemark.testkit.SimNode;
import tidemark.testkit.World;

/**
 * Sees that all that a client sends in one write is answered in time. A pipeline may be of any
 * length, so its time starts again when one of its parts has been served, but not when one fails.
 */
final class Deadlines {
  static final long ANSWER_NANOS = 5 * Scheduler.SECONDS;

  /** How long news that home is still running a write may take to arrive and then to grow old. */
  private static final long NEWS_NANOS = 3 * Scheduler.SECONDS;

  private final World world;
  private final Map<UUID, Watch> writers = new HashMap<>();
  private final Set<Watch> waiting = new HashSet<>();

  Deadlines(World world) {
    this.world = world;
  }

  void onRunningAtHome(UUID transaction) {
    Watch watch = writers.get(transaction);
    if (watch != null) {
      watch.lastRunningNanos = world.nowNanos();
    }
  }

  /** A request whose node dies is never heard of again. */
  boolean allAnswered() {
    return waiting.stream().noneMatch(watch -> watch.node.isAlive());
  }

  /** One connection's deadline. */
  final class Watch {
    private final SimNode node;
    private final Object client;
    private long lastRunningNanos = -NEWS_NANOS;
    private long round;
    private boolean restarts;

    Watch(SimNode node, Object client) {
      this.node = node;
      this.client = client;
    }

    void onWrite(UUID transaction) {
      writers.put(transaction, this);
    }

    void start(boolean hasSeveralParts) {
      waiting.add(this);
      restarts = hasSeveralParts;
      checkAfter(ANSWER_NANOS, ++round);
    }

    void onProgress() {
      if (restarts) {
        start(true);
      }
    }

    void stop() {
      waiting.remove(this);
      restarts = false;
      round++;
    }

    /** A node that was paused meanwhile gets its time again. */
    private void checkAfter(long delayNanos, long watchedRound) {
      int resumes = node.resumeCount();
      node.schedule(
          delayNanos,
          () -> {
            if (round != watchedRound) {
              return;
            }
            boolean wasPaused = node.resumeCount() != resumes;
            Promise.ANSWER_IN_TIME.require(
                wasPaused || world.nowNanos() - lastRunningNanos < NEWS_NANOS,
                () -> "no answer to " + client);
            checkAfter(wasPaused ? ANSWER_NANOS : ANSWER_NANOS / 50, watchedRound);
          });
    }
  }
}
