package tidemark.frontend.postgres;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.session.Groundwork;
import tidemark.frontend.session.Parsers;
import tidemark.frontend.session.Session;

/**
 * Lends a connection's long messages to the {@link Parsers}, one at a time. The conversation takes
 * no step until all are back, since a look ahead may reach any of them.
 */
final class LongTexts {
  private final Parsers parsers;
  private final Executor loop;
  private final Session session;
  private final Consumer<@Nullable Throwable> onDone;
  private final ArrayDeque<Message.Text> waiting = new ArrayDeque<>(1);

  private long preparedBytes;

  /** What the queued task is to work on. A connection that ends takes it back, and so frees it. */
  private final AtomicReference<Message.@Nullable Text> lent = new AtomicReference<>();

  /** {@code onDone} runs on the loop after each message, and is given the bug if there was one. */
  LongTexts(Parsers parsers, Executor loop, Session session, Consumer<@Nullable Throwable> onDone) {
    this.parsers = parsers;
    this.loop = loop;
    this.session = session;
    this.onDone = onDone;
  }

  void onArrival(Message message) {
    if (message instanceof Message.Text text && text.heldBytes() >= Parsers.LEAST_BYTES) {
      waiting.add(text);
      if (waiting.size() == 1) {
        lend(text);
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

  private void lend(Message.Text text) {
    Groundwork groundwork = new Groundwork(session);
    lent.set(text);
    parsers.execute(text.heldBytes(), () -> work(groundwork));
  }

  private void work(Groundwork groundwork) {
    Message.Text text = lent.getAndSet(null);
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
    Message.Text text = waiting.poll();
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
