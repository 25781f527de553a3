package tidemark.frontend.routing.builtin;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.routing.text.Text;

/**
 * Has a session's long messages parsed and planned as errands, one at a time. The conversation
 * takes no step until all are back, since a look ahead may reach any of them.
 */
final class LongTexts {
  private final Sessions sessions;
  private final Courtesy courtesy;
  private final Runnable wake;
  private final ArrayDeque<Message> waiting = new ArrayDeque<>(1);

  /** For the first that is waiting. */
  private @Nullable Errand<Groundwork> errand;

  private long preparedBytes;

  LongTexts(Sessions sessions, Courtesy courtesy, Runnable wake) {
    this.sessions = sessions;
    this.courtesy = courtesy;
    this.wake = wake;
  }

  void onArrival(Message message) {
    if ((message.type == 'Q' || message.type == 'P')
        && message.heldBytes() >= Parsers.LEAST_BYTES) {
      waiting.add(message);
      if (errand == null) {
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
    while (errand != null && errand.isDone()) {
      Message message = waiting.remove();
      try {
        message.groundwork = errand.get();
      } catch (SqlException error) {
        message.refusal = error;
      }
      preparedBytes += message.preparedBytes();
      errand = null;
      if (!waiting.isEmpty()) {
        lend(waiting.getFirst());
      }
    }
    return errand == null;
  }

  void abandon() {
    if (errand != null) {
      errand.drop();
    }
    errand = null;
    waiting.clear();
  }

  private void lend(Message message) {
    Groundwork work = new Groundwork(sessions);
    Text text = message.text();
    errand =
        new Errand<>(
            courtesy, sessions.nanoTime, message.heldBytes(), () -> work.prepare(text), wake);
  }
}
