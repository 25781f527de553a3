package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Socket;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Output;

/** Joins a logged-in client's {@link Dialogue} to its socket, with back-pressure both ways. */
final class Connection extends ChannelInboundHandlerAdapter implements Client, Dialogue.Waker {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /**
   * After a chunk of output, this many steps or the turn's time, the node's other work gets a turn.
   */
  private static final int STEPS_PER_TURN = 1024;

  /** How long what a client sent before it left may go on running. */
  private static final long PARTING_SECONDS = 2;

  private final Channel channel;
  private final Clients.Account account;
  private final Turn turn;
  private final Output out;
  private final DirectSender sender;
  private final @Nullable Socket plainSocket;
  private final Runnable wakeUp = this::wakeUp;

  /** Null until the client has been greeted. */
  private @Nullable Dialogue dialogue;

  private boolean running;
  private boolean wakeUpDue;
  private boolean ended;
  private boolean reading = true;
  private boolean flushIsDue;
  private boolean isEasingOff;
  private boolean hasEasedOff;

  Connection(SqlPort port, Channel channel, Clients.Account account) {
    this.channel = channel;
    this.account = account;
    out = port.output;
    sender = port.sender;
    plainSocket = DirectSender.plainSocketOf(channel);
    turn = new Turn(port.sessions::nowNanos);
  }

  /** Ends the start-up. */
  void greet(Dialogue session, int processId, int secretKey) {
    dialogue = session;
    out.begin('R').int32(0).end();
    session.greet(processId, secretKey);
    flush(session);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(in);
    in.release();
    if (!ended) {
      Objects.requireNonNull(dialogue).take(bytes);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    run();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && running) {
      // The turn's own flush made room, perhaps after it had stopped for want of that.
      wakeAfter(0);
    } else if (channel.isWritable()) {
      wake();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (Objects.requireNonNull(dialogue).outlastsClient()) {
      run();
    } else {
      end();
    }
    if (!ended) {
      var _ = channel.eventLoop().schedule(this::end, PARTING_SECONDS, TimeUnit.SECONDS);
    }
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Lost {}", this, cause);
    Sockets.close(channel);
  }

  @Override
  public void wake() {
    if (!wakeUpDue) {
      wakeUpDue = true;
      channel.eventLoop().execute(wakeUp);
    }
  }

  @Override
  public void wakeAfter(long delayNanos) {
    if (!wakeUpDue) {
      wakeUpDue = true;
      var _ = channel.eventLoop().schedule(wakeUp, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void wakeUp() {
    wakeUpDue = false;
    run();
  }

  private void run() {
    Dialogue session = dialogue;
    if (session == null || ended || running || easesOff()) {
      return;
    }
    running = true;
    try {
      boolean isPutOff = !session.beginTurn();
      if (!isPutOff) {
        converse(session);
        session.endTurn();
      }
      if (session.canHoldOutput()) {
        write();
      }
      if (!session.canHoldOutput() || !channel.isWritable()) {
        flush(session);
      }
      if (!ended) {
        settle(session, isPutOff);
      }
    } catch (RuntimeException bug) {
      closeAfter(bug);
    } finally {
      running = false;
      turn.end();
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

  @Override
  public void closeAfter(Throwable bug) {
    LOG.error("Closing {} after an internal error", this, bug);
    out.clear();
    evict(new SqlException(SqlState.INTERNAL_ERROR, "internal error: see the node's log"));
  }

  private void converse(Dialogue session) {
    for (int steps = 1;
        (channel.isWritable() || (!channel.isActive() && session.outlastsClient()))
            && session.step(turn);
        steps++) {
      if (out.size() >= Conversation.CHUNK_BYTES || steps == STEPS_PER_TURN || !turn.mayGoOn()) {
        flush(session);
        wakeAfter(0);
        return;
      }
    }
  }

  private void write() {
    if (out.size() > 0 && channel.isActive()) {
      Sockets.queue(channel, out.drain(channel.alloc()));
      flushIsDue = true;
    }
    out.clear();
  }

  private void flush(Dialogue session) {
    if (plainSocket != null && out.size() > 0) {
      sender.offer(out, plainSocket, channel);
    }
    write();
    if (flushIsDue) {
      flushIsDue = false;
      channel.flush();
    }
    session.onFlushed();
  }

  /** Decides what the connection waits for next. */
  private void settle(Dialogue session, boolean isPutOff) {
    if (session.isOver()) {
      leave(session.lastWord());
    } else if (!channel.isActive() && !session.isBusy() && !wakeUpDue) {
      end();
    } else if (account.isDraining() && session.isIdle() && !isPutOff) {
      leave(SqlPort.fatal(Clients.shuttingDown()));
    } else {
      if (reading != session.wantsInput(channel.isWritable())) {
        reading = !reading;
        channel.config().setAutoRead(reading);
      }
      account.hold(session.heldBytes() + Clients.unsentBytes(channel));
    }
  }

  @Override
  public void closeWhenIdle() {
    wake();
  }

  @Override
  public void evict(SqlException reason) {
    SqlException told =
        !ended && dialogue != null && channel.isWritable() ? dialogue.explain(reason) : null;
    if (told != null) {
      Sockets.send(channel, Unpooled.wrappedBuffer(SqlPort.fatal(told)));
    }
    end();
    Sockets.close(channel);
  }

  private void leave(byte @Nullable [] lastWord) {
    end();
    account.hold(Clients.unsentBytes(channel));
    Sockets.closeAfter(channel, lastWord == null ? null : Unpooled.wrappedBuffer(lastWord));
  }

  private void end() {
    ended = true;
    if (dialogue != null) {
      dialogue.close();
    }
  }

  @Override
  public String toString() {
    return "the SQL connection from " + channel.remoteAddress();
  }
}
