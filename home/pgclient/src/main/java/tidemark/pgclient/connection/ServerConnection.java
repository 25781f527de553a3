package tidemark.pgclient.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.DuplexChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ByteWriter;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Splitter;
import tidemark.pgclient.session.FixedAtLogin;
import tidemark.pgclient.session.HeldStatements;
import tidemark.pgclient.session.Residue;
import tidemark.pgclient.session.Restoration;
import tidemark.pgclient.session.SessionState;

/**
 * One connection to PostgreSQL, and what the last session to use it has left there. All of that is
 * the pool's thread's. The channel's handlers may run on another, and only pass its events on.
 */
public final class ServerConnection extends ChannelInboundHandlerAdapter
    implements Restoration.Target {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final int CANCEL_REQUEST = 80877102;
  private static final int ATTEMPTS = 3;
  private static final int MAX_WHOLE_BYTES = 256 << 20;

  /** Linux doubles it. */
  static final int RECEIVE_BYTES = 64 << 10;

  /** The socket's thread stops reading while the pool's has yet to take so much. */
  private static final int MAX_TRANSIT_BYTES = 2 * RECEIVE_BYTES;

  /** Whoever is using the connection. */
  public interface Listener {
    void onMessage(FramedMessage message);

    /** No more messages are at hand. */
    default void onLull() {}

    default void onWritable() {}

    void onClosed();
  }

  /**
   * What a query of Tidemark's own gave.
   *
   * @param info its last message of that level, or empty
   * @param status of the transaction afterwards
   */
  public record Outcome(
      List<List<@Nullable String>> rows, String info, @Nullable SqlException error, char status) {}

  public final Channel channel;
  public final PostgresLogin login;
  public final long madeNanos;
  public final Map<String, String> reported = new HashMap<>();

  public final HeldStatements statements = new HeldStatements();

  /** Null until {@code Profiles} has read how it started. */
  public @Nullable Residue residue;

  /** Null for as long. */
  public @Nullable FixedAtLogin fixedAtLogin;

  /** A position of its server's WAL that covers its login; 0 if no look has given one. */
  public long loginPosition;

  /** Whether it is kept for open sessions, since its login can make no other like it. */
  public boolean isIrreplaceable;

  /** Start-up parameters that stand for an older session's defaults. */
  public Map<String, String> startedWith = Map.of();

  /** Whether the catalog may have been edited by hand since it was made. It is not told of that. */
  public boolean hasOldDefinitions;

  /** If so, until when its definitions were still the current ones. */
  public long currentUntilNanos;

  public boolean isRetired;

  /** Whether its last borrower will never come back for it. */
  public boolean isForOneQuery;

  public long lentNanos;
  public long releasedNanos;

  /** Until when only its last session may have it. */
  public long reservedNanos;

  private final GatewayThread scheduler;
  private final Splitter splitter = new Splitter("DdV", MAX_WHOLE_BYTES).cuttingLongReports();
  private final PausedReader pausedReader;
  private final EventLoop firstLoop;
  private final AtomicInteger transitBytes = new AtomicInteger();
  private Listener listener;
  private byte[] key = {};
  private @Nullable IntConsumer awaitsByte;
  private @Nullable ByteBuf unsent;
  private @Nullable OwnQuery ownQuery;
  private long transfers;
  private int unseenCloses;
  private boolean isPaused;
  private boolean isDelivering;
  private boolean hasEnded;
  private boolean isClosed;

  public ServerConnection(
      GatewayThread scheduler, Channel channel, PostgresLogin login, Listener listener) {
    this.scheduler = scheduler;
    this.channel = channel;
    this.login = login;
    firstLoop = channel.eventLoop();
    madeNanos = scheduler.nowNanos();
    this.listener = listener;
    pausedReader = new PausedReader(scheduler, channel, splitter::queuedBytes);
    channel.pipeline().addLast(this);
  }

  public Residue residue() {
    return Objects.requireNonNull(residue);
  }

  public boolean isLastOf(long session) {
    return residue != null && Objects.equals(residue.session, session);
  }

  public boolean isPrivate() {
    return residue != null && residue.isPrivate;
  }

  /** Whether it may have a definition that had been replaced when a session logged in. */
  public boolean isTooOldFor(SessionState state) {
    return hasOldDefinitions && state.loginNanos > currentUntilNanos && !isLastOf(state.session);
  }

  public boolean suits(SessionState state) {
    return fixedAtLogin == null || fixedAtLogin.suits(state);
  }

  public boolean isOpen() {
    return !isClosed;
  }

  /** Whether a query of Tidemark's own is under way. */
  public boolean isAsking() {
    return ownQuery != null;
  }

  /** Grows whenever bytes are sent or received. */
  public long transfers() {
    return transfers;
  }

  /** Whether bytes to or from PostgreSQL may be waiting at this end. */
  public boolean holdsBytesBack() {
    return isPaused || unsent != null || !channel.isWritable();
  }

  public void handOver(Listener next) {
    listener = next;
  }

  /** Notes a ParameterStatus or the BackendKeyData. */
  void learn(FramedMessage message) {
    ByteBuffer body = message.body();
    if (message.type() == 'S') {
      reported.put(FramedMessage.string(body), FramedMessage.string(body));
    } else {
      key = Arrays.copyOfRange(message.bytes(), body.position(), body.limit());
    }
  }

  /** That of its server process. */
  public int pid() {
    return key.length < Integer.BYTES ? 0 : ByteBuffer.wrap(key).getInt();
  }

  byte[] cancelRequest() {
    int length = 2 * Integer.BYTES + key.length;
    return ByteBuffer.allocate(length).putInt(length).putInt(CANCEL_REQUEST).put(key).array();
  }

  /** The answer to an SSLRequest has no framing. Gives -1 if more came with it. */
  void awaitByte(IntConsumer then) {
    awaitsByte = then;
  }

  /** The message leaves at the next {@link #flush}. */
  public void send(FramedMessage message) {
    if (unsent == null) {
      unsent = channel.alloc().ioBuffer();
    }
    if (unsent.writeBytes(message.bytes()).readableBytes() >= 32 << 10) {
      flush();
    }
  }

  public void sendNow(FramedMessage message) {
    send(message);
    flush();
  }

  public void flush() {
    ByteBuf bytes = unsent;
    if (bytes != null) {
      unsent = null;
      transfers++;
      var _ = channel.writeAndFlush(bytes, channel.voidPromise());
    }
  }

  /**
   * Runs a query while no other is under way. Of what comes back, the listener sees only
   * notifications. If the connection ends first, only the listener is told.
   */
  public void query(String sql, Consumer<Outcome> then) {
    statements.remove("");
    ownQuery = new OwnQuery(then);
    sendNow(FramedMessage.query(sql));
  }

  /**
   * Gives the rows of a query that should not fail, or else fails the reply. It is tried again,
   * since a late cancel or the session's own timeout can fail it. No transaction may be open.
   */
  @Override
  public void ask(String sql, Reply<?> reply, Consumer<List<List<@Nullable String>>> then) {
    // Under a session's defaults it could wait for every serializable write to end.
    ask("SET TRANSACTION NOT DEFERRABLE;" + sql, ATTEMPTS, reply, then);
  }

  private void ask(
      String sql, int attempts, Reply<?> reply, Consumer<List<List<@Nullable String>>> then) {
    query(
        sql,
        outcome -> {
          if (outcome.error() == null) {
            then.accept(outcome.rows());
          } else if (attempts > 1 && outcome.status() == 'I') {
            ask(sql, attempts - 1, reply, then);
          } else {
            reply.fail(outcome.error());
          }
        });
  }

  /** Closes a statement while nothing is under way. That cannot fail, so nothing waits for it. */
  public void closeUnseen(String statement) {
    unseenCloses++;
    send(FramedMessage.about('C', 'S', statement));
  }

  public void pause() {
    isPaused = true;
    channel.config().setAutoRead(false);
    pausedReader.start();
  }

  public void resume() {
    if (isPaused) {
      isPaused = false;
      deliver();
      // What has been sipped goes first, and may well pause it again.
      if (!isPaused) {
        pausedReader.stop();
        channel.config().setAutoRead(true);
      }
    }
  }

  /**
   * Rolls back what is open. Waits a moment for PostgreSQL to close its end, by when the connection
   * no longer counts against its limit.
   */
  public void close(Runnable then) {
    isClosed = true;
    pausedReader.stop();
    channel.config().setAutoRead(true);
    flush();
    channel.closeFuture().addListener(_ -> scheduler.execute(then));
    if (key.length == 0 || !channel.isWritable()) {
      var _ = channel.close();
    } else {
      var _ = ((DuplexChannel) channel).shutdownOutput();
      closeSoon(scheduler, channel);
    }
  }

  /** Drops all that has yet to reach PostgreSQL, and ends at once. Nobody is told. */
  void reset() {
    isClosed = true;
    pausedReader.stop();
    if (unsent != null) {
      unsent.release();
      unsent = null;
    }
    // From below TLS, which would first wait to send its goodbye. A closed channel has no handlers.
    ChannelHandlerContext lowest = channel.pipeline().firstContext();
    if (lowest != null) {
      var _ = lowest.close();
    }
  }

  /** Has whoever is using it give it up, as if it had been lost. */
  public void evictUser() {
    if (!isClosed) {
      listener.onClosed();
    }
  }

  /** In case PostgreSQL does not close it first. */
  public static void closeSoon(Scheduler scheduler, Channel channel) {
    scheduler.schedule(
        2 * Scheduler.SECONDS,
        () -> {
          var _ = channel.close();
        });
  }

  /** The same, between messages, and without a complaint in PostgreSQL's log. */
  public void leave(Runnable then) {
    send(FramedMessage.of('X', _ -> {}));
    close(then);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    byte[] bytes = ByteBufUtil.getBytes((ByteBuf) read);
    ((ByteBuf) read).release();
    if (firstLoop.inEventLoop()) {
      onRead(bytes);
      return;
    }
    boolean isAhead = transitBytes.addAndGet(bytes.length) > MAX_TRANSIT_BYTES;
    if (isAhead) {
      channel.config().setAutoRead(false);
    }
    scheduler.execute(
        () -> {
          transitBytes.addAndGet(-bytes.length);
          onRead(bytes);
          if (isAhead && (!isPaused || isClosed)) {
            channel.config().setAutoRead(true);
          }
        });
  }

  private void onRead(byte[] bytes) {
    transfers++;
    IntConsumer waiter = awaitsByte;
    awaitsByte = null;
    if (waiter != null) {
      scheduler.guarded(() -> waiter.accept(bytes.length == 1 ? bytes[0] : -1));
    } else if (!isClosed) {
      splitter.add(bytes);
      scheduler.guarded(this::deliver);
      pausedReader.onRead(bytes.length);
    }
  }

  private void deliver() {
    if (isDelivering) {
      return;
    }
    isDelivering = true;
    for (FramedMessage message; !isPaused && !isClosed && (message = next()) != null; ) {
      if (message.type() == 'S') {
        learn(message);
      }
      if (message.type() == '3' && unseenCloses > 0) {
        unseenCloses--;
      } else if (ownQuery == null || message.type() == 'A') {
        listener.onMessage(message);
      } else {
        ownQuery.take(message);
      }
    }
    isDelivering = false;
    if (!isClosed) {
      listener.onLull();
    }
    if (hasEnded && !isPaused && !isClosed) {
      isClosed = true;
      listener.onClosed();
    }
  }

  private @Nullable FramedMessage next() {
    try {
      return splitter.next();
    } catch (SqlException malformed) {
      LOG.warn("Closing a connection to PostgreSQL: {}", malformed.getMessage());
      var _ = channel.close();
      return null;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduler.execute(() -> listener.onWritable());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    scheduler.execute(
        () -> {
          hasEnded = true;
          deliver();
        });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Lost a connection of {}", login, cause);
    var _ = channel.close();
  }

  private final class OwnQuery {
    private final Consumer<Outcome> then;
    private final List<List<@Nullable String>> rows = new ArrayList<>();
    private final ByteWriter row = new ByteWriter();
    private String info = "";
    private @Nullable SqlException error;

    OwnQuery(Consumer<Outcome> then) {
      this.then = then;
    }

    void take(FramedMessage message) {
      switch (message.type()) {
        case 'D' -> {
          row.raw(message.bytes());
          if (message.isLast()) {
            rows.add(new FramedMessage('D', row.toBytes(), true, true).values());
            row.clear();
          }
        }
        case 'N' -> info = message.field('V').equals("INFO") ? message.field('M') : info;
        case 'E' -> error = message.asError();
        case 'Z' -> {
          ownQuery = null;
          then.accept(new Outcome(rows, info, error, message.status()));
        }
        default -> {}
      }
    }
  }
}
