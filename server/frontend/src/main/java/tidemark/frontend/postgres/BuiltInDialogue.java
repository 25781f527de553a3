package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Courtesy;
import tidemark.frontend.session.Identity;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Output;

/** A session of the built-in database: feeds its {@link Conversation}, and cancels statements. */
final class BuiltInDialogue implements Dialogue {
  private final EventExecutor loop;
  private final Waker waker;
  private final MessageDecoder decoder = new MessageDecoder();
  private final Shortcut shortcut;
  private final Inbox inbox;
  private final LongTexts longTexts;
  private final Consumer<Message> onMessage = this::onMessage;
  private final Output out;
  private final Session session;
  private final Conversation conversation;
  private @Nullable SqlException cancellation;
  private long cancelledStatement;
  private long timedStatement = -1;
  private @Nullable Future<?> timeout;

  BuiltInDialogue(SqlPort port, EventExecutor loop, Waker waker, Identity identity) {
    this.loop = loop;
    this.waker = waker;
    shortcut = port.shortcut;
    out = port.output;
    session =
        port.sessions.open(
            identity, waker::wake, new Courtesy(() -> waker.wakeAfter(0), port.parsers, loop));
    inbox = new Inbox(session::nowNanos);
    longTexts = new LongTexts(port.parsers, loop, session, inbox, this::onParsed);
    conversation = new Conversation(session, inbox, out, port.rowFormats);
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
  public boolean isAtRest() {
    return decoder.isBetweenMessages() && conversation.isAtRest();
  }

  @Override
  public void takeShortcut(ByteBuf in, Turn turn) {
    shortcut.take(in, conversation, session.scope(), out, turn);
  }

  @Override
  public void take(ByteBuf in) {
    decoder.decode(in, onMessage);
  }

  private void onMessage(Message message) {
    inbox.add(message);
    longTexts.onArrival(message);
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
  public boolean step() {
    return longTexts.areBack() && conversation.step();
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
    return conversation.lastWord() != null || (inbox.peek(0) instanceof Message.Last && !isBusy());
  }

  @Override
  public byte @Nullable [] lastWord() {
    SqlException reason = conversation.lastWord();
    if (reason == null && inbox.peek(0) instanceof Message.Last last) {
      reason = last.error;
    }
    return reason == null ? null : SqlPort.fatal(explain(reason));
  }

  @Override
  public SqlException explain(SqlException reason) {
    return session.abort(reason);
  }

  @Override
  public long heldBytes() {
    return inbox.heldBytes() + conversation.heldBytes();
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
