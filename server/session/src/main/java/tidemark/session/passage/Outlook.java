package tidemark.session.passage;

import org.jspecify.annotations.Nullable;
import tidemark.passthrough.wire.Awaited;
import tidemark.session.text.Traits;

/** Where a session will stand in PostgreSQL, once all that it has sent has run without an error. */
final class Outlook {
  /** The last {@code BEGIN} that was sent, which may fail for as long as it has no answer. */
  private enum Begin {
    ANSWERED,
    IN_THIS_GROUP,
    IN_EARLIER_GROUP
  }

  private final Awaited<?> awaited;
  private Begin begin = Begin.ANSWERED;
  private boolean isInGroup;
  private boolean isInTransaction;
  private boolean mayRunAlone;

  Outlook(Awaited<?> awaited) {
    this.awaited = awaited;
  }

  /** Whether PostgreSQL has yet to be sent the end of a group. */
  boolean isInGroup() {
    return isInGroup;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  /** Whether a statement may commit unasked, as it does if an earlier group's BEGIN fails. */
  boolean mayRunAlone() {
    return mayRunAlone;
  }

  void beginGroup() {
    isInGroup = true;
    begin = begin == Begin.ANSWERED || awaited.isEmpty() ? Begin.ANSWERED : Begin.IN_EARLIER_GROUP;
    mayRunAlone &= !awaited.isEmpty();
  }

  /** A Query that is skipped ends nothing. */
  void endGroup() {
    isInGroup = awaited.skips();
  }

  /** PostgreSQL turns out to be still in a group if it skips messages, or has ignored a Sync. */
  void reopenGroupIf(boolean isOpen) {
    isInGroup |= isOpen;
  }

  /**
   * @param traits null for a forgotten portal, which may be that of a {@code COMMIT}
   */
  void onRun(@Nullable Traits traits) {
    if (traits == null) {
      mayRunAlone = true;
      return;
    }
    isInTransaction = traits.leavesOpen(isInTransaction);
    begin = traits.leavesOpen(false) ? Begin.IN_THIS_GROUP : begin;
    mayRunAlone |= traits.mayHideStatements || (begin == Begin.IN_EARLIER_GROUP && !traits.isInert);
  }

  /** A transaction has been handed over, or PostgreSQL has said where the session stands. */
  void expect(boolean transaction) {
    isInTransaction = transaction;
  }

  void clear() {
    isInGroup = false;
    isInTransaction = false;
  }
}
