package tidemark.gateway.protocol;

import tidemark.gateway.connection.ServerConnection;
import tidemark.gateway.lending.StoppedProcesses;
import tidemark.gateway.lending.StoppedProcesses.Finding;

/**
 * Has a process examined once it has long owed an answer, and says when to give it up. It counts
 * ticks of a tenth of a second, so that a stall of home's own is no silence.
 */
final class Vigil {
  private static final int TICKS_BEFORE_ASKING = 25;
  private static final int TICKS_BEFORE_GIVING_UP = 38;

  /** A process is idle too if its answer is on the way. */
  private static final int TICKS_FOR_AN_ANSWER = 5;

  private final StoppedProcesses processes;
  private final ServerConnection connection;
  private long transfers;
  private long silentTicks;
  private long lastTick = Long.MAX_VALUE;
  private boolean hasAsked;

  Vigil(StoppedProcesses processes, ServerConnection connection) {
    this.processes = processes;
    this.connection = connection;
  }

  /** Call it at each tick at which an answer is owed. */
  boolean findsItStopped(boolean isInTransaction) {
    if (transfers != connection.transfers()) {
      transfers = connection.transfers();
      silentTicks = 0;
      lastTick = Long.MAX_VALUE;
      hasAsked = false;
    }
    if (++silentTicks >= TICKS_BEFORE_ASKING && !hasAsked) {
      hasAsked = true;
      long askedAt = transfers;
      processes.examine(connection, isInTransaction, finding -> onFinding(askedAt, finding));
    }
    return silentTicks >= lastTick;
  }

  private void onFinding(long askedAt, Finding finding) {
    if (askedAt == transfers) {
      hasAsked = finding != Finding.ASK_AGAIN;
      if (finding == Finding.UNREAD) {
        lastTick = Math.max(TICKS_BEFORE_GIVING_UP, silentTicks + TICKS_FOR_AN_ANSWER);
      }
    }
  }
}
