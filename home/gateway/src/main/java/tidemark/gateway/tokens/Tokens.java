package tidemark.gateway.tokens;

import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.postgres.accord.Offsets;
import tidemark.sql.catalog.Origin;

/**
 * Makes tokens of positions in PostgreSQL's log. A restored or promoted server uses old positions
 * again, so one becomes a token only with the offset of the server that it came from.
 */
public final class Tokens {
  /** After this, the bound on staleness has every read reflect a write, whatever its token. */
  private static final long COVERED_NANOS = Promises.COVERED_NANOS;

  /** The session has been ended by then. */
  private static final long HOPELESS_NANOS = 10 * Scheduler.SECONDS;

  /** A position that is lower than one from this long ago has not just been overtaken. */
  private static final long OVERTAKEN_NANOS = Scheduler.SECONDS;

  private static final long RETRY_NANOS = 10 * Scheduler.MILLIS;

  private final Scheduler scheduler;
  private final Timeline timeline;
  private final Offsets offsets;
  private final ObjLongConsumer<String> padLog;
  private long highest;

  /** Of those that this node has foreseen, or that a cache has had from any. */
  private long highestIssued;

  // The furthest that a server's log is known to have come, and when that was last news.
  private String furthestServer = "";
  private long furthest;
  private long furthestNanos;

  /** The end of the log while that is known to be short of the furthest, and otherwise 0. */
  private long shortAt;

  /**
   * @param padLog has a server's log grow to a position, unless it is there already
   */
  public Tokens(
      Scheduler scheduler, Timeline timeline, Offsets offsets, ObjLongConsumer<String> padLog) {
    this.offsets = offsets;
    this.padLog = padLog;
    this.scheduler = scheduler;
    this.timeline = timeline;
  }

  /** The next server's log is padded to it, if that is a little short. */
  public void onIssued(long token) {
    highestIssued = Math.max(highestIssued, token);
    offsets.onTimestamp(token);
  }

  /** The highest timestamp that is known to have been made, by any home node. */
  public long highestKnown() {
    return Math.max(Math.max(highest, highestIssued), timeline.closedTs());
  }

  /** Whether the home nodes have agreed on the server's offset. */
  public boolean knows(String server) {
    return offsets.agreed(server) != 0;
  }

  /** What covers every commit before a position, and no more; 0 unless it knows the server. */
  public long exactly(String server, long position) {
    long offset = offsets.agreed(server);
    return offset == 0 ? 0 : position + offset + 1;
  }

  /** 0 unless it {@link #knows} the server. */
  public long of(String server, long position) {
    long token = exactly(server, position);
    if (token == 0) {
      return 0;
    }
    if (server.equals(furthestServer)) {
      follow(position);
    } else {
      turnTo(server, position, highestIssued - token);
    }
    highest = Math.max(token + furthest - position, timeline.closedTs() + 1);
    offsets.onTimestamp(highest);
    return highest;
  }

  /** It may have lost the end of its log before this node met it. */
  private void turnTo(String server, long position, long lostBytes) {
    furthestServer = server;
    advance(position);
    if (lostBytes > 0 && lostBytes <= Offsets.MAX_PADDED_BYTES) {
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
      advance(position);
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

  private void advance(long position) {
    furthest = position;
    furthestNanos = scheduler.nowNanos();
    shortAt = 0;
  }

  private void pad(long position) {
    shortAt = Math.max(shortAt, position);
    furthestNanos = scheduler.nowNanos();
    padLog.accept(furthestServer, furthest);
  }

  /**
   * Gives one at once if it can. Otherwise it waits until the server's offset is agreed, or nothing
   * has been sealed for so long that no token is needed. It may give none.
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

  /**
   * On a new server, a token of the old one's may be ahead until its offset is agreed. The log is
   * padded to one that a direct writer can have taken just before a crash.
   */
  public boolean isAhead(long token, String server, long position) {
    long newest = of(server, position);
    long origin = exactly(server, 0);
    if (newest != 0 && origin != 0 && token > newest && mayPrecedeCrash(server, token - origin)) {
      furthest = Math.max(furthest, token - origin);
      pad(position);
      return false;
    }
    long leeway = offsets.mayAwaitOthersPadding() ? Offsets.MAX_PADDED_BYTES : 0;
    return newest != 0 && token > Math.max(newest + leeway, highestIssued);
  }

  private boolean mayPrecedeCrash(String server, long position) {
    long recovered = offsets.recoveredPosition(server);
    return recovered != 0 && position <= recovered + Offsets.MAX_PADDED_BYTES;
  }

  /**
   * Whether it is beyond what this node can foresee, though it may be good. A snapshot that covers
   * it would seem to cover later writes too.
   */
  public boolean isUnforeseen(long token, String server, long position) {
    long newest = of(server, position);
    return newest == 0
        ? token - foreseen(server, position) > Origin.LEAP / 2
        : token > Math.max(newest, highestIssued);
  }

  private long foreseen(String server, long position) {
    return Math.max(position + offsets.propose(server, position), timeline.closedTs()) + 1;
  }

  private final class Wait {
    private final String server;
    private final long position;
    private final LongConsumer then;
    private final long startNanos = scheduler.nowNanos();
    private long closedTs = timeline.closedTs();
    private long closedNanos = startNanos;

    Wait(String server, long position, LongConsumer then) {
      this.server = server;
      this.position = position;
      this.then = then;
    }

    void retry() {
      long foreseen = foreseen(server, position);
      long nowNanos = scheduler.nowNanos();
      if (closedTs != timeline.closedTs()) {
        closedTs = timeline.closedTs();
        closedNanos = nowNanos;
      }
      long token = of(server, position);
      if (token != 0) {
        then.accept(token);
      } else if (nowNanos - closedNanos > COVERED_NANOS) {
        // Any token covers the write by now, but only one that rises keeps it from an open
        // snapshot.
        onIssued(foreseen);
        then.accept(foreseen);
      } else if (nowNanos - startNanos < HOPELESS_NANOS) {
        scheduler.schedule(RETRY_NANOS, this::retry);
      }
    }
  }
}
