package tidemark.gateway.tokens;

import java.util.function.LongConsumer;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.sql.catalog.Origin;

/**
 * Makes tokens of positions in PostgreSQL's log. A restored or promoted server uses old positions
 * again, so one becomes a token only with the offset of the server that it came from.
 */
public final class Tokens {
  /** After this, the bound on staleness has every read reflect a write, whatever its token. */
  private static final long COVERED_NANOS = 2_100 * Scheduler.MILLIS;

  /** The session has been ended by then. */
  private static final long HOPELESS_NANOS = 10 * Scheduler.SECONDS;

  /** A position that is lower than one from this long ago has not just been overtaken. */
  private static final long OVERTAKEN_NANOS = Scheduler.SECONDS;

  /** A server that lacks more of the log than this has been restored, and its tokens are void. */
  private static final long MAX_LOST_BYTES = 16 << 20;

  private static final long RETRY_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Timeline timeline;
  private long highest;

  /** Of those that this node has foreseen, or that a cache has had from any. */
  private long highestIssued;

  // The furthest that a server's log is known to have come, and when that was last news.
  private String furthestServer = "";
  private long furthest;
  private long furthestNanos;

  /** The end of the log while that is known to be short of the furthest, and otherwise 0. */
  private long shortAt;

  public Tokens(Scheduler scheduler, Timeline timeline) {
    this.scheduler = scheduler;
    this.timeline = timeline;
  }

  /** The next server's log is padded to it, if that is a little short. */
  public void onIssued(long token) {
    highestIssued = Math.max(highestIssued, token);
  }

  /** Whether this replica has the server's offset. */
  public boolean knows(String server) {
    return timeline.tokenOf(server, 0) != 0;
  }

  /** 0 unless it {@link #knows} the server. */
  public long of(String server, long position) {
    long token = timeline.tokenOf(server, position);
    if (token == 0) {
      return 0;
    }
    if (server.equals(furthestServer)) {
      follow(position);
    } else {
      turnTo(server, position, highestIssued - token);
    }
    highest = Math.max(token + furthest - position, timeline.closedTs() + 1);
    return highest;
  }

  /** What it adds to a position to make a token, or will once it has sealed there; or 0. */
  public long offsetAt(String server, long position) {
    if (position == 0 || !timeline.canMakeTokens()) {
      return 0;
    }
    long token = timeline.tokenOf(server, position);
    return (token != 0 ? token : timeline.foreseenToken(position)) - position;
  }

  /** A server that was replaced before any seal had the offset that its successor now has. */
  private void turnTo(String server, long position, long lostBytes) {
    furthestServer = server;
    consequences(position);
    if (lostBytes > 0 && lostBytes <= MAX_LOST_BYTES) {
      furthest += lostBytes;
      pad(position);
    }
  }

  /**
   * After one of its processes has crashed, a server has lost the end of its log, which tokens have
   * covered.
   */
  private void follow(long position) {
    if (position >= furthest) {
      consequences(position);
      return;
    }
    if (shortAt != 0 && position > shortAt) {
      // An open snapshot knows a later write only by its higher token.
      shortAt = position;
      furthest++;
    }
    if (scheduler.nowNanos() - furthestNanos > OVERTAKEN_NANOS) {
      pad(position);
    }
  }

  private void consequences(long position) {
    furthest = position;
    furthestNanos = scheduler.nowNanos();
    shortAt = 0;
  }

  private void pad(long position) {
    shortAt = Math.max(shortAt, position);
    furthestNanos = scheduler.nowNanos();
    timeline.padLog(furthestServer, furthest);
  }

  /**
   * Gives one at once if it can. Otherwise it waits until the mirror has sealed on that server or
   * has proved that no site reads, or has sealed nothing for so long that no token is needed. It
   * may give none.
   */
  public void await(String server, long position, LongConsumer then) {
    long token = of(server, position);
    if (token != 0) {
      then.accept(token);
    } else {
      new Wait(server, position, then).retry();
    }
  }

  /** Whether PostgreSQL has to be asked if it has got as far as a token. */
  public boolean doubts(long token) {
    return token > Math.max(highest, timeline.closedTs() + 1);
  }

  /** On a new server, a token of the old one's may be ahead until the mirror has sealed there. */
  public boolean isAhead(long token, String server, long position) {
    long newest = of(server, position);
    return newest != 0 && token > newest;
  }

  /**
   * Whether it has a higher offset than this replica can foresee. A snapshot that covers it would
   * seem to cover later writes too.
   */
  public boolean isUnforeseen(long token, String server, long position) {
    return !knows(server) && token - timeline.foreseenToken(position) > Origin.LEAP / 2;
  }

  private final class Wait {
    private final String server;
    private final long position;
    private final LongConsumer then;
    private final long startNanos = scheduler.nowNanos();
    private long closedTs = timeline.closedTs();
    private long closedNanos = startNanos;
    private boolean isAsking;
    private boolean isOver;

    Wait(String server, long position, LongConsumer then) {
      this.server = server;
      this.position = position;
      this.then = then;
    }

    void retry() {
      long nowNanos = scheduler.nowNanos();
      if (closedTs != timeline.closedTs()) {
        closedTs = timeline.closedTs();
        closedNanos = nowNanos;
      }
      // While the mirror seals on another server, no token covers the write.
      if (knows(server) || nowNanos - closedNanos > COVERED_NANOS) {
        end();
      } else if (!isOver && nowNanos - startNanos < HOPELESS_NANOS) {
        if (!isAsking) {
          isAsking = true;
          timeline.proveSilence(
              Reply.of(
                  _ -> scheduler.execute(this::end),
                  _ -> scheduler.execute(() -> isAsking = false)));
        }
        scheduler.schedule(RETRY_NANOS, this::retry);
      }
    }

    /**
     * Any token covers the write by now, but only one that rises keeps it from an open snapshot.
     */
    private void end() {
      if (!isOver) {
        isOver = true;
        long foreseen = timeline.foreseenToken(position);
        long token = of(server, position);
        if (token == 0) {
          onIssued(foreseen);
        }
        then.accept(token != 0 ? token : foreseen);
      }
    }
  }
}
