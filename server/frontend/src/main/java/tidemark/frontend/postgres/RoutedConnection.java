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
import tidemark.frontend.routing.Router;
import tidemark.frontend.wire.Output;

/** Joins a {@link Router} to its client's socket, with back-pressure both ways. */
final class RoutedConnection extends ChannelInboundHandlerAdapter implements Client {
  private static final Logger LOG = LoggerFactory.getLogger(RoutedConnection.class);

  /** After this long, or a chunk of output, the loop's other clients get a turn. */
  private static final long TURN_NANOS = 300_000;

  private static final int STEPS_PER_LOOK_AT_CLOCK = 8;

  /** PostgreSQL runs what a client sent before it left, so that gets a moment to finish. */
  private static final long PARTING_SECONDS = 2;

  private final Channel channel;
  private final Clients.Account account;
  private final Output out;
  private final DirectSender sender;
  private final @Nullable Socket plainSocket;
  private final Runnable wakeUp = this::wakeUp;
  private final LongTurns.Taker turns;
  private @Nullable Router router;
  private boolean wakeUpDue;
  private boolean running;
  private boolean ended;
  private boolean isPutOff;

  RoutedConnection(SqlPort port, Channel channel, Clients.Account account) {
    this.channel = channel;
    this.account = account;
    out = port.output;
    turns = port.longTurns.new Taker();
    sender = port.sender;
    plainSocket = DirectSender.plainSocketOf(channel);
  }

  /** Ends the start-up. */
  void greet(Router session, int processId, int secretKey) {
    router = session;
    out.begin('R').int32(0).end();
    session.greet(out);
    out.begin('K').int32(processId).int32(secretKey).end();
    session.ready(out);
    Sockets.send(channel, out.drain(channel.alloc()));
  }

  void cancel() {
    Objects.requireNonNull(router).cancel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    ByteBuf bytes = (ByteBuf) read;
    if (!ended) {
      Objects.requireNonNull(router).offer(ByteBufUtil.getBytes(bytes));
    }
    bytes.release();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    run();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      wake();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    run();
    if (!ended) {
      var _ = channel.eventLoop().schedule(this::end, PARTING_SECONDS, TimeUnit.SECONDS);
    }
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

  private void wakeUp() {
    wakeUpDue = false;
    run();
  }

  private void run() {
    Router session = router;
    if (session == null || ended || running) {
      return;
    }
    running = true;
    try {
      converse(session);
      settle(session);
    } catch (RuntimeException bug) {
      LOG.error("Closing {} after an internal error", this, bug);
      out.clear();
      evict(new SqlException(SqlState.INTERNAL_ERROR, "internal error: see the node's log"));
    } finally {
      running = false;
    }
  }

  private void converse(Router session) {
    long startNanos = System.nanoTime();
    long delayNanos = turns.delayNanos(startNanos);
    isPutOff = delayNanos > 0;
    if (isPutOff) {
      wakeAfter(delayNanos);
      return;
    }
    for (int steps = 1;
        (channel.isWritable() || !channel.isActive()) && session.step(out);
        steps++) {
      if (out.size() >= Router.CHUNK_BYTES
          || (steps % STEPS_PER_LOOK_AT_CLOCK == 0
              && System.nanoTime() - startNanos > TURN_NANOS)) {
        wakeAfter(0);
        break;
      }
    }
    turns.onTurn(startNanos, System.nanoTime());
    if (plainSocket != null && out.size() > 0) {
      sender.offer(out, plainSocket, channel);
    }
    if (out.size() > 0 && channel.isActive()) {
      Sockets.send(channel, out.drain(channel.alloc()));
    }
    out.clear();
  }

  /** Unlike a plain task, a timer lets the loop poll its sockets first. */
  private void wakeAfter(long delayNanos) {
    if (!wakeUpDue) {
      wakeUpDue = true;
      var _ = channel.eventLoop().schedule(wakeUp, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Decides what the connection waits for next. */
  private void settle(Router session) {
    if (session.isOver()) {
      var lastWord = session.lastWord();
      leave(lastWord == null ? null : Unpooled.wrappedBuffer(lastWord.bytes()));
    } else if (!channel.isActive() && !session.isBusy() && !isPutOff) {
      end();
    } else if (account.isDraining() && session.isIdle() && !isPutOff) {
      leave(SqlPort.fatal(channel, Clients.shuttingDown()));
    } else {
      // A client may send all before it reads anything, so it is read while its answers wait.
      channel.config().setAutoRead(!session.isFull());
      account.hold(session.heldBytes() + Clients.unsentBytes(channel));
    }
  }

  @Override
  public void closeWhenIdle() {
    wake();
  }

  @Override
  public void evict(SqlException reason) {
    if (!ended && router != null && channel.isWritable() && router.isBetweenMessages()) {
      Sockets.send(channel, SqlPort.fatal(channel, router.explain(reason)));
    }
    end();
    Sockets.close(channel);
  }

  private void leave(@Nullable ByteBuf lastWord) {
    end();
    account.hold(Clients.unsentBytes(channel));
    Sockets.closeAfter(channel, lastWord);
  }

  private void end() {
    ended = true;
    if (router != null) {
      router.close();
    }
  }

  @Override
  public String toString() {
    return "the SQL connection from " + channel.remoteAddress();
  }
}
