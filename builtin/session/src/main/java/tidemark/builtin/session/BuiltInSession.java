package tidemark.builtin.session;

import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.Awaited;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.ClientSession;
import tidemark.session.base.Repeats;
import tidemark.session.base.Run;
import tidemark.session.requests.Step;
import tidemark.session.state.State;
import tidemark.session.text.Reasons;
import tidemark.session.wire.Inbox;
import tidemark.session.wire.Output;

/**
 * A session whose destination is the built-in database. It gives its {@link Conversation} one
 * message at a time, and cancels statements. An Execute waits until its group's Sync or Flush has
 * come, so that a transaction that is sent whole is seen whole.
 */
final class BuiltInSession extends ClientSession<Message> {
  /** So much is read ahead in search of the end of a transaction. */
  private static final Inbox.Limits LIMITS =
      new Inbox.Limits(Integer.MAX_VALUE, 8 << 20, (16 << 20) + FramedMessage.HEADER_BYTES);

  private static final int MAX_HELD_STEPS = 8;

  private final Sessions sessions;
  private final String user;
  private final BooleanSupplier isModeKnown;
  private final EventExecutor loop;
  private final StatementRunner runner;
  private final Conversation conversation;
  private final LongTexts longTexts;
  private final Repeats repeats;

  /** The message whose turn it is. It has left the inbox. */
  private @Nullable Message current;

  /** How far that has come once the replies so far have been written. */
  private Run.Progress progress = Run.Progress.WAITING;

  /** Whether those replies end in its error. */
  private boolean hasFailed;

  private boolean isReady = true;
  private long arrivalNanos;

  /** Tells one statement in progress from the next. */
  private long statementNumber;

  private long timedStatement = -1;
  private @Nullable Future<?> timeout;

  BuiltInSession(
      Sessions sessions,
      Identity identity,
      State initial,
      BooleanSupplier isModeKnown,
      Runnable wake,
      LoopSharing sharing) {
    super(initial, LIMITS, wake);
    this.sessions = sessions;
    this.isModeKnown = isModeKnown;
    user = identity.user();
    loop = sharing.loop();
    runner = new StatementRunner(sessions, new Parameters(identity, initial, state), wake, sharing);
    conversation = new Conversation(this, runner, sessions.formats);
    repeats = new Repeats(this, sessions, null, () -> {});
    longTexts = new LongTexts(sessions, sharing, wake);
  }

  Inbox<Message> inbox() {
    return inbox;
  }

  /** The Query whose turn it is, if it is a Query's. */
  @Nullable Message query() {
    return current != null && current.type == 'Q' ? current : null;
  }

  @Override
  public void greet(Output out) {
    super.greet(out);
    out.parameterStatus("session_authorization", user);
    reporter.reportAll(state, out);
  }

  /** Messages are cut between steps, since a long text must not be lent under a look ahead. */
  @Override
  public void offer(byte[] bytes) {
    arrivalNanos = sessions.nowNanos();
    inbox.add(bytes);
    inbox.fill();
  }

  @Override
  protected Message read(FramedMessage framed) {
    Message message = Message.of(framed, sessions.texts);
    message.arrivalNanos = arrivalNanos;
    longTexts.onArrival(message);
    return message;
  }

  @Override
  public boolean step(Output out) {

    boolean hasMoved = true;
    try {
      hasMoved = super.step(out);
    } catch (SqlException error) {
      fail(error);
    }
    if (progress != Run.Progress.WAITING && !isReplying() && conversation.copy == null) {
      onReplied(Objects.requireNonNull(current));
    }
    return hasMoved;
  }

  private void onReplied(Message message) {
    statementNumber += message.type == 'Q' || message.type == 'E' || message.type == 'S' ? 1 : 0;
    if (progress == Run.Progress.DONE) {
      isReady |= Awaited.endsGroup(message.type) && !state.skipsToSync;
      current = null;
    }
    conversation.unsent = null;
    hasFailed = false;
    progress = Run.Progress.WAITING;
  }

  @Override
  protected boolean advance(Output out) {
    return longTexts.areBack() && (proceed(out) || (!isOver() && inbox.fill()));
  }

  private boolean proceed(Output out) {
    if (conversation.copy != null) {
      Run.Progress loaded = conversation.copy.proceed(out);
      conversation.copy = loaded == Run.Progress.DONE ? null : conversation.copy;
      return loaded != Run.Progress.WAITING;
    }
    Message message = current != null ? current : takeNext();
    if (message == null) {
      return false;
    }
    progress = conversation.take(message);
    conversation.keepStatements();
    if (!conversation.steps.isEmpty() && (out.size() > 0 || !mayHoldReplies(message))) {
      sendReplies();
    }
    return progress != Run.Progress.WAITING || isReplying();
  }

  private @Nullable Message takeNext() {
    Message next = inbox.peek(0);
    SqlException violation = inbox.violation();
    if (next == null ? violation != null : next.type == 'X') {
      end(
          next == null && violation != null
              ? FramedMessage.error("FATAL", explain(violation))
              : null);
      return null;
    }
    if (next == null || (!state.skipsToSync && mayRunPortal(next) && !inbox.holdsWholeGroup())) {
      return null;
    }
    inbox.remove(1);
    current = next;
    longTexts.onTurnOf(next);
    runner.onTurnOf(next.arrivalNanos);
    if (next.type == 'H' || (state.skipsToSync && next.type != 'S')) {
      runner.onFlush();
    } else if (!next.isOfCopy()) {
      isReady = false;
    }
    return next;
  }

  private static boolean mayRunPortal(Message message) {
    return message.type == 'E' || (message.type == 'D' && message.isOfPortal);
  }

  /** No client waits for these before the Execute's answer, so they can leave in its packet. */
  private boolean mayHoldReplies(Message message) {
    if (progress == Run.Progress.WAITING) {
      return message.type == 'E';
    }
    Message next = inbox.peek(0);
    return "PBD".indexOf(message.type) >= 0
        && next != null
        && "BDE".indexOf(next.type) >= 0
        && inbox.holdsWholeGroup()
        && conversation.steps.size() < MAX_HELD_STEPS;
  }

  /** As one step, so that a cancel never comes between a commit and its CommandComplete. */
  private void sendReplies() {
    reply(List.of(Step.together(conversation.steps)));
    conversation.steps.clear();
  }

  private void fail(SqlException error) {
    if (error.is(Schemas.WRONG_MODE)) {
      end(FramedMessage.error("FATAL", explain(error)));
      return;
    }
    conversation.fail(unlessPremature(error), Objects.requireNonNull(current));
    conversation.keepStatements();
    statementNumber++;
    hasFailed = true;
    progress = Run.Progress.DONE;
    sendReplies();
  }

  /** The session may turn out to be meant for PostgreSQL, which has more SQL and other tokens. */
  private SqlException unlessPremature(SqlException error) {
    return !isModeKnown.getAsBoolean() && error.state().matches("0A000|22023|42...")
        ? new SqlException(SqlState.READ_REFUSED, "this node has only just started")
        : error;
  }

  @Override
  public void endTurn() {
    // Their memory has to count even while the client reads nothing, and no step is taken.
    var _ = longTexts.areBack();
    long limitNanos = isBusy() ? state.settings.nanosOf("statement_timeout") : 0;
    long statement = limitNanos > 0 ? statementNumber : -1;
    if (statement != timedStatement) {
      stopTimeout();
      timedStatement = statement;
      if (statement >= 0) {
        timeout =
            loop.schedule(() -> cancel("statement timeout"), limitNanos, TimeUnit.NANOSECONDS);
      }
    }
  }

  private void stopTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  @Override
  public void cancel() {
    cancel("user request");
  }

  /** Fails the statement in progress, or has home decide that if its commit has been sent. */
  private void cancel(String cause) {
    if (!isBusy() || isOver()) {
      return;
    }
    if (runner.mayHaveCommitted()) {
      runner.cancelAtHome(Reasons.cancelled(cause));
    } else {
      fail(Reasons.cancelled(cause));
    }
    wake.run();
  }

  @Override
  public boolean isBusy() {
    return current != null && current.type != 'S' && !hasFailed;
  }

  @Override
  public boolean isIdle() {
    return isReady && current == null && state.status == 'I' && longTexts.areBack();
  }

  @Override
  public @Nullable Repeats rest() {
    if (isOver() || !isIdle() || state.skipsToSync || !inbox.hasNoBytes()) {
      return null;
    }
    repeats.beginRest(Setting.PROFILE);
    return repeats;
  }

  @Override
  public boolean outlastsClient() {
    return false;
  }

  @Override
  public SqlException explain(SqlException reason) {
    return runner.abort(reason);
  }

  @Override
  public long heldBytes() {
    return super.heldBytes()
        + longTexts.heldBytes()
        + runner.heldBytes()
        + (current == null ? 0 : current.heldBytes() + current.preparedBytes())
        + (conversation.unsent == null ? 0 : conversation.unsent.heldBytes())
        + (conversation.copy == null ? 0 : conversation.copy.heldBytes());
  }

  @Override
  protected void onEnd() {
    longTexts.abandon();
    runner.close();
    stopTimeout();
  }
}
