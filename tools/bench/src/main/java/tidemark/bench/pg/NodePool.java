package tidemark.bench.pg;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread's connections to one node. A request takes a connection to itself, and the pool grows
 * when none is idle, so a slow read holds up no other.
 */
final class NodePool implements PgConnection.Listener {
  private static final int MAX_OPENING = 64;
  private static final int MAX_WAITING = 200_000;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  final String name;

  /** As by a load balancer: it keeps its connections, and gets no requests. */
  boolean withdrawn;

  private final int spareConnections;
  private final PoolSettings settings;
  private final Bootstrap bootstrap;
  private final Consumer<Request> sendElsewhere;
  private final Set<PgConnection> connections = new LinkedHashSet<>();
  private final Set<PgConnection> opening = new HashSet<>();
  private final ArrayDeque<PgConnection> idle = new ArrayDeque<>();
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();
  private @Nullable PgConnection filling;
  private String lastFailure = "not connected yet";
  private boolean up;
  private boolean mayGrow;
  private boolean closed;

  NodePool(
      String name,
      InetSocketAddress address,
      int spareConnections,
      PoolSettings settings,
      EventLoop loop,
      Consumer<Request> sendElsewhere) {
    this.name = name;
    this.spareConnections = spareConnections;
    this.settings = settings;
    this.sendElsewhere = sendElsewhere;
    this.bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 5000)
            .remoteAddress(address);
  }

  boolean isUp() {
    return up && !withdrawn;
  }

  String lastFailure() {
    return lastFailure;
  }

  void send(Request request) {
    if (filling != null && mayShare(request)) {
      addToPipeline(filling, request);
      return;
    }
    PgConnection connection = idle.pollLast();
    if (connection == null) {
      enqueue(request);
    } else if (mayShare(request)) {
      addToPipeline(connection, request);
    } else {
      connection.write(request);
      connection.flush();
    }
  }

  private boolean mayShare(Request request) {
    return request.readOnly()
        || (settings.login().manner() == Login.Manner.HASTY
            && request.calls().size() == 1
            && request.next() == null);
  }

  private void addToPipeline(PgConnection connection, Request request) {
    filling = connection;
    connection.write(request);
    if (connection.requestsInFlight() >= settings.pipeline()) {
      flush();
    }
  }

  void flush() {
    if (filling != null) {
      filling.flush();
      filling = null;
    }
  }

  private void enqueue(Request request) {
    if (waiting.size() >= MAX_WAITING) {
      giveUp(request);
      return;
    }
    waiting.add(request);
    if (mayGrow && opening.size() < Math.min(MAX_OPENING, waiting.size())) {
      open();
    }
  }

  /** Called a few times a second: reconnects, and ends waits that have gone on too long. */
  void maintain(long nowNanos) {
    mayGrow = true;
    int missing = (up ? spareConnections : 1) - (up ? connections : opening).size();
    for (int i = 0; i < missing; i++) {
      open();
    }
    while (!waiting.isEmpty() && nowNanos - waiting.element().createdNanos() > MAX_WAIT_NANOS) {
      giveUp(waiting.remove());
    }
    List.copyOf(connections).forEach(connection -> connection.closeIfStuck(nowNanos));
  }

  void close() {
    closed = true;
    while (!waiting.isEmpty()) {
      giveUp(waiting.remove());
    }
    List.copyOf(connections).forEach(PgConnection::abandon);
  }

  private void giveUp(Request request) {
    request.end(new Reply.Failed(Reply.Failed.UNSENT, "no connection to " + name + " came free"));
  }

  private void open() {
    if (closed || connections.size() >= settings.maxConnections()) {
      return;
    }
    var connection = new PgConnection(name, settings.login(), settings.statements(), this);
    connections.add(connection);
    opening.add(connection);
    bootstrap
        .clone()
        .handler(connection)
        .connect()
        .addListener(
            result -> {
              if (!result.isSuccess()) {
                onClosed(
                    connection,
                    new Reply.Failed(Reply.Failed.LOST, name + ": " + result.cause().getMessage()));
              }
            });
  }

  @Override
  public void onIdle(PgConnection connection) {
    if (!opening.isEmpty()) {
      opening.remove(connection);
    }
    up = true;
    idle.add(connection);
    while (!waiting.isEmpty()
        && (filling != null ? mayShare(waiting.element()) : !idle.isEmpty())) {
      send(waiting.remove());
    }
    flush();
  }

  @Override
  public void onClosed(PgConnection connection, Reply.Failed failure) {
    connections.remove(connection);
    idle.remove(connection);
    boolean refused = opening.remove(connection);
    lastFailure = failure.message();
    // A node at its connection limit still serves the connections that it has.
    mayGrow &= !refused;
    if (connections.size() == opening.size() || failure.code().equals(Reply.Failed.LOST)) {
      up = false;
      List<Request> stranded = List.copyOf(waiting);
      waiting.clear();
      stranded.forEach(sendElsewhere);
    }
  }
}
