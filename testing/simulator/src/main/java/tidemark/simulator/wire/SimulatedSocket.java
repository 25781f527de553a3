package tidemark.simulator.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Method;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's end of a connection. Its tasks and timers run on the simulated node. */
final class SimulatedSocket extends EmbeddedChannel {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

  private final SimulatedPort port;
  private final Consumer<byte[]> onOutput;
  private final Observer observer;
  private @Nullable EventLoop nodeLoop;

  SimulatedSocket(SimulatedPort port, Consumer<byte[]> onOutput, Observer observer) {
    this.port = port;
    this.onOutput = onOutput;
    this.observer = observer;
    config().setAllocator(HEAP);
    nodeLoop = SimulatedPort.proxy(EventLoop.class, this::onLoopCall);
    pipeline().addLast(port.sqlPort);
  }

  @Override
  public EventLoop eventLoop() {
    return nodeLoop == null ? super.eventLoop() : nodeLoop;
  }

  @Override
  protected void handleOutboundMessage(Object message) {
    ByteBuf bytes = (ByteBuf) message;
    onOutput.accept(ByteBufUtil.getBytes(bytes));
    bytes.release();
  }

  /** Must be called on the node. */
  void receive(byte[] bytes) {
    observer.onArrival();
    serve(() -> writeInbound(Unpooled.wrappedBuffer(bytes)));
  }

  private void serve(Runnable task) {
    port.serving = observer;
    task.run();
    port.serving = null;
    if (!isOpen()) {
      throw new IllegalStateException(port.node.self().name() + " closed a client's connection");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets it, through the proxy.
  private @Nullable Object onLoopCall(Method method, Object @Nullable [] arguments)
      throws ReflectiveOperationException {
    if (arguments == null || !(arguments[0] instanceof Runnable task)) {
      return method.invoke(super.eventLoop(), arguments);
    }
    if (method.getName().equals("execute")) {
      port.node.execute(() -> serve(task));
      return null;
    }
    if (!method.getName().equals("schedule")) {
      throw new UnsupportedOperationException(method.toString());
    }
    // The embedded loop follows real time, so its timer serves only as a handle to cancel.
    Future<?> handle = super.eventLoop().schedule(() -> {}, 365, TimeUnit.DAYS);
    port.node.schedule(
        ((TimeUnit) arguments[2]).toNanos((Long) arguments[1]),
        () -> {
          if (handle.cancel(false)) {
            serve(task);
          }
        });
    return handle;
  }
}
