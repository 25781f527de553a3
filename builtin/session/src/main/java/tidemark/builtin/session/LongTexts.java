package tidemark.builtin.session;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.session.text.Text;

/**
 * Has a session's long messages parsed and planned on other threads, one at a time. The
 * conversation takes no step until all are back, since a look ahead may reach any of them.
 */
final class LongTexts {
  private final Sessions sessions;
  private final LoopSharing sharing;
  private final Runnable wake;
  private final ArrayDeque<Message> waiting = new ArrayDeque<>(1);

  /** For the first that is waiting. */
  private @Nullable ParserTask<Preplanning> parserTask;

  private long preparedBytes;

  LongTexts(Sessions sessions, LoopSharing sharing, Runnable wake) {
    this.sessions = sessions;
    this.sharing = sharing;
    this.wake = wake;
  }

  void onArrival(Message message) {
    if ((message.type == 'Q' || message.type == 'P')
        && message.heldBytes() >= Parsers.LEAST_BYTES) {
      waiting.add(message);
      if (parserTask == null) {
        lend(message);
      }
    }
  }

  void onTurnOf(Message message) {
    preparedBytes -= message.preparedBytes();
  }

  /** Of what has been made of messages that are still queued. */
  long heldBytes() {
    return preparedBytes;
  }

  /** Takes back what is done, and lends the next. */
  boolean areBack() {
    while (parserTask != null && parserTask.isDone()) {
      Message message = waiting.remove();
      try {
        message.preplanning = parserTask.get();
      } catch (SqlException error) {
        message.refusal = error;
      }
      preparedBytes += message.preparedBytes();
      parserTask = null;
      if (!waiting.isEmpty()) {
        lend(waiting.getFirst());
      }
    }
    return parserTask == null;
  }

  void abandon() {
    if (parserTask != null) {
      parserTask.drop();
    }
    parserTask = null;
    waiting.clear();
  }

  private void lend(Message message) {
    Preplanning work = new Preplanning(sessions);
    Text text = message.text();
    parserTask =
        new ParserTask<>(
            sharing, sessions.nanoTime, message.heldBytes(), () -> work.prepare(text), wake);
  }
}
