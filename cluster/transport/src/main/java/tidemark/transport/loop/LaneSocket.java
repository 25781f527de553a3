package tidemark.transport.loop;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Future;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A channel's registration with a {@link Lane}, which outlasts those with the lane's carriers.
 * Netty's epoll is level-triggered, so whatever arrives during a move is reported after it.
 */
final class LaneSocket implements IoRegistration, EpollIoHandle {
  private static final Logger LOG = LoggerFactory.getLogger(LaneSocket.class);

  private final Lane lane;
  private final EpollIoHandle channel;
  private @Nullable IoRegistration carried;
  private @Nullable IoOps wanted;
  private volatile boolean cancelled;

  /** See {@link Lanes#readDirectly}. */
  @Nullable BooleanSupplier reader;

  LaneSocket(Lane lane, EpollIoHandle channel) {
    this.lane = lane;
    this.channel = channel;
  }

  /** On the carrier's thread, where the outcome is known at once. */
  Future<IoRegistration> join(IoEventLoop carrier) {
    Future<IoRegistration> joined = carrier.register(this);
    carried = joined.getNow();
    return joined;
  }

  void leaveCarrier() {
    Objects.requireNonNull(carried).cancel();
  }

  void rejoin(IoEventLoop carrier) {
    try {
      if (!join(carrier).isSuccess()) {
        closeChannel();
      } else if (wanted != null) {
        submit(wanted);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("Closing a connection that could not be moved to another thread", e);
      closeChannel();
    }
  }

  private void closeChannel() {
    try {
      channel.close();
    } catch (Exception e) {
      LOG.debug("Could not close a connection", e);
    }
  }

  @Override
  public void handle(IoRegistration unused, IoEvent event) {
    long startNanos = System.nanoTime();
    boolean hasOnlyBytes = ((EpollIoEvent) event).ops().equals(EpollIoOps.EPOLLIN);
    if (reader == null || !hasOnlyBytes || !reader.getAsBoolean()) {
      channel.handle(this, event);
    }
    lane.onBusy(System.nanoTime() - startNanos);
  }

  @Override
  public FileDescriptor fd() {
    return channel.fd();
  }

  @Override
  public void close() throws Exception {
    channel.close();
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // Netty's signature.
  public <T> T attachment() {
    return Objects.requireNonNull(carried).attachment();
  }

  @Override
  public long submit(IoOps ops) {
    wanted = ops;
    return carried == null ? -1 : carried.submit(ops);
  }

  @Override
  public boolean isValid() {
    return !cancelled;
  }

  @Override
  public boolean cancel() {
    if (cancelled) {
      return false;
    }
    cancelled = true;
    lane.forget(channel, this);
    if (carried != null) {
      carried.cancel();
    }
    channel.unregistered();
    return true;
  }
}
