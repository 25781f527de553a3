package tidemark.frontend.gateway;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;

/** A stream with one message each way. If it fails, the answer is {@link Note.Lost}. */
final class Question implements Pipe.Listener {
  private static final long PATIENCE_NANOS = 4 * Scheduler.SECONDS;

  /** Less than a handshake may take, so that the client hears why. */
  private static final long CHECK_NANOS = 8 * Scheduler.SECONDS;

  private static final int MAX_ANSWER_BYTES = 16 << 20;

  private final Gateway gateway;
  private final Consumer<Note> then;
  private final Splitter answer = new Splitter("", MAX_ANSWER_BYTES);
  private @Nullable Pipe pipe;

  Question(Gateway gateway, Consumer<Note> then) {
    this.gateway = gateway;
    this.then = then;
  }

  void ask(Note question) {
    pipe = gateway.open(gateway.scheduler, PATIENCE_NANOS, this);
    pipe.write(question.message().bytes());
    if (question instanceof Note.Check
        || (question instanceof Note.AskRoles ask && ask.awaitsLook())) {
      gateway.scheduler.schedule(
          CHECK_NANOS,
          () ->
              finish(
                  Note.Refused.of(
                      new SqlException(
                          "57P03", "the login cannot be checked: PostgreSQL does not answer"))));
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    answer.add(bytes);
    try {
      FramedMessage message = answer.next();
      if (message != null) {
        finish(Note.read(message));
      }
    } catch (SqlException malformed) {
      onEnd(true);
    }
  }

  @Override
  public void onEnd(boolean wasOpen) {
    finish(new Note.Lost());
  }

  private void finish(Note note) {
    Pipe open = pipe;
    pipe = null;
    if (open != null) {
      open.close();
      then.accept(note);
    }
  }
}
