package tidemark.testkit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Network.Lane;
import tidemark.net.Network.Service;
import tidemark.net.Peer;

/** One life of one node: its thread, its clock and its end of the network. */
public final class SimNode implements Scheduler, Network {
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;

  private final World world;
  private final Peer self;
  private final Map<Service, Receiver> receivers = new EnumMap<>(Service.class);
  private final List<Runnable> overdueTimers = new ArrayList<>();
  private final List<Runnable> unreadMessages = new ArrayList<>();
  private long clockOffsetNanos;
  private long wallErrorMicros;

  /** What the elapsed-time clock reads while it stands still; otherwise 0. */
  private long frozenAtNanos;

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
    return frozenAtNanos != 0 ? frozenAtNanos : clockOffsetNanos + world.nowNanos();
  }

  @Override
  public long wallMicros() {
    return EPOCH_MICROS + world.nowNanos() / 1000 + wallErrorMicros;
  }

  public void stepWallClock(long micros) {
    wallErrorMicros += micros;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    long dueNanos = nowNanos() + delayNanos;
    Runnable whenDue =
        () -> {
          if (nowNanos() < dueNanos) {
            schedule(dueNanos - nowNanos(), task);
          } else {
            task.run();
          }
        };
    world.after(delayNanos, () -> run(whenDue, overdueTimers));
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

  @Override
  public boolean isQueued(byte[] message) {
    return world.links().isQueued(message);
  }

  @Override
  public void withdraw(byte[] message) {
    world.links().withdraw(message);
  }

  @Override
  public double carriedBytesPerSecond(String site) {
    return world.links().carriedBytesPerSecond();
  }

  @Override
  public boolean isFull(String site) {
    return world.links().isFull(self.site(), site);
  }

  /** Loses every message that comes for one service, from now on. */
  public void stopListening(Service service) {
    receivers.remove(service);
  }

  /** Like SIGSTOP: timers and messages pile up, and the clock runs on. */
  public void pause() {
    paused = true;
  }

  /** Like a paused virtual machine: elapsed time stands still too, but not the wall clock. */
  public void freeze() {
    pause();
    frozenAtNanos = nowNanos();
  }

  /** Overdue timers run before waiting messages, which is the order that misleads a timeout. */
  public void resume() {
    clockOffsetNanos = nowNanos() - world.nowNanos();
    frozenAtNanos = 0;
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
