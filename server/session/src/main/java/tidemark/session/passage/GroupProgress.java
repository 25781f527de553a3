package tidemark.session.passage;

import tidemark.passthrough.wire.FramedMessage;

/**
 * How far the replies to one group have come. The next group is a new object. These are the moves
 * of its phase:
 *
 * <pre>
 * OPEN        to  IN_MESSAGE   the first piece of a long reply has gone to the client
 * IN_MESSAGE  to  OPEN         and the last
 * OPEN        to  IN_UPDATE    a reply to an update of {@link OwnSettings} within a Query
 * IN_UPDATE   to  OPEN         its CommandComplete
 * any         to  FAILED       an error
 * </pre>
 */
final class GroupProgress {
  private enum Phase {
    OPEN,
    IN_MESSAGE,
    IN_UPDATE,
    FAILED
  }

  private Phase phase = Phase.OPEN;

  /** Whether one has come for it. */
  boolean hasToken;

  void onForwarded(FramedMessage reply) {
    if (reply.isLast()) {
      move(Phase.IN_MESSAGE, Phase.OPEN);
    } else {
      move(Phase.OPEN, Phase.IN_MESSAGE);
    }
  }

  void beginUpdate() {
    move(Phase.OPEN, Phase.IN_UPDATE);
  }

  void onCompleted() {
    move(Phase.IN_UPDATE, Phase.OPEN);
  }

  void fail() {
    phase = Phase.FAILED;
  }

  private void move(Phase from, Phase to) {
    phase = phase == from ? to : phase;
  }

  boolean isInMessage() {
    return phase == Phase.IN_MESSAGE;
  }

  boolean isInUpdate() {
    return phase == Phase.IN_UPDATE;
  }

  boolean hasFailed() {
    return phase == Phase.FAILED;
  }
}
