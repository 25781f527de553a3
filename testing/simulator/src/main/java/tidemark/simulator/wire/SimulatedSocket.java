package tidemark.simulator.wire;

import java.util.function.Consumer;
import tidemark.simulator.machine.NodeChannel;

/** The server's end of a connection. Its tasks and timers run on the simulated node. */
final class SimulatedSocket extends NodeChannel {
  private final SimulatedPort port;
  private final Consumer<byte[]> onOutput;
  private final Observer observer;

  SimulatedSocket(SimulatedPort port, Consumer<byte[]> onOutput, Observer observer) {
    super(port.node);
    this.port = port;
    this.onOutput = onOutput;
    this.observer = observer;
    pipeline().addLast(port.sqlPort);
  }

  @Override
  protected void onOutput(byte[] bytes) {
    onOutput.accept(bytes);
  }

  @Override
  public void receive(byte[] bytes) {
    observer.onArrival();
    super.receive(bytes);
  }

  @Override
  protected void serve(Runnable task) {
    port.serving = observer;
    task.run();
    port.serving = null;
    if (!isOpen()) {
      throw new IllegalStateException(port.node.self().name() + " closed a client's connection");
    }
  }
}
