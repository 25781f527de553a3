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
import tidemark.core.KeyRange;
import tidemark.core.Metrics;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.origin.Database;
import tidemark.protocol.FetchRequest;
import tidemark.protocol.PackedSlice;
import tidemark.protocol.RecentSlices;

/**
 * Reads and packs a block once for all the sites that are cold together. They go round the blocks
 * in the same order, and only the one in front waits for the store, so the others keep up with it.
 */
final class SharedSlices {
  /** One request, until all its ranges are there or one has failed. */
  private static final class Order {
    final List<PackedSlice> slices = new ArrayList<>();
    final Reply<List<PackedSlice>> reply;
    int partsLeft = 1;

    Order(Reply<List<PackedSlice>> reply) {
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
  private record Reading(KeyRange range, long ts, List<Order> orders) {}

  private final Scheduler scheduler;
  private final Database database;
  private final long budgetBytes;
  private final LongAdder shared;
  private final Map<KeyRange, Reading> underWay = new HashMap<>();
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
      read(request.ranges(), maxBytes, reply);
      return;
    }
    if (!inHistory.equals(history)) {
      history = inHistory;
      recent = new RecentSlices(scheduler, budgetBytes);
      underWay.clear();
    }
    Order order = new Order(reply);
    List<Reading> own = new ArrayList<>();
    for (KeyRange range : request.ranges()) {
      PackedSlice ready = recent.find(range, request.oldestTs());
      if (ready != null) {
        order.slices.add(ready);
        continue;
      }
      Reading reading = underWay.get(range);
      if (reading == null || reading.ts < request.oldestTs()) {
        reading = new Reading(range, database.closedTs(), new ArrayList<>());
        underWay.put(range, reading);
        own.add(reading);
      }
      reading.orders.add(order);
      order.partsLeft++;
    }
    shared.add(request.ranges().size() - own.size());
    if (!own.isEmpty()) {
      RecentSlices keeper = recent;
      read(
          own.stream().map(Reading::range).toList(),
          maxBytes,
          Reply.of(
              slices -> {
                slices.forEach(keeper::add);
                own.forEach(reading -> deliver(reading, slices));
              },
              error -> own.forEach(reading -> end(reading).forEach(it -> it.fail(error)))));
    }
    order.onPart();
  }

  private void deliver(Reading reading, List<PackedSlice> slices) {
    for (Order order : end(reading)) {
      slices.stream()
          .filter(slice -> slice.range().overlaps(reading.range))
          .forEach(order.slices::add);
      order.onPart();
    }
  }

  private List<Order> end(Reading reading) {
    underWay.remove(reading.range, reading);
    return reading.orders;
  }

  private void read(List<KeyRange> ranges, int maxBytes, Reply<List<PackedSlice>> reply) {
    database.fetch(
        ranges,
        maxBytes,
        slices ->
            new ByteWriter()
                .list(slices, (slice, out) -> PackedSlice.of(slice).writeTo(out))
                .toBytes(),
        reply.after(packed -> reply.succeed(new ByteReader(packed).list(PackedSlice::readFrom))));
  }
}
