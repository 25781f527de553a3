package tidemark.simulator.capacity;

import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.testkit.SimNode;

/** A node whose one thread spends time on each request, during which all else waits. */
final class BusyNode implements Scheduler, Network {
  private final SimNode node;
  private final long requestNanos;
  private final Servers thread;

  BusyNode(SimNode node, long requestNanos) {
    this.node = node;
    this.requestNanos = requestNanos;
    this.thread = new Servers(node, 1);
  }

  @Override
  public long nowNanos() {
    return node.nowNanos();
  }

  @Override
  public long wallMicros() {
    return node.wallMicros();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    node.schedule(delayNanos, () -> execute(task));
  }

  @Override
  public void execute(Runnable task) {
    thread.serve(0, task);
  }

  @Override
  public Peer self() {
    return node.self();
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    long costNanos = service == Service.HOME ? requestNanos : 0;
    node.listen(
        service,
        (from, message) -> thread.serve(costNanos, () -> receiver.onMessage(from, message)));
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    node.send(to, service, lane, message);
  }
}
