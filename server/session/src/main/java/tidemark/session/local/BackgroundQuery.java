package tidemark.session.local;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.session.base.Routing;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.uplink.LoginShare;
import tidemark.session.uplink.Pipe;
import tidemark.session.verdicts.PostgresSettings;

/**
 * Puts a query to PostgreSQL out of its client's sight, on a connection of its own, under the
 * client's login and settings.
 */
final class BackgroundQuery implements Pipe.Listener {
  /** Of the replies. Comparing more would keep the event loop for too long. */
  static final int MAX_BYTES = 1 << 20;

  /**
   * What PostgreSQL has answered.
   *
   * @param messages the RowDescription and the DataRows
   * @param token covers all that they show; 0 if an error brought none
   * @param hasFailed whether the statement, or its data, gave an error
   */
  record Outcome(List<ByteBuffer> messages, long token, boolean hasFailed) {}

  private final Consumer<@Nullable Outcome> onOutcome;
  private final Splitter replies = new Splitter("D", MAX_BYTES);
  private final List<ByteBuffer> messages = new ArrayList<>();
  private @Nullable Pipe pipe;
  private long token;
  private boolean hasFailed;

  /**
   * It has yet to {@link #ask}.
   *
   * @param onOutcome given null if no answer comes, and nothing once the aside has been closed
   */
  BackgroundQuery(Consumer<@Nullable Outcome> onOutcome) {
    this.onOutcome = onOutcome;
  }

  /** What runs a portal on a connection that has nothing of the session's. */
  static List<FramedMessage> messagesOf(RoutedStatement statement, WaitingMessage bind) {
    Note prepare =
        new Note.Prepare(statement.id, statement.parse().bytes(), Note.Prepare.Use.NAMED, 0);
    return List.of(
        prepare.message(),
        bind.message,
        FramedMessage.about('D', 'P', bind.portal),
        FramedMessage.execute(bind.portal),
        FramedMessage.SYNC);
  }

  /**
   * Sends the query, once.
   *
   * @param ageNanos as in {@link Note.Open}
   * @param leastToken one without which it must not read, or 0
   */
  void ask(
      Routing routing,
      LoginShare login,
      long ageNanos,
      PostgresSettings settings,
      Note.Need need,
      long leastToken,
      List<FramedMessage> query) {
    Note open =
        new Note.Open(
            login.login(),
            login.ticket(),
            routing.random.nextLong(),
            Hidden.UNWANTED,
            settings.profile.defaults(),
            settings.changed,
            "",
            need,
            Note.Readers.NONE,
            leastToken,
            0,
            ageNanos);
    ByteWriter out = new ByteWriter().raw(open.message().bytes());
    query.forEach(message -> out.raw(message.bytes()));
    pipe = routing.uplink.open(routing.loop, Pipe.NO_WAIT_NANOS, this);
    pipe.write(out.toBytes());
  }

  void close() {
    if (pipe != null) {
      pipe.close();
      pipe = null;
    }
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    for (FramedMessage reply; pipe != null && (reply = replies.next()) != null; ) {
      take(reply);
    }
    if (replies.consumedBytes() > MAX_BYTES) {
      end(null);
    } else if (pipe != null) {
      pipe.consumed(replies.consumedBytes());
    }
  }

  @Override
  public void onEnd(boolean wasOpen) {
    end(null);
  }

  private void take(FramedMessage reply) {
    if (!reply.isFirst() || !reply.isLast()) {
      end(null);
      return;
    }
    switch (reply.type()) {
      case 'T', 'D' -> messages.add(ByteBuffer.wrap(reply.bytes()));
      // Only an error in the statement or its data is an answer.
      case 'E' -> {
        hasFailed = true;
        if (!reply.field('C').matches("(21|22|42)...")) {
          end(null);
        }
      }
      case Note.TYPE -> {
        switch (Note.read(reply)) {
          case Note.Seen seen -> token = Math.max(token, seen.token());
          case Note.Settled settled -> token = Math.max(token, settled.token());
          default -> end(null);
        }
      }
      case 'Z' -> end(new Outcome(messages, token, hasFailed));
      default -> {}
    }
  }

  private void end(@Nullable Outcome outcome) {
    if (pipe != null) {
      close();
      onOutcome.accept(outcome);
    }
  }
}
