package tidemark.testkit;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import tidemark.core.Scheduler;
import tidemark.net.Peer;

/**
 * A whole cluster on one thread, with a clock that jumps from event to event. Everything that
 * happens follows from the seed, so a run can be repeated exactly.
 */
public final class World {
  private record Event(long dueNanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(order, other.order);
    }
  }

  private final SplittableRandom random;
  private final Links links;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;

  public World(long seed) {
    random = new SplittableRandom(seed);
    links = new Links(this, random.split());
  }

  /** Starts a process. One of the same name must have been killed first. */
  public SimNode start(Peer peer) {
    SimNode process = new SimNode(this, peer, random.nextLong(1, 1000 * Scheduler.SECONDS));
    links.attach(process);
    return process;
  }

  public SimNode start(String name, String site) {
    return start(new Peer(name, site, name + ":1"));
  }

  public Links links() {
    return links;
  }

  /** A new stream of random numbers, so that one user's draws do not shift another's. */
  public RandomGenerator newRandom() {
    return random.split();
  }

  /** The true time, from 0. No process's own clock agrees with it. */
  public long nowNanos() {
    return nowNanos;
  }

  /** How many events have been scheduled. Two runs that differ are unlikely to agree on it. */
  public long eventCount() {
    return eventCount;
  }

  /** Runs a task that belongs to no process. Tasks due together run in the order given. */
  public void after(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task));
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds, or the time is up; says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = nowNanos + limitNanos;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.dueNanos > endNanos) {
        nowNanos = endNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = next.dueNanos;
      next.task.run();
    }
    return true;
  }
}
