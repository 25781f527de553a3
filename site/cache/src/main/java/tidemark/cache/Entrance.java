package tidemark.cache;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.cache.read.Demand;
import tidemark.core.Metrics;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Read;
import tidemark.protocol.Feed;
import tidemark.protocol.Floor;
import tidemark.protocol.HomeClient;
import tidemark.results.Source;

/**
 * Where clients' reads enter and leave a node, on any thread: it sets their floors, and counts
 * them.
 */
final class Entrance {
  /** See {@link Feed#freshnessFloor}. */
  interface FreshnessFloors {
    long freshnessFloor(UUID history, long arrivalNanos, long maxStalenessNanos);
  }

  private final FreshnessFloors feed;
  private final Map<Source, LongAdder> reads = new EnumMap<>(Source.class);
  private final LongAdder refused;
  private final LongAdder shed;

  Entrance(Feed feed, Metrics metrics) {
    this.feed = feed::freshnessFloor;
    for (Source source : Source.values()) {
      String label = source.name().toLowerCase(Locale.ROOT);
      reads.put(source, metrics.counter("tidemark_reads_total", "Reads answered", "source", label));
    }
    refused =
        metrics.counter(
            "tidemark_reads_refused_total", "Reads refused as not provably fresh, or shed");
    shed =
        metrics.counter("tidemark_reads_shed_total", "Refused reads that were shed under overload");
  }

  /** The read with its floor, or null if it has been failed at once. */
  @Nullable Demand admit(
      @Nullable Holdings held, Read read, long arrivalNanos, long waitedNanos, Demand.Sink sink) {
    return admit(held, read, arrivalNanos, waitedNanos, sink, feed);
  }

  @Nullable Demand admit(
      @Nullable Holdings held,
      Read read,
      long arrivalNanos,
      long waitedNanos,
      Demand.Sink sink,
      FreshnessFloors floors) {
    if (held != null && held.hasLost(read.token())) {
      sink.fail(Floor.lostToken(read.token()));
      return null;
    }
    if (read.isPinnedBelow(Math.max(read.token(), held == null ? 0 : held.recoveredTs))) {
      sink.fail(Read.pinnedTooEarly());
      return null;
    }
    Floor floor =
        read.pinnedTs() != 0 && held != null
            ? pinnedFloor(held, read.pinnedTs(), arrivalNanos, floors)
            : floor(held, read.token(), read.maxStalenessNanos(), arrivalNanos, floors)
                .atLeast(read.schemaTs());
    long deadlineNanos = arrivalNanos - waitedNanos + HomeClient.PATIENCE_NANOS;
    Demand demand = new Demand(read.call(), floor, read.pinnedTs(), deadlineNanos, sink);
    demand.mayHop = true;

    return demand;
  }

  /**
   * A pinned snapshot was fresh when the transaction's first read chose it. But home may have
   * answered that, and only a proof shows that this node's rows are from the same log.
   */
  private static Floor pinnedFloor(
      Holdings held, long ts, long arrivalNanos, FreshnessFloors floors) {
    UUID history = held.history.id();
    long freshTs = floors.freshnessFloor(history, arrivalNanos, Read.MAX_STALENESS_NANOS);
    return new Floor(history, ts, ts, freshTs != Feed.UNPROVED);
  }

  Floor floor(@Nullable Holdings held, long token, long maxStalenessNanos, long arrivalNanos) {
    return floor(held, token, maxStalenessNanos, arrivalNanos, feed);
  }

  private static Floor floor(
      @Nullable Holdings held,
      long token,
      long maxStalenessNanos,
      long arrivalNanos,
      FreshnessFloors floors) {
    if (held == null) {
      return new Floor(Floor.NO_HISTORY, token, token, false);
    }
    long freshTs = floors.freshnessFloor(held.history.id(), arrivalNanos, maxStalenessNanos);
    long ts = Math.max(Math.max(token, freshTs), held.recoveredTs);
    return new Floor(held.history.id(), token, ts, freshTs != Feed.UNPROVED);
  }

  void onAnswer(Source source) {
    Objects.requireNonNull(reads.get(source)).increment();
  }

  /**
   * @param fallsBack whether PostgreSQL is asked for what the cache cannot prove fresh
   */
  void onError(SqlException error, boolean fallsBack) {
    if (error.state().equals(SqlState.OVERLOADED)) {
      shed.increment();
      refused.increment();
    } else if (error.state().equals(SqlState.READ_REFUSED) && !fallsBack) {
      refused.increment();
    }
  }
}
