package tidemark.session.passage;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.Promises;
import tidemark.core.Scheduler;
import tidemark.passthrough.wire.Collisions;
import tidemark.passthrough.wire.Coverage;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.Note;
import tidemark.passthrough.wire.StaleRows;
import tidemark.session.base.RoutedSession;
import tidemark.session.queries.Tallies;
import tidemark.session.requests.Asked;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.WaitingMessage;
import tidemark.session.saves.Extent;
import tidemark.session.saves.SessionWrites;
import tidemark.session.saves.ShownRows;
import tidemark.session.saves.UpdateOutline;
import tidemark.session.saves.Write;
import tidemark.session.text.Text;
import tidemark.session.text.Traits;
import tidemark.session.verdicts.ActingRole;
import tidemark.sql.Call;
import tidemark.sql.catalog.Definitions;
import tidemark.sql.imprint.Selection;
import tidemark.sql.imprint.Targets;

/**
 * A {@link Passage}'s side of the check on stale saves. It sends each statement's suspects, and
 * stands between home and the client while a statement that has touched one is being judged.
 */
final class SaveCheck {
  /** The log usually trails a reply by less. After this, the site's relay may have stalled. */
  private static final long HURRY_NANOS = 10 * Scheduler.MILLIS;

  /** By then the site has stopped answering reads, for want of the same log. */
  private static final long MAX_WAIT_NANOS = Promises.STALENESS_NANOS;

  /** A statement's waits end so long after it came, which leaves time to refuse it and say so. */
  private static final long DEADLINE_NANOS =
      Promises.LAST_WAIT_NANOS - LogHold.ERROR_PATIENCE_NANOS;

  /** One that has run for longer than that still gets the time to fetch a lost frame. */
  private static final long LEAST_WAIT_NANOS = LogHold.ERROR_PATIENCE_NANOS;

  private static final Pattern MAKES_NAMES = Pattern.compile("(?i)\\b(?:create|alter)\\b");

  /** One that it overlooks can pass for missed by the reads just before it, which loses nothing. */
  private static final Pattern MIGRATES =
      Pattern.compile(
          "(?i)\\b(?:create(?!\\s++temp)|alter|drop|truncate|vacuum|cluster|reindex)\\b");

  private static final Pattern UPDATES = Pattern.compile("(?i)update");

  private sealed interface Stage {}

  private enum Passing implements Stage {
    REPLIES
  }

  /** The log has yet to show what the reads before the statement have missed. */
  private record AwaitingLog(Note.Touched touched, long sinceNanos, boolean hasHurried)
      implements Stage {}

  /** Home has answered the statement, and is now probing whether that answer stands. */
  private enum AwaitingProbe implements Stage {
    VERDICT
  }

  private final RoutedSession client;
  private final SessionWrites writes;
  private final BooleanSupplier hasTemporaries;
  private final BooleanSupplier isInBlock;

  /** Replies that came before home's verdict on them. */
  private final ArrayDeque<FramedMessage> kept = new ArrayDeque<>(0);

  private Stage stage = Passing.REPLIES;
  private boolean hasAskedPosition;

  /** The reply before the one at hand, if that was a RowDescription. */
  private @Nullable FramedMessage description;

  /** Those of the query that is being answered, if they may free a stale row. */
  private @Nullable ShownRows shown;

  /** Whether its open transaction may have given a table's name to something else. */
  private boolean hasMigrated;

  SaveCheck(RoutedSession client, BooleanSupplier hasTemporaries, BooleanSupplier isInBlock) {
    this.isInBlock = isInBlock;
    this.hasTemporaries = hasTemporaries;
    this.client = client;
    writes = new SessionWrites(client.reads, this::mayRead);
  }

  /** The session may have taken another role in PostgreSQL, but can always go back to its own. */
  private boolean mayRead(Targets.Target table) {
    Targets targets = client.routing.targetsAt(0);
    return targets != null
        && targets.mayRead(client.admission.login().user(), table)
        && targets.mayRead(ActingRole.of(client.state.settings).name(), table);
  }

  /** Some requests are about to be sent together. */
  void onSend() {
    hasAskedPosition = false;
  }

  /**
   * Takes a Query, an Execute or a FunctionCall, and gives what takes its replies.
   *
   * @param statement null unless it is an Execute of a known statement, as is {@code bind}
   * @param send takes the note that has to go just before it
   */
  Consumer<FramedMessage> onRun(
      WaitingMessage request,
      Text text,
      @Nullable RoutedStatement statement,
      @Nullable WaitingMessage bind,
      Consumer<Note> send) {
    Traits traits = text.traits();
    if (traits.isInert) {
      return reply -> noteEnd(traits, reply);
    }
    List<SentStatement> sent = SentStatement.allOf(client, text, statement, bind);
    List<Write> mutations =
        hasMigrated || hasTemporaries.getAsBoolean() ? List.of() : SentStatement.writesAmong(sent);
    Selection selection =
        sent.size() == 1
            ? sent.getFirst().asSelection()
            : WaitlessLocks.selectionOf(client, text, statement, bind);
    boolean migrates = false;
    if (traits.writes && !traits.isData && sent.isEmpty()) {
      // A second wait in one transaction would hold the first migration's locks.
      migrates = !hasMigrated && MIGRATES.matcher(text.sql).find();
      hasMigrated |= MAKES_NAMES.matcher(text.sql).find();
    }
    boolean onlyReads = traits.hasNoWrite && traits.isData;
    boolean mayWrite = !traits.onlyReads || !traits.looksHarmless();
    // Above READ COMMITTED a wait before the write would only make its snapshot older.
    boolean commitsAlone =
        traits.onlyMutates
            && sent.size() == 1
            && !isInBlock.getAsBoolean()
            && client.state.settings.isolation.startsWith("read ");
    Note suspects =
        writes.onSend(
            new SessionWrites.Message(
                mutations,
                () -> outlinesOf(text),
                onlyReads,
                migrates,
                commitsAlone,
                request.cameNanos),
            mayWrite && !hasAskedPosition);
    if (suspects != null) {
      hasAskedPosition |= mayWrite;
      send.accept(suspects);
    }
    List<Object> questions =
        onlyReads && client.reads.mayHaveMissed()
            ? questionsOf(new Asked(client.state.settings, text, statement, bind), sent)
            : List.of();
    long sentNanos = client.routing.nowNanos();

    return reply -> {
      String tag = tagOf(reply);
      noteRows(reply, tag, sentNanos);
      if (selection == null && !tag.isEmpty()) {
        mutations.forEach(write -> client.reads.onWritten(write.target().id()));
      } else if (selection != null && tag.startsWith("SELECT ")) {
        client.reads.addPassed(selection, Long.parseLong(tag.substring(7)), sentNanos);
      }
      if (tag.startsWith("SELECT ")) {
        questions.forEach(question -> client.reads.addRepeat(question, sentNanos));
      }
      noteEnd(traits, reply);
    };
  }

  /** Takes each reply, after the consumer of its request has had it. */
  void onReply(FramedMessage reply) {
    description = reply.type() == 'T' && reply.isLast() ? reply : null;
    shown = "CsEZ".indexOf(reply.type()) >= 0 ? null : shown;
  }

  private void noteRows(FramedMessage reply, String tag, long sentNanos) {
    if (reply.type() == 'D' && description != null && client.reads.mayHaveMissed()) {
      shown = new ShownRows(description, sentNanos);
    }
    if (shown != null && reply.type() == 'D') {
      shown.add(reply);
    } else if (shown != null && tag.startsWith("SELECT ")) {
      client.reads.addShown(shown);
    }
  }

  private List<UpdateOutline> outlinesOf(Text text) {
    Targets targets = text.traits().hasNoWrite ? null : client.routing.targetsAt(0);
    return targets == null || !UPDATES.matcher(text.sql).find()
        ? List.of()
        : UpdateOutline.allIn(
            FramedMessage.toText(text.sql),
            client.state.settings.view(client.routing.verdicts).viewer.searchPath(),
            Definitions.of(targets.catalog()));
  }

  /** Those that a lone query had if the site has run it, or has kept PostgreSQL's answer to it. */
  private static List<Object> questionsOf(Asked asked, List<SentStatement> sent) {
    if (asked.text().traits().statementCount() > 1) {
      return List.of();
    }
    Call call = sent.isEmpty() ? null : sent.getFirst().asCall();
    return call == null
        ? List.of(asked.question())
        : List.of(asked.question(), Extent.Run.questionOf(call));
  }

  /** A chain, or a {@code BEGIN} in the same group, keeps the session from ever being idle. */
  private void noteEnd(Traits traits, FramedMessage reply) {
    if (traits.endsTransaction && tagOf(reply).matches("COMMIT|ROLLBACK")) {
      client.state.transactionsEnded++;
    }
  }

  private static String tagOf(FramedMessage reply) {
    return reply.type() == 'C' ? FramedMessage.string(reply.body()) : "";
  }

  void onPosition(Note.Position position) {
    writes.onPosition(position);
  }

  void onTouched(Note.Touched touched) {
    stage = new AwaitingLog(touched, client.routing.nowNanos(), false);
  }

  /** The next reply that may be taken; null if there is none yet. */
  @Nullable FramedMessage next(HomeStream toHome) {
    if (stage instanceof AwaitingLog waiting) {
      maybeRecheck(waiting, toHome);
    }
    for (FramedMessage reply; stage == AwaitingProbe.VERDICT && (reply = toHome.next()) != null; ) {
      Note note = reply.type() == Note.TYPE ? Note.read(reply) : null;
      if (note instanceof Note.Rechecked verdict) {
        onVerdict(verdict.error());
      } else if (note instanceof Note.Lost
          || note instanceof Note.Ended
          || note instanceof Note.Refused
          || (reply.type() == 'E' && reply.isFatal())) {
        // The transaction has gone with its connection, and no verdict will come.
        kept.clear();
        kept.add(reply);
        stage = Passing.REPLIES;
      } else {
        kept.add(reply);
      }
    }
    return stage != Passing.REPLIES ? null : kept.isEmpty() ? toHome.next() : kept.remove();
  }

  private void maybeRecheck(AwaitingLog waiting, HomeStream toHome) {
    long waitedNanos = client.routing.nowNanos() - waiting.sinceNanos;
    long leftNanos = writes.cameNanosOf(waiting.touched.id()) + DEADLINE_NANOS - waiting.sinceNanos;
    boolean mayWait = waitedNanos < Math.clamp(leftNanos, LEAST_WAIT_NANOS, MAX_WAIT_NANOS);
    Note.Recheck recheck =
        waiting.touched.stage() == Note.Touched.Stage.AWAITING_READS
            ? writes.release(waiting.touched.id(), waitedNanos, mayWait)
            : writes.recheck(waiting.touched, mayWait);
    if (recheck == null && mayWait) {
      if (waitedNanos >= HURRY_NANOS && !waiting.hasHurried) {
        stage = new AwaitingLog(waiting.touched, waiting.sinceNanos, true);
        client.routing.backend.hurryLog(writes.positionToken());
      }
      client.wakeSoon();
      return;
    }
    recheck = recheck != null ? recheck : new Note.Recheck(List.of(), true, List.of());
    toHome.pipe.write(recheck.message().bytes());
    boolean isAnswered = waiting.touched.stage() == Note.Touched.Stage.ANSWERED;
    stage = isAnswered && !recheck.isClear() ? AwaitingProbe.VERDICT : Passing.REPLIES;
  }

  /** Turns the kept replies into those of a statement that has failed, if it has. */
  private void onVerdict(byte[] error) {
    stage = Passing.REPLIES;
    if (error.length == 0) {
      return;
    }
    while (!kept.isEmpty() && "CsV".indexOf(kept.removeLast().type()) < 0) {
      // These came after the tag, and told of a transaction that goes on.
    }
    kept.add(new Note.Seen(Coverage.of(writes.positionToken()), 0, Collisions.NONE).message());
    kept.add(new FramedMessage('E', error, true, true));
    kept.add(FramedMessage.of('Z', out -> out.int8('E')));
  }

  /**
   * @param text that of the statement that has failed, if it is known
   */
  void onError(FramedMessage error, @Nullable Text text) {
    if (!error.field('M').equals(StaleRows.REFUSAL)) {
      return;
    }
    Targets.Target table = writes.onRefused(FramedMessage.toText(error.field('D')));
    Targets targets = client.routing.targetsAt(0);
    if (table != null && targets != null) {
      // A table that has been emptied has a new id.
      Targets.Target now = targets.find(table.name(), List.of(table.schema()));
      client.reads.onRefused((now != null ? now : table).id());
    }
    Text shown = text != null ? text : new Text("COMMIT", null);
    Tallies tallies = client.routing.tallies;
    tallies.onRefusedSave(
        tallies
            .ofShown(shown.shown(), shown.kind())
            .sentBy(ActingRole.userOf(client.state.settings)),
        table == null ? "" : table.fullName());
  }

  /** Nothing is under way, and no transaction is open in PostgreSQL. */
  void onIdle() {
    writes.onIdle(client.state.token);
    hasMigrated = false;
    kept.clear();
    stage = Passing.REPLIES;
  }
}
