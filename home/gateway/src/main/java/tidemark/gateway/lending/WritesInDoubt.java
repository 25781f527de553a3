package tidemark.gateway.lending;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.gateway.lending.PeerProcesses.Entry;

/**
 * Holds back a role's writes while one of its earlier writes, which some gateway has given up,
 * could still start or go on. Its client may be trying again, and the old write must not come last.
 */
public final class WritesInDoubt {
  /** It ignores later doubts, so that no run of them can starve it. */
  private record Waiter(List<Entry> earlier, long sinceNanos, Reply<Boolean> reply) {}

  private final Scheduler scheduler;
  private final Runnable onWait;
  private final List<Waiter> waiters = new ArrayList<>();
  private Set<Entry> processes = Set.of();

  WritesInDoubt(Scheduler scheduler, Runnable onWait) {
    this.scheduler = scheduler;
    this.onWait = onWait;
  }

  /** If so, the reply comes later. The caller has a connection, which bounds those who wait. */
  public boolean holdBack(String user, Reply<Boolean> reply) {
    List<Entry> earlier =
        processes.isEmpty()
            ? List.of()
            : processes.stream().filter(it -> it.login().user().equals(user)).toList();
    if (earlier.isEmpty()) {
      return false;
    }
    waiters.add(new Waiter(earlier, scheduler.nowNanos(), reply));
    onWait.run();
    return true;
  }

  /** Takes those of all gateways, many times a second. */
  void update(Set<Entry> inDoubt) {
    processes = inDoubt;
    if (!waiters.isEmpty()) {
      scheduler.execute(() -> List.copyOf(waiters).forEach(this::maybeAnswer));
    }
  }

  private void maybeAnswer(Waiter waiter) {
    if (Collections.disjoint(processes, waiter.earlier)) {
      waiters.remove(waiter);
      waiter.reply.succeed(true);
    } else if (scheduler.nowNanos() - waiter.sinceNanos > WaitQueue.MAX_WAIT_NANOS) {
      waiters.remove(waiter);
      waiter.reply.fail(
          Pool.notSent("an earlier write of its role was given up, and has yet to be stopped"));
    }
  }
}
