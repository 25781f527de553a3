package tidemark.testkit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tidemark.api.Network;
import tidemark.api.Peer;
import tidemark.core.Scheduler;

/** One life of one node: its thread, its clock and its end of the network. */
public final class SimNode implements Scheduler, Network {
  private final World world;
  private final Peer self;
  private final long clockOffsetNanos;
  private final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);
  private final List<Runnable> overdueTimers = new ArrayList<>();
  private final List<Runnable> unreadMessages = new ArrayList<>();
  private boolean paused;
  private int resumeCount;
  private boolean alive = true;
  private boolean refusesConnections;

  SimNode(World world, Peer self, long clockOffsetNanos) {
    this.world = world;
    this.self = self;
    this.clockOffsetNanos = clockOffsetNanos;
  }

  @Override
  public long nowNanos() {
    return clockOffsetNanos + world.nowNanos();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    world.after(delayNanos, () -> run(task, overdueTimers));
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Peer self() {
    return self;
  }

  @Override
  public void listen(Service service, Receiver receiver) {
    receivers.put(service, receiver);
  }

  @Override
  public void send(Peer to, Service service, Lane lane, byte[] message) {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException("a message of " + message.length + " bytes");
    }
    if (alive) {
      world.links().carry(this, to, service, lane, message);
    }
  }

  /** Like SIGSTOP: timers and messages pile up, and the clock runs on. */
  public void pause() {
    paused = true;
  }

  /** Overdue timers run before waiting messages, which is the order that misleads a timeout. */
  public void resume() {
    paused = false;
    resumeCount++;
    List<Runnable> backlog = new ArrayList<>(overdueTimers);
    backlog.addAll(unreadMessages);
    overdueTimers.clear();
    unreadMessages.clear();
    backlog.forEach(task -> run(task, overdueTimers));
  }

  /** Like SIGKILL: whoever sends to it soon learns that it is unreachable. */
  public void kill() {
    powerOff();
    refusesConnections = true;
  }

  /** Stops without a word to anyone. */
  public void powerOff() {
    alive = false;
    overdueTimers.clear();
    unreadMessages.clear();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  public int resumeCount() {
    return resumeCount;
  }

  boolean refusesConnections() {
    return refusesConnections;
  }

  /** A receiver that throws fails the run: nothing here alters a message. */
  void receive(Peer from, Service service, byte[] message) {
    run(
        () -> {
          Receiver receiver = receivers.get(service);
          if (receiver != null) {
            receiver.onMessage(from, message);
          }
        },
        unreadMessages);
  }

  void learnUnreachable(Peer peer) {
    run(() -> receivers.values().forEach(each -> each.onUnreachable(peer)), unreadMessages);
  }

  private void run(Runnable task, List<Runnable> backlog) {
    if (!alive) {
      return;
    }
    if (paused) {
      backlog.add(task);
    } else {
      task.run();
    }
  }
}
