package tidemark.session.uplink;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;

/**
 * A stream with one message each way. If it fails, the answer is {@link Note.Lost}. A question
 * changes nothing, so it is put to a second home node if the first falls silent.
 */
final class Question implements Pipe.Listener {
  private static final long PATIENCE_NANOS = Promises.LAST_WAIT_NANOS;

  /** Less than a handshake may take, so that the client hears why. */
  private static final long CHECK_NANOS = 8 * Scheduler.SECONDS;

  private static final long GLANCE_NANOS = 400 * Scheduler.MILLIS;
  private static final int MAX_ANSWER_BYTES = 16 << 20;

  private final Uplink uplink;
  private final Consumer<Note> then;
  private Splitter answer = new Splitter("", MAX_ANSWER_BYTES);
  private @Nullable Pipe pipe;

  Question(Uplink uplink, Consumer<Note> then) {
    this.uplink = uplink;
    this.then = then;
  }

  void ask(Note question) {
    send(question);
    watch(question);
    if (question instanceof Note.Check
        || question instanceof Note.CheckAlone
        || (question instanceof Note.AskRoles ask && ask.awaitsLook())) {
      uplink.scheduler.schedule(
          CHECK_NANOS,
          () ->
              finish(
                  Note.Refused.of(
                      new SqlException(
                          "57P03", "the login cannot be checked: PostgreSQL does not answer"))));
    }
  }

  private void send(Note question) {
    pipe = uplink.open(uplink.scheduler, PATIENCE_NANOS, this);
    pipe.write(question.message().bytes());
  }

  private void watch(Note question) {
    uplink.scheduler.schedule(
        GLANCE_NANOS,
        () -> {
          if (pipe != null && pipe.isStranded()) {
            pipe.close();
            answer = new Splitter("", MAX_ANSWER_BYTES);
            send(question);
          } else if (pipe != null) {
            watch(question);
          }
        });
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
