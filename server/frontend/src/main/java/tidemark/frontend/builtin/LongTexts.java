package tidemark.frontend.builtin;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lends a connection's long messages to the {@link Parsers}, one at a time. The conversation takes
 * no step until all are back, since a look ahead may reach any of them.
 */
final class LongTexts {
  private final Parsers parsers;
  private final Executor loop;
  private final Sessions sessions;
  private final Consumer<@Nullable Throwable> onDone;
  private final ArrayDeque<Message> waiting = new ArrayDeque<>(1);

  private long preparedBytes;

  /** What the queued task is to work on. A connection that ends takes it back, and so frees it. */
  private final AtomicReference<@Nullable Message> lent = new AtomicReference<>();

  /** {@code onDone} runs on the loop after each message, and is given the bug if there was one. */
  LongTexts(
      Parsers parsers, Executor loop, Sessions sessions, Consumer<@Nullable Throwable> onDone) {
    this.parsers = parsers;
    this.loop = loop;
    this.sessions = sessions;
    this.onDone = onDone;
  }

  void onArrival(Message message) {
    if ((message.type == 'Q' || message.type == 'P')
        && message.heldBytes() >= Parsers.LEAST_BYTES) {
      waiting.add(message);
      if (waiting.size() == 1) {
        lend(message);
      }
    }
  }

  /** Of what has been made of messages that are still queued. */
  long heldBytes() {
    return preparedBytes;
  }

  boolean areBack() {
    return waiting.isEmpty();
  }

  void abandon() {
    lent.set(null);
    waiting.clear();
  }

  private void lend(Message text) {
    Groundwork groundwork = new Groundwork(sessions);
    lent.set(text);
    parsers.execute(text.heldBytes(), () -> work(groundwork));
  }

  private void work(Groundwork groundwork) {
    Message text = lent.getAndSet(null);
    if (text == null) {
      return;
    }
    try {
      text.prepareAhead(groundwork);
      loop.execute(this::takeBack);
    } catch (RuntimeException | StackOverflowError bug) {
      loop.execute(() -> onDone.accept(bug));
    }
  }

  private void takeBack() {
    Message text = waiting.poll();
    if (text != null) {
      preparedBytes += text.preparedBytes();
      text.onTurn = () -> preparedBytes -= text.preparedBytes();
      if (!waiting.isEmpty()) {
        lend(waiting.getFirst());
      }
      onDone.accept(null);
    }
  }
}
