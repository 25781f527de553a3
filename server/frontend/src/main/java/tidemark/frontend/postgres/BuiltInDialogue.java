package tidemark.frontend.postgres;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Courtesy;
import tidemark.frontend.session.Identity;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Inbox;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.FramedMessage;

/** A session of the built-in database: feeds its {@link Conversation}, and cancels statements. */
final class BuiltInDialogue implements Dialogue {
  /** So much is read ahead in search of the end of a transaction. */
  private static final Inbox.Limits LIMITS =
      new Inbox.Limits(Integer.MAX_VALUE, 8 << 20, (16 << 20) + FramedMessage.HEADER_BYTES);

  private final EventExecutor loop;
  private final Waker waker;
  private final Inbox<Message> inbox = new Inbox<>(LIMITS, this::read);
  private final LongTexts longTexts;
  private final Output out;
  private final Session session;
  private final Conversation conversation;
  private @Nullable SqlException cancellation;
  private long arrivalNanos;

  /** Whether the inbox starts with a transaction that has only just come. */
  private boolean isFresh;

  private long cancelledStatement;
  private long timedStatement = -1;
  private @Nullable Future<?> timeout;

  BuiltInDialogue(SqlPort port, EventExecutor loop, Waker waker, Identity identity) {
    this.loop = loop;
    this.waker = waker;
    out = port.output;
    session =
        port.sessions.open(
            identity, waker::wake, new Courtesy(() -> waker.wakeAfter(0), port.parsers, loop));
    longTexts = new LongTexts(port.parsers, loop, session, this::onParsed);
    conversation = new Conversation(session, inbox, port);
  }

  Parameters parameters() {
    return session.parameters();
  }

  @Override
  public void greet(int processId, int secretKey) {
    out.parameterStatus("session_authorization", parameters().identity().user());
    out.begin('K').int32(processId).int32(secretKey).end();
    conversation.readyForQuery();
  }

  @Override
  public void take(byte[] bytes) {
    isFresh |= conversation.isAtRest();
    arrivalNanos = session.nowNanos();
    inbox.add(bytes);
    inbox.fill();
  }

  private Message read(FramedMessage framed) {
    Message message = Message.of(framed);
    message.arrivalNanos = arrivalNanos;
    longTexts.onArrival(message);
    return message;
  }

  private void onParsed(@Nullable Throwable bug) {
    if (bug == null) {
      waker.wake();
    } else {
      waker.closeAfter(bug);
    }
  }

  @Override
  public boolean beginTurn() {
    SqlException error = cancellation;
    cancellation = null;
    if (error != null && isBusy() && conversation.statementNumber() == cancelledStatement) {
      if (session.mayHaveCommitted()) {
        session.cancelAtHome(error);
      } else {
        conversation.fail(error);
      }
    }
    return true;
  }

  @Override
  public boolean step(Turn turn) {
    boolean mayCutShort = isFresh;
    isFresh = false;
    return longTexts.areBack()
        && ((mayCutShort && Shortcut.take(inbox, conversation, session.scope(), out, turn))
            || conversation.step()
            || inbox.fill());
  }

  @Override
  public void endTurn() {
    long limitMillis = parameters().settings().timeoutMillis();
    long statement = limitMillis > 0 && isBusy() ? conversation.statementNumber() : -1;
    if (statement == timedStatement) {
      return;
    }
    stopTimeout();
    timedStatement = statement;
    if (statement >= 0) {
      timeout =
          loop.schedule(() -> cancel("statement timeout"), limitMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void stopTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  @Override
  public boolean canHoldOutput() {
    return conversation.canHoldOutput();
  }

  @Override
  public void onFlushed() {
    conversation.onFlushed();
  }

  @Override
  public boolean wantsInput(boolean isClientReading) {
    return isClientReading && !inbox.isFull();
  }

  @Override
  public boolean outlastsClient() {
    return false;
  }

  @Override
  public boolean isBusy() {
    return conversation.isBusy();
  }

  @Override
  public boolean isIdle() {
    return conversation.isIdle() && longTexts.areBack();
  }

  @Override
  public boolean isOver() {
    return conversation.lastWord() != null || (hasLeft() && !isBusy());
  }

  private boolean hasLeft() {
    return inbox.has(0, 'X') || (inbox.isEmpty() && inbox.violation() != null);
  }

  @Override
  public byte @Nullable [] lastWord() {
    SqlException reason = conversation.lastWord();
    if (reason == null && inbox.isEmpty()) {
      reason = inbox.violation();
    }
    return reason == null ? null : SqlPort.fatal(explain(reason));
  }

  @Override
  public SqlException explain(SqlException reason) {
    return session.abort(reason);
  }

  @Override
  public long heldBytes() {
    return inbox.heldBytes() + longTexts.heldBytes() + conversation.heldBytes();
  }

  @Override
  public void cancel() {
    cancel("user request");
  }

  /** Fails the statement in progress, or has home decide that if its commit has been sent. */
  private void cancel(String cause) {
    if (isBusy()) {
      cancellation = new SqlException("57014", "canceling statement due to " + cause);
      cancelledStatement = conversation.statementNumber();
      waker.wake();
    }
  }

  @Override
  public void close() {
    longTexts.abandon();
    session.close();
    stopTimeout();
  }
}
