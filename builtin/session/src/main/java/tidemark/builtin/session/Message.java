package tidemark.builtin.session;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.requests.Texts;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.text.SentCommand;

/**
 * A message for the built-in database. One that creates something remembers it, so that what a look
 * ahead made of the message is what its turn finds.
 */
final class Message extends WaitingMessage {
  private static final FramedMessage NONSENSE = FramedMessage.of('?', _ -> {});
  private static final @Nullable BoundPortal[] NO_PORTALS = {};

  long arrivalNanos;

  /** Why it fails as a whole in its turn, as one that is malformed does. */
  @Nullable SqlException refusal;

  /** What a Parse has made. */
  @Nullable ClientStatement parsed;

  /** What a Bind has made, or each statement of a Query. */
  private @Nullable BoundPortal[] portals = NO_PORTALS;

  /** What a look ahead has found one of its statements to fail with. */
  private @Nullable SqlException failure;

  private int failingIndex;

  /** The parsing and planning that has been done ahead of its turn. */
  @Nullable Preplanning preplanning;

  private Message(FramedMessage framed, Texts texts) {
    // A Query is recognised by its shape, and keeping each of its texts would only load the
    // collector.
    super(framed, framed.type() == 'Q' ? null : texts);
  }

  static Message of(FramedMessage framed, Texts texts) {
    if (framed.type() == 'F') {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "the FunctionCall message is not supported");
    }
    try {
      return new Message(framed, texts);
    } catch (SqlException malformed) {
      Message standIn =
          new Message(framed.type() == 'Q' ? FramedMessage.query("") : NONSENSE, texts);
      standIn.refusal = malformed;
      return standIn;
    }
  }

  /** The memory of what was made ahead. */
  long preparedBytes() {
    return preplanning == null ? 0 : preplanning.bytes();
  }

  void failAt(int index, SqlException error) {
    failingIndex = index;
    failure = error;
  }

  /** Throws if the transaction has failed, or else what a look ahead kept for the statement. */
  void requireUsable(int index, SentCommand command, StatementContext scope) {
    scope.requireUsable(command);
    if (failure != null && index == failingIndex) {
      throw failure;
    }
  }

  /** Null if it has none, or if binding it now would give other arguments. */
  @Nullable BoundPortal portal(int index, StatementContext scope) {
    BoundPortal portal = index < portals.length ? portals[index] : null;
    return portal != null && portal.execution.zone().equals(scope.zone()) ? portal : null;
  }

  void keepPortal(int index, @Nullable BoundPortal portal) {
    if (index >= portals.length) {
      portals = Arrays.copyOf(portals, 2 * index + 1);
    }
    portals[index] = portal;
  }
}
