package tidemark.pool;

import java.util.function.LongConsumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;

/**
 * Makes tokens of positions in PostgreSQL's log. A restored or promoted server uses old positions
 * again, so one becomes a token only with the offset of the server that it came from.
 */
final class Tokens {
  /** After this, the bound on staleness has every read reflect a write, whatever its token. */
  private static final long COVERED_NANOS = 2_100 * Scheduler.MILLIS;

  private static final long RETRY_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Timeline timeline;
  private long highest;

  Tokens(Scheduler scheduler, Timeline timeline) {
    this.scheduler = scheduler;
    this.timeline = timeline;
  }

  /** Whether this replica has the server's offset. */
  boolean knows(String server) {
    return timeline.tokenOf(server, 0) != 0;
  }

  /** 0 unless it {@link #knows} the server. */
  long of(String server, long position) {
    long token = timeline.tokenOf(server, position);
    if (token == 0) {
      return 0;
    }
    highest = Math.max(token, timeline.closedTs() + 1);
    return highest;
  }

  /**
   * Gives one at once if it can. Otherwise it waits until the mirror has sealed on that server or
   * has emptied its catalog, and at most until no token is needed.
   */
  void await(String server, long position, LongConsumer then) {
    long token = of(server, position);
    if (token != 0) {
      then.accept(token);
    } else {
      new Wait(server, position, then).start();
    }
  }

  /** Whether PostgreSQL has to be asked if it has got as far as a token. */
  boolean doubts(long token) {
    return token > Math.max(highest, timeline.closedTs() + 1);
  }

  private final class Wait {
    private final String server;
    private final long position;
    private final LongConsumer then;
    private final long startNanos = scheduler.nowNanos();
    private boolean isOver;

    Wait(String server, long position, LongConsumer then) {
      this.server = server;
      this.position = position;
      this.then = then;
    }

    void start() {
      timeline.proveEmpty(Reply.of(token -> scheduler.execute(() -> end(token)), _ -> {}));
      scheduler.schedule(RETRY_NANOS, this::retry);
    }

    private void retry() {
      long token = of(server, position);
      if (token != 0) {
        end(token);
      } else if (scheduler.nowNanos() - startNanos > COVERED_NANOS) {
        end(timeline.closedTs() + 1);
      } else if (!isOver) {
        scheduler.schedule(RETRY_NANOS, this::retry);
      }
    }

    private void end(long token) {
      if (!isOver) {
        isOver = true;
        then.accept(token);
      }
    }
  }
}
