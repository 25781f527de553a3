package tidemark.session.local;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.origin.LogSight;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.session.base.Audits.Outcome;
import tidemark.session.base.Routing;
import tidemark.session.uplink.LoginShare;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.verdicts.Verdict;
import tidemark.session.wire.RowFormat;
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
final class Audit {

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

  private ResultRows ours;
  private long label;
  private long token;
  private int rounds;

  private @Nullable BackgroundQuery background;
  private @Nullable Future<?> deadline;

  private Audit(Routing routing, Question question, ResultRows rows, long label) {
    this.routing = routing;
    this.question = question;
    this.ours = rows;
    this.label = label;
    token = label;
  }

  /** Does nothing if the result is large or depends on the time, or enough audits are running. */
  static void start(Routing routing, Question question, ResultRows rows, long label) {
    if (rows.bytes().length <= BackgroundQuery.MAX_BYTES / 8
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
    background = new BackgroundQuery(this::compare);
    background.ask(
        routing,
        question.admission,
        /* ageNanos= */ 0,
        question.settings,
        Note.Need.FALLBACK,
        token,
        question.messages);
  }

  private void compare(BackgroundQuery.@Nullable Outcome theirs) {
    if (theirs == null) {
      end(Outcome.UNDECIDED);
      return;
    }
    token = Math.max(token, theirs.token());
    Outcome outcome =
        theirs.hasFailed()
            ? Outcome.DIFFERENT
            : judge(
                question.format.messages(ours),
                theirs.messages(),
                question.verdict.served.latitude());
    if (outcome != Outcome.DIFFERENT) {
      end(outcome);
      return;
    }
    Verdict verdict = question.verdict;
    Call call = new Call(verdict.shape, question.arguments, verdict.view.zoneName, 0);
    // An error brings no token, but a strong read follows it just as well.
    Read again = new Read(call, token, 0, 0, verdict.catalogVersion);
    routing.backend.read(
        again, 0, Reply.of(this::awaitLog, _ -> end(Outcome.UNDECIDED), () -> deadline != null));
  }

  /** Home may have answered before this node has the log that could explain a difference. */
  private void awaitLog(ReadResult again) {
    routing.backend.awaitLog(
        Math.max(token, again.label()),
        Read.MAX_STALENESS_NANOS,
        Reply.of(_ -> confirm(again), _ -> end(Outcome.UNDECIDED), () -> deadline != null));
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

  private void end(Outcome outcome) {
    if (deadline != null) {
      deadline.cancel(false);
      deadline = null;
      if (background != null) {
        background.close();
      }
      routing.audits.end(question.verdict.shape, outcome);
    }
  }
}
