package tidemark.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.origin.Layout;

/** Gets each index's layout once for all the caches that ask at about the same time. */
public final class SharedLayouts {
  private static final long MIN_AGE_NANOS = 2 * Scheduler.SECONDS;
  private static final long SWEEP_NANOS = 100 * Scheduler.MILLIS;

  private static final class Entry {
    final List<Reply<Layout>> waiters = new ArrayList<>();
    @Nullable Layout layout;
    long expiresNanos = Long.MAX_VALUE;
  }

  private final Scheduler scheduler;
  private final BiConsumer<Integer, Reply<Layout>> source;
  private final int reuse;
  private final Map<Integer, Entry> entries = new HashMap<>();
  private long sweepDueNanos = Long.MIN_VALUE;

  /** A layout is kept for {@code reuse} times as long as it took to get, and two seconds more. */
  public SharedLayouts(Scheduler scheduler, BiConsumer<Integer, Reply<Layout>> source, int reuse) {
    this.scheduler = scheduler;
    this.source = source;
    this.reuse = reuse;
  }

  public void get(int indexId, Reply<Layout> reply) {
    long askedNanos = scheduler.nowNanos();
    if (askedNanos >= sweepDueNanos) {
      sweepDueNanos = askedNanos + SWEEP_NANOS;
      entries.values().removeIf(entry -> entry.expiresNanos <= askedNanos);
    }
    Entry known = entries.get(indexId);
    if (known != null && known.layout != null) {
      reply.succeed(known.layout);
      return;
    }
    if (known != null) {
      known.waiters.add(reply);
      return;
    }
    Entry entry = new Entry();
    entry.waiters.add(reply);
    entries.put(indexId, entry);
    source.accept(
        indexId,
        Reply.of(
            layout -> {
              long tookNanos = Math.min(Scheduler.SECONDS, scheduler.nowNanos() - askedNanos);
              entry.layout = layout;
              entry.expiresNanos = askedNanos + MIN_AGE_NANOS + reuse * tookNanos;
              entry.waiters.forEach(waiter -> waiter.succeed(layout));
              entry.waiters.clear();
            },
            error -> {
              entries.remove(indexId);
              entry.waiters.forEach(waiter -> waiter.fail(error));
            }));
  }
}
