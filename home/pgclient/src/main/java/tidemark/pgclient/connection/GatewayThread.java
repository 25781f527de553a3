package tidemark.pgclient.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.Executor;
import tidemark.core.Scheduler;

/** The pool's thread, with its sockets to PostgreSQL. The simulator has its own. */
public interface GatewayThread extends Scheduler {
  /** Runs a task at once, as the scheduler would, for a socket's handler. */
  void guarded(Runnable task);

  /** Another thread, which may block. */
  Executor newWorker(String name);

  /** It may block, so it is called on another thread. */
  InetAddress resolve(String hostName) throws UnknownHostException;

  ChannelFuture connect(SocketAddress address);

  /**
   * May hand a socket to another thread, which then makes its system calls and runs its handlers.
   * Nothing is to be sent until the task has run, on this thread.
   */
  default void offload(Channel channel, Runnable then) {
    then.run();
  }

  /** Whether its server's machine has for a moment acknowledged nothing, and may be dead. */
  default boolean isFallingSilent(Channel channel) {
    return false;
  }
}
