package tidemark.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.origin.Extract;
import tidemark.protocol.FetchRequest;
import tidemark.protocol.PackedSlice;
import tidemark.protocol.RecentSlices;

/**
 * Reads and packs a block once for all the sites that are cold together. They go round the blocks
 * in the same order, and only the one in front waits for the store, so the others keep up with it.
 */
final class SharedSlices {
  /** One request, until all its ranges are there or one has failed. */
  private static final class Waiter {
    final List<PackedSlice> slices = new ArrayList<>();
    final Reply<List<PackedSlice>> reply;
    int partsLeft = 1;

    Waiter(Reply<List<PackedSlice>> reply) {
      this.reply = reply;
    }

    void onPart() {
      if (--partsLeft == 0) {
        reply.succeed(slices);
      }
    }

    void fail(SqlException error) {
      if (partsLeft > 0) {
        partsLeft = 0;
        reply.fail(error);
      }
    }
  }

  /** A range that is being read at a timestamp, and those who wait for it. */
  private record Reading(Extract.Order order, long ts, List<Waiter> waiters) {}

  private final Scheduler scheduler;
  private final Database database;
  private final long budgetBytes;
  private final LongAdder shared;
  private final Map<Extract.Order, Reading> underWay = new HashMap<>();
  private RecentSlices recent;
  private @Nullable UUID history;

  SharedSlices(Scheduler scheduler, Database database, long budgetBytes, Metrics metrics) {
    this.scheduler = scheduler;
    this.database = database;
    this.budgetBytes = budgetBytes;
    this.recent = new RecentSlices(scheduler, budgetBytes);
    database.atEachBreak(() -> history = null);
    this.shared =
        metrics.counter(
            "tidemark_home_shared_fetches_total", "Ranges that were already read for another site");
  }

  /** Gives the slices in any order, and none for an index that has gone. */
  void fetch(UUID inHistory, FetchRequest request, int maxBytes, Reply<List<PackedSlice>> reply) {
    if (request.oldestTs() == FetchRequest.UNSHARED) {
      read(new Extract.Batch(request.orders(), maxBytes, /* wantsRest= */ false), reply);
      return;
    }
    if (!inHistory.equals(history)) {
      history = inHistory;
      recent = new RecentSlices(scheduler, budgetBytes);
      underWay.clear();
    }
    Waiter waiter = new Waiter(reply);
    List<Reading> own = new ArrayList<>();
    for (Extract.Order order : request.orders()) {
      PackedSlice ready = recent.find(order, request.oldestTs());
      if (ready != null) {
        waiter.slices.add(ready);
        continue;
      }
      Reading reading = underWay.get(order);
      if (reading == null || reading.ts < request.oldestTs()) {
        reading = new Reading(order, database.closedTs(), new ArrayList<>());
        underWay.put(order, reading);
        own.add(reading);
      }
      reading.waiters.add(waiter);
      waiter.partsLeft++;
    }
    shared.add(request.orders().size() - own.size());
    if (!own.isEmpty()) {
      RecentSlices keeper = recent;
      read(
          new Extract.Batch(
              own.stream().map(Reading::order).toList(), maxBytes, /* wantsRest= */ true),
          Reply.of(
              slices -> {
                slices.forEach(keeper::add);
                own.forEach(reading -> deliver(reading, slices));
              },
              error -> own.forEach(reading -> end(reading).forEach(it -> it.fail(error)))));
    }
    waiter.onPart();
  }

  private void deliver(Reading reading, List<PackedSlice> slices) {
    for (Waiter waiter : end(reading)) {
      slices.stream()
          .filter(slice -> slice.range().overlaps(reading.order.range()))
          .forEach(waiter.slices::add);
      waiter.onPart();
    }
  }

  private List<Waiter> end(Reading reading) {
    underWay.remove(reading.order, reading);
    return reading.waiters;
  }

  private void read(Extract.Batch batch, Reply<List<PackedSlice>> reply) {
    database.fetch(
        batch,
        extracts ->
            new ByteWriter()
                .list(extracts, (extract, out) -> PackedSlice.of(extract).writeTo(out))
                .toBytes(),
        reply.after(packed -> reply.succeed(new ByteReader(packed).list(PackedSlice::readFrom))));
  }
}
