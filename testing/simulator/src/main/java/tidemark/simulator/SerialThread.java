package tidemark.simulator;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import tidemark.testkit.SimNode;

/** Runs tasks in order, each a little late, so that it interleaves with the node's scheduler. */
final class SerialThread implements Executor {
  private final SimNode node;
  private final LongSupplier delayNanos;
  private long lastDueNanos;

  SerialThread(SimNode node, LongSupplier delayNanos) {
    this.node = node;
    this.delayNanos = delayNanos;
  }

  @Override
  public void execute(Runnable task) {
    lastDueNanos = Math.max(lastDueNanos, node.nowNanos() + delayNanos.getAsLong());
    node.schedule(lastDueNanos - node.nowNanos(), task);
  }
}
