package tidemark.transport.loop;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;

/**
 * A node's thread: one Netty event loop, which also serves its in-site sockets.
 *
 * <p>A task that throws may have left the node's state half changed, and a cache in that state
 * could serve a wrong answer. So by default it halts the process.
 */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(EventLoopScheduler.class);

  /** EX_SOFTWARE of sysexits.h. */
  private static final int INTERNAL_ERROR_STATUS = 70;

  private final EventLoopGroup group;
  private final EventLoop loop;
  private final Consumer<Throwable> onBug;

  public EventLoopScheduler(String threadName) {
    this(threadName, EventLoopScheduler::halt);
  }

  /** Hands whatever a task throws to {@code onBug} instead of halting. */
  public EventLoopScheduler(String threadName, Consumer<Throwable> onBug) {
    this.group = SocketTypes.newLoops(threadName, 1);
    this.loop = group.next();
    this.onBug = onBug;
  }

  public EventLoop eventLoop() {
    return loop;
  }

  /** The class of listening sockets that {@link #eventLoop} takes. */
  public Class<? extends ServerSocketChannel> serverChannelClass() {
    return SocketTypes.TCP_SERVER;
  }

  /** The class of connected sockets that {@link #eventLoop} takes. */
  public Class<? extends SocketChannel> channelClass() {
    return SocketTypes.TCP;
  }

  @Override
  public long nowNanos() {
    return BootClock.nowNanos();
  }

  @Override
  public long wallMicros() {
    return BootClock.wallMicros();
  }

  /** Once the scheduler is closed, tasks are dropped. */
  @Override
  public void execute(Runnable task) {
    executeOn(loop, task);
  }

  /** More loops of the same kind, which the caller must stop. */
  public EventLoopGroup newLoops(String threadName, int count) {
    return SocketTypes.newLoops(threadName, count);
  }

  /** Threads for work that takes long, under the same rules as {@link #execute}. */
  public Executor newWorkers(String threadName, int count) {
    ThreadFactory threads = new DefaultThreadFactory(threadName, true);
    Executor pool =
        Executors.newFixedThreadPool(
            count,
            work ->
                threads.newThread(
                    () -> {
                      ThreadPlacement.giveWay();
                      work.run();
                    }));
    return task -> pool.execute(() -> guarded(task));
  }

  /** Another of the node's loops, under the same rules as {@link #execute}. */
  public Executor guarding(EventLoop other) {
    return task -> executeOn(other, task);
  }

  private void executeOn(EventLoop target, Runnable task) {
    try {
      target.execute(() -> guarded(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("dropped a task after shutdown", e);
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = loop.schedule(() -> guarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** Runs a task at once, for a socket handler that is on the loop already. */
  public void guarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      reportBug(e);
    }
  }

  /** From another thread: runs the task on the loop, and returns or throws what it does. */
  public <T> T call(Supplier<T> task) {
    return loop.submit(task::get).syncUninterruptibly().getNow();
  }

  public void reportBug(Throwable cause) {
    onBug.accept(cause);
  }

  @Override
  public void close() {
    SocketTypes.stop(group);
  }

  private static void halt(Throwable cause) {
    try {
      LOG.error("internal error: stopping, because this node's state may be inconsistent", cause);
    } finally {
      Runtime.getRuntime().halt(INTERNAL_ERROR_STATUS);
    }
  }
}
