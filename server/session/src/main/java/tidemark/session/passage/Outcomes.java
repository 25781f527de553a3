package tidemark.session.passage;

import tidemark.core.SqlException;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.Note;
import tidemark.session.text.Text;

/**
 * Decides what a client is told of the groups that PostgreSQL will not answer. One that may commit
 * is told that it was not applied only if it never left the node, or if home has refused that very
 * group or an earlier one or has never sent its commit. Otherwise it gets 08007.
 */
final class Outcomes {
  private final Awaited<Outbound.Sent> awaited;
  private final Outlook outlook;
  private final Settlement settlement;
  private final ReplyBuffer replies;

  /** How many groups have been answered through the present pipe. */
  private long answeredGroups;

  /** Whether home has said that PostgreSQL has ended the session before any commit was sent. */
  private boolean isUncommitted;

  Outcomes(
      Awaited<Outbound.Sent> awaited, Outlook outlook, Settlement settlement, ReplyBuffer replies) {
    this.awaited = awaited;
    this.outlook = outlook;
    this.settlement = settlement;
    this.replies = replies;
  }

  void onNewPipe() {
    answeredGroups = 0;
    isUncommitted = false;
  }

  void onUncommitted() {
    isUncommitted = true;
  }

  void onGroupAnswered() {
    answeredGroups++;
  }

  /** False if a group before the refused one has run, and home has had to drop its replies. */
  boolean coversAll(Note.Refused refusal) {
    return refusal.groupsRun() == answeredGroups;
  }

  /**
   * @param wasOpen false if nothing has left the node
   */
  Loss ofLoss(boolean wasOpen, Hold hold) {
    return Loss.of(wasOpen, settlement.hasConfirmedState() ? Hold.PIN : hold, stake());
  }

  /** The error with which a session ends for any other reason. */
  SqlException ofEnd(SqlException reason) {
    return !isUncommitted && stake() == Loss.Stake.COMMIT
        ? Loss.inDoubt(reason.getMessage())
        : reason;
  }

  private Loss.Stake stake() {
    if (replies.holdsCommit()) {
      return Loss.Stake.COMMIT;
    }
    boolean hasWritten = !settlement.isHarmless();
    boolean holdsWrites = hasWritten;
    for (Outbound.Sent sent : awaited.remarks()) {
      Text text = sent.text();
      boolean writes = text != null && !settlement.presumptions.isHarmless(text);
      hasWritten |= writes;
      holdsWrites = writes || (holdsWrites && !sent.onlyRollsBack());
      // An error may have had PostgreSQL skip the rollback, and a savepoint have mended that.
      if ((sent.mayCommit() || outlook.mayRunAlone())
          && (holdsWrites || (hasWritten && sent.commits()))) {
        return Loss.Stake.COMMIT;
      }
    }
    if (holdsWrites && outlook.isInGroup()) {
      return Loss.Stake.COMMIT;
    }
    return hasWritten ? Loss.Stake.WRITES : Loss.Stake.READS;
  }
}
