package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.session.Courtesy;
import tidemark.frontend.session.Identity;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Output;

/** Joins a logged-in client's {@link Conversation} to its socket, with back-pressure both ways. */
final class Connection extends ByteToMessageDecoder implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /**
   * After a chunk of output, this many steps or the turn's time, the node's other work gets a turn.
   */
  private static final int STEPS_PER_TURN = 1024;

  private final Channel channel;
  private final Clients.Account account;
  private final MessageDecoder decoder = new MessageDecoder();
  private final Shortcut shortcut;
  private final Inbox inbox;
  private final LongTexts longTexts;
  private final Consumer<Message> onMessage = this::onMessage;
  private final Turn turn;
  private final Output out;
  private final DirectSender sender;
  private final @Nullable Socket plainSocket;
  private final Session session;
  private final Conversation conversation;
  private final Runnable wakeUp = this::wakeUp;

  private boolean running;
  private boolean wakeUpDue;
  private boolean ended;
  private boolean reading = true;
  private boolean flushIsDue;
  private boolean isEasingOff;
  private boolean hasEasedOff;
  private @Nullable SqlException cancellation;
  private long cancelledStatement;
  private long timedStatement = -1;
  private @Nullable Future<?> timeout;

  Connection(SqlPort port, Channel channel, Clients.Account account, Identity identity) {

    this.channel = channel;
    this.account = account;
    shortcut = port.shortcut;
    out = port.output;
    sender = port.sender;
    plainSocket = DirectSender.plainSocketOf(channel);
    session =
        port.sessions.open(
            identity, this::wake, new Courtesy(this::yieldTurn, port.parsers, channel.eventLoop()));
    inbox = new Inbox(session::nowNanos);
    longTexts = new LongTexts(port.parsers, channel.eventLoop(), session, inbox, this::onParsed);
    turn = new Turn(session::nowNanos);
    conversation = new Conversation(session, inbox, out, port.rowFormats);
  }

  Parameters parameters() {
    return session.parameters();
  }

  /** Ends the start-up. */
  void greet(int secretKey) {
    Identity identity = parameters().identity();
    out.begin('R').int32(0).end();
    out.parameterStatus("session_authorization", identity.user());
    out.begin('K').int32(identity.processId()).int32(secretKey).end();
    conversation.readyForQuery();
    flush();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (!ended && decoder.isBetweenMessages() && conversation.isAtRest() && channel.isWritable()) {
      takeShortcut(in);
    }
    if (ended) {
      in.skipBytes(in.readableBytes());
    } else {
      decoder.decode(in, onMessage);
    }
  }

  private void onMessage(Message message) {
    inbox.add(message);
    longTexts.onArrival(message);
  }

  private void onParsed(@Nullable Throwable bug) {
    if (bug == null) {
      run();
    } else {
      closeAfter(bug);
    }
  }

  private void takeShortcut(ByteBuf in) {
    try {
      shortcut.take(in, conversation, session.scope(), out, turn);
      if (!in.isReadable() && conversation.isAtRest()) {
        flush();
      } else {
        write();
      }
    } catch (RuntimeException bug) {
      closeAfter(bug);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    run();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && running) {
      // The turn's own flush made room, perhaps after it had stopped for want of that.
      yieldTurn();
    } else if (channel.isWritable()) {
      wake();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    end();
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Lost {}", this, cause);
    Sockets.close(channel);
  }

  private void wake() {
    if (!wakeUpDue) {
      wakeUpDue = true;
      channel.eventLoop().execute(wakeUp);
    }
  }

  /** Unlike a plain task, a timer lets the loop poll its sockets first. */
  private void yieldTurn() {
    if (!wakeUpDue) {
      wakeUpDue = true;
      var _ = channel.eventLoop().schedule(wakeUp, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void wakeUp() {
    wakeUpDue = false;
    run();
  }

  private void run() {
    if (ended || running || easesOff()) {
      return;
    }
    running = true;
    try {
      converse();
      if (conversation.canHoldOutput()) {
        write();
      }
      if (!conversation.canHoldOutput() || !channel.isWritable()) {
        flush();
      }
    } catch (RuntimeException bug) {
      closeAfter(bug);
    } finally {
      running = false;
      turn.end();
    }
    if (!ended) {
      settle();
    }
  }

  /** Puts a turn off, and reads nothing meanwhile, if it would add much to a heap that is short. */
  private boolean easesOff() {
    if (!isEasingOff && !hasEasedOff && account.shouldEaseOff()) {
      isEasingOff = true;
      reading = false;
      channel.config().setAutoRead(false);
      Runnable goOn =
          () -> {
            isEasingOff = false;
            hasEasedOff = true;
            run();
          };
      var _ = channel.eventLoop().schedule(goOn, Clients.EASE_OFF_MILLIS, TimeUnit.MILLISECONDS);
    }
    hasEasedOff = false;
    return isEasingOff;
  }

  private void closeAfter(Throwable bug) {
    LOG.error("Closing {} after an internal error", this, bug);
    out.clear();
    evict(new SqlException(SqlState.INTERNAL_ERROR, "internal error: see the node's log"));
  }

  private void converse() {
    cancelIfAsked();
    for (int steps = 1;
        channel.isWritable() && longTexts.areBack() && conversation.step();
        steps++) {
      if (out.size() >= Conversation.CHUNK_BYTES || steps == STEPS_PER_TURN || !turn.mayGoOn()) {
        flush();
        yieldTurn();
        return;
      }
    }
  }

  private void write() {
    if (out.size() > 0) {
      Sockets.queue(channel, out.drain(channel.alloc()));
      flushIsDue = true;
    }
  }

  private void flush() {
    if (plainSocket != null && out.size() > 0) {
      sender.offer(out, plainSocket, channel);
    }
    write();
    if (flushIsDue) {
      flushIsDue = false;
      channel.flush();
    }
    conversation.onFlushed();
  }

  /** Decides what the connection waits for next. */
  private void settle() {
    if (conversation.lastWord() != null) {
      leave(conversation.lastWord());
    } else if (inbox.peek(0) instanceof Message.Last last && !conversation.isBusy()) {
      leave(last.error);
    } else if (account.isDraining() && conversation.isIdle() && longTexts.areBack()) {
      leave(Clients.shuttingDown());
    } else {
      if (reading != (channel.isWritable() && !inbox.isFull())) {
        reading = !reading;
        channel.config().setAutoRead(reading);
      }
      watchTimeout();
      account.hold(
          inbox.heldBytes()
              + actualReadableBytes()
              + conversation.heldBytes()
              + Clients.unsentBytes(channel));
    }
  }

  private void watchTimeout() {
    long limitMillis = parameters().settings().timeoutMillis();
    long statement = limitMillis > 0 && conversation.isBusy() ? conversation.statementNumber() : -1;
    if (statement == timedStatement) {
      return;
    }
    stopTimeout();
    timedStatement = statement;
    if (statement >= 0) {
      Runnable expire = () -> cancel("statement timeout");
      timeout = channel.eventLoop().schedule(expire, limitMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void stopTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  /** Fails the statement in progress, or has home decide that if its commit has been sent. */
  void cancel(String cause) {
    if (conversation.isBusy()) {
      cancellation = new SqlException("57014", "canceling statement due to " + cause);
      cancelledStatement = conversation.statementNumber();
      wake();
    }
  }

  private void cancelIfAsked() {
    SqlException error = cancellation;
    cancellation = null;
    if (error != null
        && conversation.isBusy()
        && conversation.statementNumber() == cancelledStatement) {
      if (session.mayHaveCommitted()) {
        session.cancelAtHome(error);
      } else {
        conversation.fail(error);
      }
    }
  }

  @Override
  public void closeWhenIdle() {
    wake();
  }

  @Override
  public void evict(SqlException reason) {
    if (!ended && channel.isWritable()) {
      Sockets.send(channel, SqlPort.fatal(channel, session.abort(reason)));
    }
    end();
    Sockets.close(channel);
  }

  private void leave(@Nullable SqlException reason) {
    SqlException reported = reason == null ? null : session.abort(reason);
    end();
    account.hold(Clients.unsentBytes(channel));
    Sockets.closeAfter(channel, reported == null ? null : SqlPort.fatal(channel, reported));
  }

  private void end() {
    ended = true;
    longTexts.abandon();
    session.close();
    stopTimeout();
  }

  @Override
  public String toString() {
    return "the SQL connection from " + channel.remoteAddress();
  }
}
