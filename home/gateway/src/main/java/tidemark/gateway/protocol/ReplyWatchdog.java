package tidemark.gateway.protocol;

import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.StoppedProcesses.Finding;
import tidemark.gateway.lending.StoppedProcesses.Watched;

/** Has a process examined once it has long owed an answer, and says when to give it up. */
final class ReplyWatchdog {
  private static final long ASKING_NANOS = 2_500 * Scheduler.MILLIS;
  private static final long GIVING_UP_NANOS = Promises.LAST_WAIT_NANOS - 300 * Scheduler.MILLIS;

  /** A process is idle too if its answer is on the way. */
  private static final long ANSWER_NANOS = 500 * Scheduler.MILLIS;

  /** The rest of a longer gap between ticks is a stall of home's own, and no silence. */
  private static final long LONGEST_TICK_NANOS = 400 * Scheduler.MILLIS;

  /** With the wait before it and another gateway's part, that frees a write's rows within 10 s. */
  private static final long MUTE_NANOS = Promises.LOCKS_NANOS - 6 * Scheduler.SECONDS;

  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final Watched process;
  private long transfers = -1;
  private long serversAnswers = -1;
  private long tickNanos;
  private long silentNanos;

  // Lengths of the silence.
  private long askAtNanos;
  private long giveUpAtNanos;
  private long serverHeardAtNanos;

  ReplyWatchdog(Scheduler scheduler, Watched process) {
    this.scheduler = scheduler;
    this.process = process;
  }

  /** Call it at each tick at which PostgreSQL is waited for. Says whether that is overdue. */
  boolean tick() {
    long nowNanos = scheduler.nowNanos();
    silentNanos += Math.min(nowNanos - tickNanos, LONGEST_TICK_NANOS);
    tickNanos = nowNanos;
    if (transfers != process.transfers()) {
      transfers = process.transfers();
      silentNanos = 0;
      askAtNanos = ASKING_NANOS;
      giveUpAtNanos = NEVER;
      serversAnswers = -1;
    }
    return silentNanos >= ASKING_NANOS;
  }

  /** Whether nothing at all comes from PostgreSQL, as behind a proxy that hangs. */
  boolean findsServerMute() {
    long answers = process.knock();
    if (answers != serversAnswers) {
      serversAnswers = answers;
      serverHeardAtNanos = silentNanos;
    }
    return silentNanos - serverHeardAtNanos >= MUTE_NANOS;
  }

  boolean findsItStopped(boolean isInTransaction) {
    if (silentNanos >= askAtNanos) {
      askAtNanos = NEVER;
      long askedAt = transfers;
      process.examine(isInTransaction, finding -> onFinding(askedAt, finding));
    }
    return silentNanos >= giveUpAtNanos;
  }

  private void onFinding(long askedAt, Finding finding) {
    if (askedAt == transfers) {
      switch (finding) {
        case UNREAD -> giveUpAtNanos = Math.max(GIVING_UP_NANOS, silentNanos + ANSWER_NANOS);
        case ASK_AGAIN -> askAtNanos = silentNanos;
        case UNKNOWN -> askAtNanos = silentNanos + silentNanos / 2;
        case MAY_BE_RUNNING -> {}
      }
    }
  }
}
