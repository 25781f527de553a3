package tidemark.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tidemark.core.ByteReader;
import tidemark.core.Scheduler;
import tidemark.net.Network;
import tidemark.net.Peer;

/**
 * Carries a planned stop of PostgreSQL from the home node that has heard of it to every node. That
 * one repeats its word all the time, so a pause does not outlast it. It runs on the scheduler's
 * thread.
 */
final class PauseRelay {
  private static final long TICK_NANOS = 100 * Scheduler.MILLIS;
  private static final long ASKING_NANOS = Scheduler.SECONDS;

  /** For how long a question or a word counts. */
  private static final long LEASE_NANOS = 3 * Scheduler.SECONDS;

  private static final byte ASK = 0;
  private static final byte WAIT = 1;
  private static final byte GO_ON = 2;

  private final Scheduler scheduler;
  private final Network network;
  private final BooleanSupplier isStopPlanned;
  private final Consumer<Boolean> setPaused;

  /** Home cannot dial a far site, so it tells those who have lately asked. */
  private final Map<Peer, Long> askedNanos = new HashMap<>();

  private long plannedNanos;
  private long heardNanos;
  private boolean isPaused;

  /**
   * @param isStopPlanned whether this very node has been told of one
   */
  PauseRelay(
      Scheduler scheduler,
      Network network,
      Supplier<List<Peer>> homeNodes,
      BooleanSupplier isStopPlanned,
      Consumer<Boolean> setPaused) {
    this.scheduler = scheduler;
    this.network = network;
    this.isStopPlanned = isStopPlanned;
    this.setPaused = setPaused;
    plannedNanos = scheduler.nowNanos() - LEASE_NANOS;
    network.listen(Network.Service.PAUSE, this::onMessage);
    scheduler.repeat(ASKING_NANOS, () -> homeNodes.get().forEach(home -> send(home, ASK)));
    scheduler.repeat(TICK_NANOS, this::tick);
  }

  private void onMessage(Peer from, byte[] message) {
    int kind = new ByteReader(message).int8();
    if (kind == ASK) {
      askedNanos.put(from, scheduler.nowNanos());
    } else {
      heardNanos = scheduler.nowNanos();
      pause(kind == WAIT);
    }
  }

  private void tick() {
    long nowNanos = scheduler.nowNanos();
    askedNanos.values().removeIf(asked -> nowNanos - asked > LEASE_NANOS);
    boolean isPlanned = isStopPlanned.getAsBoolean();
    plannedNanos = isPlanned ? nowNanos : plannedNanos;
    if (nowNanos - plannedNanos < LEASE_NANOS) {
      askedNanos.keySet().forEach(node -> send(node, isPlanned ? WAIT : GO_ON));
    }
    if (nowNanos - heardNanos > LEASE_NANOS) {
      pause(false);
    }
  }

  private void pause(boolean on) {
    if (on != isPaused) {
      isPaused = on;
      setPaused.accept(on);
    }
  }

  private void send(Peer to, byte kind) {
    network.send(to, Network.Service.PAUSE, Network.Lane.REQUEST, new byte[] {kind});
  }
}
