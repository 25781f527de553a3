package tidemark.simulator.routed;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tidemark.pgclient.connection.GatewayThread;
import tidemark.postgres.connect.Machine;
import tidemark.simulator.machine.NodeChannel;
import tidemark.simulator.postgres.Backend;
import tidemark.simulator.postgres.Postgres;
import tidemark.testkit.SimNode;

/** The pool's thread on a simulated node, with sockets that lead to the model. */
record SimulatedPoolThread(SimNode node, Machine machine, Postgres postgres)
    implements GatewayThread {
  @Override
  public long nowNanos() {
    return node.nowNanos();
  }

  @Override
  public long wallMicros() {
    return node.wallMicros();
  }

  @Override
  public void execute(Runnable task) {
    node.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    node.schedule(delayNanos, task);
  }

  @Override
  public void guarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error bug) {
      // Netty would take it for the socket's failure.
      node.execute(
          () -> {
            throw bug;
          });
    }
  }

  @Override
  public Executor newWorker(String name) {
    return machine.newThreads(name, 1);
  }

  @Override
  public InetAddress resolve(String hostName) throws UnknownHostException {
    return InetAddress.getByAddress(hostName, new byte[Integer.BYTES]);
  }

  @Override
  public ChannelFuture connect(SocketAddress address) {
    Socket socket = new Socket(node, address);
    Backend.connect(postgres, ((InetSocketAddress) address).getPort(), node, socket);
    return socket.connected;
  }

  @Override
  public boolean isFallingSilent(Channel channel) {
    return channel instanceof Socket socket
        && socket.backend != null
        && socket.backend.isFallingSilent();
  }

  private static final class Socket extends NodeChannel implements DuplexChannel, Backend.Peer {
    private final SocketAddress address;
    private final ChannelPromise connected = newPromise();
    private @Nullable Backend backend;

    Socket(SimNode node, SocketAddress address) {
      super(node);
      this.address = address;
      closeFuture()
          .addListener(
              _ -> {
                var _ = shutdownOutput();
              });
    }

    @Override
    public SocketAddress remoteAddress() {
      return address;
    }

    @Override
    protected void onOutput(byte[] bytes) {
      Objects.requireNonNull(backend).send(bytes);
    }

    @Override
    public void onConnected(@Nullable Backend made) {
      backend = made;
      var _ = made == null ? connected.setFailure(new ConnectException()) : connected.setSuccess();
    }

    @Override
    public void onBytes(byte[] bytes) {
      receive(bytes);
    }

    @Override
    public void onClosed() {
      var _ = close();
    }

    @Override
    public ChannelFuture shutdownOutput() {
      if (backend != null) {
        backend.hangUp();
      }
      return newSucceededFuture();
    }

    // The pool uses no more of a duplex channel.

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdownInput() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdown() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOutputShutdown() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isInputShutdown() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isShutdown() {
      throw new UnsupportedOperationException();
    }
  }
}
