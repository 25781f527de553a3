package tidemark.net;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tidemark.core.Scheduler;
import tidemark.core.Sweeper;

/** Messages that may still wait for room on a link, each under a key that its sender chooses. */
public final class Departures<K> {
  /** A message that was sent more lately than this may not have reached the link's queue yet. */
  private static final long HANDOVER_NANOS = 50 * Scheduler.MILLIS;

  private record Sent(byte[] message, long nanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Map<K, Sent> waiting = new LinkedHashMap<>();
  private final Sweeper sweeper;

  /** Once a period, it forgets those that have left and tells {@code onWaiting} of each other. */
  public Departures(Scheduler scheduler, Network network, long periodNanos, Consumer<K> onWaiting) {
    this.scheduler = scheduler;
    this.network = network;
    Runnable sweep =
        () -> {
          forgetDeparted();
          waiting.keySet().forEach(onWaiting);
        };
    sweeper = new Sweeper(scheduler, periodNanos, sweep, waiting::isEmpty);
  }

  /** Call it on sending the message. */
  public void add(K key, byte[] message) {
    waiting.put(key, new Sent(message, scheduler.nowNanos()));
    sweeper.wake();
  }

  public boolean has(K key) {
    return waiting.containsKey(key);
  }

  /** Takes some back, and gives their keys. One that has begun to leave arrives all the same. */
  public List<K> withdraw(Predicate<K> isUnwanted) {
    forgetDeparted();
    List<K> withdrawn = new ArrayList<>();
    waiting.forEach(
        (key, sent) -> {
          if (isUnwanted.test(key)) {
            network.withdraw(sent.message);
            withdrawn.add(key);
          }
        });
    withdrawn.forEach(waiting::remove);
    return withdrawn;
  }

  private void forgetDeparted() {
    long queuedByNanos = scheduler.nowNanos() - HANDOVER_NANOS;
    waiting
        .values()
        .removeIf(sent -> sent.nanos < queuedByNanos && !network.isQueued(sent.message));
  }
}
