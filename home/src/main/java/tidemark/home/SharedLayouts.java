package tidemark.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tidemark.api.Database;
import tidemark.api.Layout;
import tidemark.core.Reply;
import tidemark.core.Scheduler;

/** Works each index's layout out once for all the caches that ask at about the same time. */
final class SharedLayouts {
  private static final long MIN_AGE_NANOS = 2 * Scheduler.SECONDS;

  /** A layout is reused for this many times as long as it took to make. */
  private static final int REUSE = 50;

  private static final class Entry {
    final List<Reply<Layout>> waiters = new ArrayList<>();
    @Nullable Layout layout;
    long expiresNanos = Long.MAX_VALUE;
  }

  private final Scheduler scheduler;
  private final Database database;
  private final Map<Integer, Entry> entries = new HashMap<>();

  SharedLayouts(Scheduler scheduler, Database database) {
    this.scheduler = scheduler;
    this.database = database;
  }

  void get(int indexId, Reply<Layout> reply) {
    long askedNanos = scheduler.nowNanos();
    entries.values().removeIf(entry -> entry.expiresNanos <= askedNanos);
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
    database.layout(
        indexId,
        Reply.of(
            layout -> {
              long tookNanos = Math.min(Scheduler.SECONDS, scheduler.nowNanos() - askedNanos);
              entry.layout = layout;
              entry.expiresNanos = askedNanos + MIN_AGE_NANOS + REUSE * tookNanos;
              entry.waiters.forEach(waiter -> waiter.succeed(layout));
              entry.waiters.clear();
            },
            error -> {
              entries.remove(indexId);
              entry.waiters.forEach(waiter -> waiter.fail(error));
            }));
  }
}
