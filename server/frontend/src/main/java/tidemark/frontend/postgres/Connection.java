package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.clients.Bypass;
import tidemark.frontend.clients.Client;
import tidemark.frontend.clients.Clients;
import tidemark.frontend.clients.Sockets;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.ClientSession;
import tidemark.session.base.Repeats;
import tidemark.session.requests.Step;
import tidemark.session.requests.Turn;
import tidemark.session.wire.Output;

/** Joins a logged-in client's session to its socket, with back-pressure both ways. */
final class Connection extends ChannelInboundHandlerAdapter implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /**
   * After a chunk of output, this many steps or the turn's time, the node's other work gets a turn.
   */
  private static final int STEPS_PER_TURN = 1024;

  /** How long what a client sent before it left may go on running. */
  private static final long PARTING_SECONDS = 2;

  private final Channel channel;
  private final Clients.Account account;
  private final Bypass bypass;
  private final Turn turn;
  private final LongTurns.Taker longTurns;
  private final LongSupplier nanoTime;
  private final Output out;
  private final DirectIo io;
  private final @Nullable Socket plainSocket;
  private final Runnable wakeUp = this::wakeUp;

  /** Null until the client has been greeted. */
  private @Nullable ClientSession<?> greeted;

  /** Null unless the session is at rest, and all that it has written has left. */
  private @Nullable Repeats repeats;

  private boolean running;
  private boolean wakeUpDue;
  private boolean ended;
  private boolean reading = true;
  private boolean isEasingOff;
  private boolean hasEasedOff;

  Connection(SqlPort port, Channel channel, Clients.Account account) {
    this.channel = channel;
    this.account = account;
    bypass = port.bypass;
    out = port.output;
    io = port.io;
    plainSocket = DirectIo.plainSocketOf(channel);
    nanoTime = port.sessions::nowNanos;
    turn = new Turn(nanoTime);
    longTurns = port.longTurns.new Taker();
    if (plainSocket != null) {
      port.directReads.accept(channel, this::readDirectly);
    }
  }

  /** Ends the start-up. */
  void greet(ClientSession<?> session, int processId, int secretKey) {
    greeted = session;
    out.begin('R').int32(0).end();
    session.greet(out);
    out.begin('K').int32(processId).int32(secretKey).end();
    session.ready(out);
    flush();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf in = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(in);
    in.release();
    int taken = repeat(bytes, bytes.length);
    offer(taken == 0 ? bytes : Arrays.copyOfRange(bytes, taken, bytes.length));
  }

  /**
   * Reads a socket that is ready without Netty's pipeline, whose dozen objects cost more than a hit
   * does. Gives false to leave it to Netty.
   */
  private boolean readDirectly() {
    int length = repeats == null || plainSocket == null ? 0 : io.receive(plainSocket);
    if (length == 0) {
      return false;
    }
    int taken = repeat(io.received, length);
    if (taken < length) {
      offer(Arrays.copyOfRange(io.received, taken, length));
    }
    runUnlessAtRest();
    return true;
  }

  private void offer(byte[] bytes) {
    if (bytes.length > 0 && !ended) {
      repeats = null;
      Objects.requireNonNull(greeted).offer(bytes);
    }
  }

  /** Gives how many of the bytes it has answered without the session. */
  private int repeat(byte[] bytes, int length) {
    if (repeats == null) {
      return 0;
    }
    running = true;
    try {
      int taken = repeats.answer(bytes, length, out);
      if (plainSocket != null) {
        io.send(out, plainSocket);
      }
      if (out.size() > 0) {
        flush();
        repeats = hasUnsentBytes() ? null : repeats;
      }
      return taken;
    } catch (RuntimeException bug) {
      closeAfter(bug);
      return length;
    } finally {
      running = false;
    }
  }

  private boolean hasUnsentBytes() {
    // It is null once the channel is closing.
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    return queued == null || queued.totalPendingWriteBytes() > 0;
  }

  private void runUnlessAtRest() {
    if (repeats == null) {
      run();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    runUnlessAtRest();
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
    Objects.requireNonNull(greeted).noteHangUp();
    if (greeted.outlastsClient()) {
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

  void wake() {
    if (!wakeUpDue) {
      wakeUpDue = true;
      channel.eventLoop().execute(wakeUp);
    }
  }

  /** Even with no delay, the loop polls its sockets first. */
  void wakeAfter(long delayNanos) {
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
    ClientSession<?> session = greeted;
    repeats = null;
    if (session == null || ended || running || easesOff()) {
      return;
    }
    running = true;
    try {
      long startNanos = nanoTime.getAsLong();
      long delayNanos = longTurns.delayNanos(startNanos);
      boolean isPutOff = delayNanos > 0;
      if (isPutOff) {
        wakeAfter(delayNanos);
      } else {
        converse(session);
        session.endTurn();
        longTurns.onTurn(startNanos, nanoTime.getAsLong());
      }
      flush();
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

  private void closeAfter(Throwable bug) {
    LOG.error("Closing {} after an internal error", this, bug);
    out.clear();
    evict(new SqlException(SqlState.INTERNAL_ERROR, "internal error: see the node's log"));
  }

  private void converse(ClientSession<?> session) {
    for (int steps = 1;
        (channel.isWritable() || (!channel.isActive() && session.outlastsClient()))
            && session.step(out);
        steps++) {
      if (out.size() >= Step.CHUNK_BYTES || steps == STEPS_PER_TURN || !turn.mayGoOn()) {
        flush();
        wakeAfter(0);
        return;
      }
    }
  }

  private void flush() {
    if (plainSocket != null && out.size() > 0 && !hasUnsentBytes()) {
      io.send(out, plainSocket);
    }
    if (out.size() > 0 && channel.isActive()) {
      Sockets.send(channel, out.drain(channel.alloc()));
    }
    out.clear();
  }

  /** Decides what the connection waits for next. */
  private void settle(ClientSession<?> session, boolean isPutOff) {
    if (session.isOver()) {
      FramedMessage lastWord = session.lastWord();
      leave(lastWord == null ? null : lastWord.bytes());
    } else if (!channel.isActive() && !session.isBusy() && !wakeUpDue) {
      end();
    } else if (account.isDraining() && session.isIdle() && !isPutOff) {
      leave(SqlPort.fatal(Clients.shuttingDown()));
    } else if (bypass.isOn() && session.isIdle() && !isPutOff) {
      leave(SqlPort.fatal(Bypass.reason()));
    } else {
      // A client may send all before it reads anything, so it is read while its answers wait.
      if (reading == (session.isFull() || (session.isBehind() && channel.isWritable()))) {
        reading = !reading;
        channel.config().setAutoRead(reading);
      }
      account.hold(session.heldBytes() + Clients.unsentBytes(channel));
      if (!ended && !isPutOff && !hasUnsentBytes()) {
        repeats = session.rest();
      }
    }
  }

  @Override
  public void closeWhenIdle() {
    wake();
  }

  @Override
  public void evict(SqlException reason) {
    if (!ended && greeted != null && channel.isWritable() && greeted.isBetweenMessages()) {
      Sockets.send(channel, Unpooled.wrappedBuffer(SqlPort.fatal(greeted.explain(reason))));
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
    repeats = null;
    if (greeted != null) {
      greeted.close();
    }
  }

  @Override
  public String toString() {
    return "the SQL connection from " + channel.remoteAddress();
  }
}
