package tidemark.transport.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An event loop without a thread of its own. A real loop carries it, and it can pass to another
 * with all its sockets, tasks and timers. One thread at a time runs it, and its tasks keep their
 * order, so whatever is confined to it need not know that it has moved.
 */
final class Lane extends AbstractScheduledEventExecutor implements IoEventLoop {
  /** The carrier's other lanes get a turn after this many. */
  private static final int TASKS_PER_TURN = 64;

  private static final long NEVER = Long.MAX_VALUE;

  private final EventLoopGroup group;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Runnable turn = this::takeTurn;

  /** Set from when a turn is asked for until it is over. The carrier changes only meanwhile. */
  private final AtomicBoolean turnIsDue = new AtomicBoolean();

  private final Map<EpollIoHandle, LaneSocket> sockets = new LinkedHashMap<>();
  private volatile IoEventLoop carrier;
  private volatile boolean moving;
  private @Nullable IoEventLoop destination;
  private @Nullable Future<?> alarm;
  private long alarmNanos = NEVER;

  /** Only its carrier writes this, and the balancer can do with a late value. */
  private long busyNanos;

  Lane(EventLoopGroup group, IoEventLoop carrier) {
    super(group);
    this.group = group;
    this.carrier = carrier;
  }

  long busyNanos() {
    return busyNanos;
  }

  void onBusy(long nanos) {
    busyNanos += nanos;
  }

  /** Any thread may ask. The move comes between two tasks. */
  void moveTo(IoEventLoop other) {
    execute(() -> destination = other);
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    // In this order: an arrival sets the carrier before it ends the move.
    return !moving && carrier.inEventLoop(thread);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    askForTurn();
  }

  private void askForTurn() {
    if (turnIsDue.compareAndSet(false, true)) {
      carrier.execute(turn);
    }
  }

  private void takeTurn() {
    long startNanos = System.nanoTime();
    Runnable task;
    for (int i = 0; i < TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
      safeExecute(task);
    }
    onBusy(System.nanoTime() - startNanos);
    IoEventLoop next = destination;
    if (next != null && !next.isShuttingDown()) {
      depart(next);
      return;
    }
    setAlarm();
    turnIsDue.set(false);
    if (!tasks.isEmpty()) {
      askForTurn();
    }
  }

  private void depart(IoEventLoop next) {
    destination = null;
    clearAlarm();
    sockets.values().forEach(LaneSocket::leaveCarrier);
    moving = true;
    next.execute(
        () -> {
          carrier = next;
          moving = false;
          new ArrayList<>(sockets.values()).forEach(socket -> socket.rejoin(next));
          takeTurn();
        });
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return armed(super.schedule(task, delay, unit));
  }

  @Override
  public <V> ScheduledFuture<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return armed(super.schedule(task, delay, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return armed(super.scheduleAtFixedRate(task, delay, period, unit));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long period, TimeUnit unit) {
    return armed(super.scheduleWithFixedDelay(task, delay, period, unit));
  }

  /** From another thread a timer comes as a task, and the end of that turn sets the alarm. */
  private <F extends Future<?>> F armed(F timer) {
    if (inEventLoop()) {
      setAlarm();
    }
    return timer;
  }

  private void setAlarm() {
    long dueNanos = nextScheduledTaskDeadlineNanos();
    if (dueNanos >= 0 && dueNanos < alarmNanos) {
      clearAlarm();
      alarmNanos = dueNanos;
      alarm =
          carrier.schedule(this::runTimers, dueNanos - ticker().nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void clearAlarm() {
    if (alarm != null) {
      alarm.cancel(false);
    }
    alarm = null;
    alarmNanos = NEVER;
  }

  private void runTimers() {
    alarm = null;
    alarmNanos = NEVER;
    long nowNanos = ticker().nanoTime();
    for (Runnable due; (due = pollScheduledTask(nowNanos)) != null; ) {
      safeExecute(due);
    }
    onBusy(ticker().nanoTime() - nowNanos);
    setAlarm();
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    Promise<IoRegistration> promise = newPromise();
    if (inEventLoop()) {
      register((EpollIoHandle) handle, promise);
    } else {
      execute(() -> register((EpollIoHandle) handle, promise));
    }
    return promise;
  }

  private void register(EpollIoHandle handle, Promise<IoRegistration> promise) {
    LaneSocket socket = new LaneSocket(this, handle);
    Future<IoRegistration> joined = socket.join(carrier);
    if (joined.isSuccess()) {
      sockets.put(handle, socket);
      handle.registered();
      promise.setSuccess(socket);
    } else {
      promise.setFailure(joined.cause());
    }
  }

  LaneSocket socketOf(EpollIoHandle handle) {
    return Objects.requireNonNull(sockets.get(handle));
  }

  void forget(EpollIoHandle handle, LaneSocket socket) {
    if (inEventLoop()) {
      sockets.remove(handle, socket);
    } else {
      execute(() -> sockets.remove(handle, socket));
    }
  }

  @Override
  @SuppressWarnings("deprecation") // It is how a bootstrap registers its channels.
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return carrier.isCompatible(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return carrier.isIoType(handlerType);
  }

  @Override
  public EventLoopGroup parent() {
    return group;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  // A lane lasts as long as its carriers, and ending one ends them.

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    return group.shutdownGracefully(quietPeriod, timeout, unit);
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    var _ = shutdownGracefully();
  }

  @Override
  public Future<?> terminationFuture() {
    return group.terminationFuture();
  }

  @Override
  public boolean isShuttingDown() {
    return carrier.isShuttingDown();
  }

  @Override
  public boolean isShutdown() {
    return carrier.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return carrier.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return group.awaitTermination(timeout, unit);
  }
}
