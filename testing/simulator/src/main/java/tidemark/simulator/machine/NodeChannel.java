package tidemark.simulator.machine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.Future;
import java.lang.reflect.Method;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tidemark.testkit.SimNode;

/**
 * A socket whose tasks and timers run on a simulated node. Netty's embedded loop would run them in
 * the middle of a flush, which a real one never does.
 */
public class NodeChannel extends EmbeddedChannel {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false, true);

  private final SimNode node;
  private @Nullable EventLoop nodeLoop;

  @SuppressWarnings("this-escape")
  public NodeChannel(SimNode node) {
    this.node = node;
    config().setAllocator(HEAP);
    nodeLoop = Proxies.of(EventLoop.class, this::onLoopCall);
  }

  @Override
  public EventLoop eventLoop() {
    return nodeLoop == null ? super.eventLoop() : nodeLoop;
  }

  @Override
  protected void handleOutboundMessage(Object message) {
    ByteBuf bytes = (ByteBuf) message;
    onOutput(ByteBufUtil.getBytes(bytes));
    bytes.release();
  }

  /** Takes what is written to it. */
  protected void onOutput(byte[] bytes) {}

  /** Must be called on the node. */
  public void receive(byte[] bytes) {
    if (isOpen()) {
      serve(() -> writeInbound(Unpooled.wrappedBuffer(bytes)));
    }
  }

  /** Runs whatever is done for this socket. */
  protected void serve(Runnable task) {
    task.run();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets it, through the proxy.
  private @Nullable Object onLoopCall(Method method, Object[] arguments)
      throws ReflectiveOperationException {
    if (arguments.length == 0
        || arguments[0] instanceof Thread
        || !(arguments[0] instanceof Runnable task)) {
      return method.invoke(super.eventLoop(), arguments);
    }
    if (method.getName().equals("execute")) {
      node.execute(() -> serve(task));
      return null;
    }
    if (!method.getName().equals("schedule")) {
      throw new UnsupportedOperationException(method.toString());
    }
    // The embedded loop follows real time, so its timer serves only as a handle to cancel.
    Future<?> handle = super.eventLoop().schedule(() -> {}, 365, TimeUnit.DAYS);
    node.schedule(
        ((TimeUnit) arguments[2]).toNanos((Long) arguments[1]),
        () -> {
          if (handle.cancel(false)) {
            serve(task);
          }
        });
    return handle;
  }
}
