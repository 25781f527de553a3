package tidemark.frontend.routing.local;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.frontend.gateway.LoginShare;
import tidemark.frontend.gateway.Pipe;
import tidemark.frontend.routing.state.Audits.Outcome;
import tidemark.frontend.routing.state.PostgresSettings;
import tidemark.frontend.routing.state.RoutedStatement;
import tidemark.frontend.routing.state.Routing;
import tidemark.frontend.routing.state.Verdict;
import tidemark.frontend.routing.state.WaitingMessage;
import tidemark.frontend.wire.Output;
import tidemark.frontend.wire.RowFormat;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Hidden;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.Splitter;
import tidemark.sql.Call;
import tidemark.sql.ResultRows;
import tidemark.sql.plan.Latitude;

/**
 * Compares one answer that a client has had from the site with PostgreSQL's, out of the client's
 * sight. PostgreSQL gets the client's own messages, under its login and settings.
 *
 * <p>If the answers differ, the site is asked again with PostgreSQL's token. The difference counts
 * if the log then shows that nothing touched the query's tables from the first answer until beyond
 * that token. Otherwise the comparison is made again, from the new result.
 */
final class Audit implements Pipe.Listener {
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_ROUNDS = 3;
  private static final long PATIENCE_SECONDS = 10;

  /** What the client asked, and in what form it was answered. */
  record Question(
      LoginShare admission,
      PostgresSettings settings,
      List<FramedMessage> messages,
      Verdict verdict,
      byte[] arguments,
      RowFormat format) {}

  private final Routing routing;
  private final Question question;
  private final List<ByteBuffer> theirs = new ArrayList<>();
  private Splitter replies = new Splitter("D", MAX_BYTES);
  private ResultRows ours;
  private long label;
  private long token;
  private int rounds;
  private boolean hasFailed;
  private @Nullable Pipe pipe;
  private @Nullable Future<?> deadline;

  private Audit(Routing routing, Question question, ResultRows rows, long label) {
    this.routing = routing;
    this.question = question;
    this.ours = rows;
    this.label = label;
    token = label;
  }

  /** What runs a portal on a connection that has nothing of the session's. */
  static List<FramedMessage> messagesOf(
      RoutedStatement statement, WaitingMessage bind, WaitingMessage execute) {
    Note prepare =
        new Note.Prepare(statement.id, statement.parse().bytes(), Note.Prepare.Use.NAMED, 0);
    return List.of(
        prepare.message(),
        bind.message,
        FramedMessage.about('D', 'P', bind.portal),
        execute.message,
        FramedMessage.SYNC);
  }

  /** Does nothing if the result is large or depends on the time, or enough audits are running. */
  static void start(Routing routing, Question question, ResultRows rows, long label) {
    if (rows.bytes().length <= MAX_BYTES / 8
        && !question.verdict.query.isVolatile()
        && routing.audits.begin()) {
      Audit audit = new Audit(routing, question, rows, label);
      audit.deadline =
          routing.loop.schedule(
              () -> audit.end(Outcome.UNDECIDED), PATIENCE_SECONDS, TimeUnit.SECONDS);
      audit.askPostgres();
    }
  }

  /** As a fallback it is the first to give way when connections are scarce. */
  private void askPostgres() {
    rounds++;
    theirs.clear();
    hasFailed = false;
    replies = new Splitter("D", MAX_BYTES);
    long session = routing.random.nextLong();
    Note open =
        new Note.Open(
            question.admission.login(),
            question.admission.ticket(),
            session,
            Hidden.NOTHING,
            question.settings.profile.defaults(),
            question.settings.changed,
            "",
            Note.Need.FALLBACK,
            Note.Readers.NONE,
            token,
            0);
    ByteWriter out = new ByteWriter().raw(open.message().bytes());
    question.messages.forEach(message -> out.raw(message.bytes()));
    pipe = routing.gateway.open(routing.loop, Pipe.NO_WAIT_NANOS, this);
    pipe.write(out.toBytes());
  }

  @Override
  public void onBytes(byte[] bytes) {
    replies.add(bytes);
    for (FramedMessage reply; pipe != null && (reply = replies.next()) != null; ) {
      take(reply);
    }
    if (replies.consumedBytes() > MAX_BYTES) {
      end(Outcome.UNDECIDED);
    } else if (pipe != null) {
      pipe.consumed(replies.consumedBytes());
    }
  }

  @Override
  public void onEnd(boolean wasOpen) {
    end(Outcome.UNDECIDED);
  }

  private void take(FramedMessage reply) {
    if (!reply.isFirst() || !reply.isLast()) {
      end(Outcome.UNDECIDED);
      return;
    }
    switch (reply.type()) {
      case 'T', 'D' -> theirs.add(ByteBuffer.wrap(reply.bytes()));
      // Only an error in the statement or its data is an answer.
      case 'E' -> {
        hasFailed = true;
        if (!reply.field('C').matches("(21|22|42)...")) {
          end(Outcome.UNDECIDED);
        }
      }
      case Note.TYPE -> {
        switch (Note.read(reply)) {
          case Note.Seen seen -> token = Math.max(token, seen.token());
          case Note.Settled settled -> token = Math.max(token, settled.token());
          default -> end(Outcome.UNDECIDED);
        }
      }
      case 'Z' -> compare();
      default -> {}
    }
  }

  private void compare() {
    closePipe();
    Outcome outcome =
        hasFailed ? Outcome.DIFFERENT : judge(render(), theirs, question.verdict.served.latitude());
    if (outcome != Outcome.DIFFERENT) {
      end(outcome);
      return;
    }
    Verdict verdict = question.verdict;
    Call call = new Call(verdict.shape, question.arguments, verdict.view.zoneName, 0);
    // An error brings no token, but a strong read follows it just as well.
    Read again = new Read(call, token, 0, 0, verdict.catalogVersion);
    routing.backend.read(
        again, 0, Reply.of(this::confirm, _ -> end(Outcome.UNDECIDED), () -> deadline != null));
  }

  private void confirm(ReadResult again) {
    LogSight sight = routing.backend.sight(0, Read.MAX_STALENESS_NANOS);
    if (again.rest() != null || again.catalogVersion() != question.verdict.catalogVersion) {
      end(Outcome.UNDECIDED);
    } else if (sight != null
        && sight.closedTs() >= Math.max(token, again.label())
        && sight.isUntouchedSince(question.verdict.served.tables(), label)) {
      end(Outcome.DIFFERENT);
    } else if (rounds < MAX_ROUNDS && deadline != null) {
      ours = again.rows();
      label = again.label();
      askPostgres();
    } else {
      end(Outcome.UNDECIDED);
    }
  }

  /** Each answer is its description, and then its rows. */
  static Outcome judge(List<ByteBuffer> site, List<ByteBuffer> postgres, Latitude latitude) {
    if (site.equals(postgres)) {
      return Outcome.SAME;
    }
    boolean isAllowed =
        switch (latitude) {
          case NONE -> false;
          case ORDER -> site.stream().sorted().toList().equals(postgres.stream().sorted().toList());
          case ROWS -> postgres.contains(site.getFirst());
        };
    return isAllowed ? Outcome.UNORDERED : Outcome.DIFFERENT;
  }

  private List<ByteBuffer> render() {
    Output out = new Output(256);
    question.format.describe(out);
    List<ByteBuffer> messages = new ArrayList<>(List.of(ByteBuffer.wrap(out.since(0))));
    messages.addAll(question.format.dataRows(ours));
    return messages;
  }

  private void closePipe() {
    if (pipe != null) {
      pipe.close();
      pipe = null;
    }
  }

  private void end(Outcome outcome) {
    if (deadline != null) {
      deadline.cancel(false);
      deadline = null;
      closePipe();
      routing.audits.end(question.verdict.shape, outcome);
    }
  }
}
