package tidemark.session.queries;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tidemark.core.Metrics;

/**
 * A node's figures for the shapes that have lately been busiest, or longest waited for.
 * Thread-safe.
 */
public final class QueryStatistics {
  /** How many shapes are kept at least, and half of how many at most. */
  public static final int SHAPES = 1_000;

  /** Finds the figures of the whole site. Both calls may come on any thread. */
  public interface Gatherer {
    void gather(Consumer<List<Figures>> then);
  }

  private record Series(Kind kind, Place place) {}

  private static final class Histogram {
    final long[] counts = new long[Buckets.COUNT];
    double seconds;
  }

  private final Metrics metrics;
  private final LongSupplier nanoTime;
  private final Map<String, Figures> shapes = new HashMap<>();
  private final Map<Series, Histogram> histograms = new HashMap<>();
  private final Waits waits = new Waits();
  private final RefusedSaves refusedSaves;
  private long waitsAgedNanos;
  final LongAdder postgresReads = new LongAdder();
  private volatile Gatherer gatherer = then -> then.accept(busiest(SHAPES, _ -> true));

  public QueryStatistics(Metrics metrics, LongSupplier nanoTime) {
    this.metrics = metrics;
    this.nanoTime = nanoTime;
    refusedSaves = new RefusedSaves(metrics, nanoTime);
    waitsAgedNanos = nanoTime.getAsLong();
    for (Place place : Place.ALL) {
      histograms.computeIfAbsent(new Series(Kind.READ, place), this::publish);
    }
  }

  /** Until this is called, the site is taken to be this node. */
  public void gatherWith(Gatherer given) {
    gatherer = given;
  }

  void gather(Consumer<List<Figures>> then) {
    gatherer.gather(then);
  }

  /** Copies of the {@link Figures#foremost}. */
  public synchronized List<Figures> busiest(int limit, Predicate<Figures> isWanted) {
    return foremost(limit, isWanted).stream().map(Figures::copy).toList();
  }

  /** A copy of the waits for all shapes, those that have been dropped included. */
  public synchronized Waits waits() {
    ageWaitsTo(nanoTime.getAsLong());
    return Waits.sumOf(List.of(waits));
  }

  public RefusedSaves refusedSaves() {
    return refusedSaves;
  }

  /** How many reads PostgreSQL has answered so far. */
  public long postgresReads() {
    return postgresReads.sum();
  }

  private void ageWaitsTo(long nowNanos) {
    waits.age((nowNanos - waitsAgedNanos) / 1e9);
    waitsAgedNanos = nowNanos;
  }

  private List<Figures> foremost(int limit, Predicate<Figures> isWanted) {
    long nowNanos = nanoTime.getAsLong();
    shapes.values().forEach(figures -> figures.ageTo(nowNanos));
    return Figures.foremost(shapes.values().stream().filter(isWanted).toList(), limit);
  }

  synchronized void add(Collection<Tally> tallies) {
    long nowNanos = nanoTime.getAsLong();
    ageWaitsTo(nowNanos);
    for (Tally tally : tallies) {
      if (shapes.size() >= 2 * SHAPES) {
        shapes.values().retainAll(Set.copyOf(foremost(SHAPES, _ -> true)));
      }
      Figures figures =
          shapes.computeIfAbsent(tally.query, query -> new Figures(query, tally.kind, nowNanos));
      figures.ageTo(nowNanos);
      figures.add(tally);
      waits.add(tally);
      for (Place place : Place.ALL) {
        int[] counts = tally.counts[place.index()];
        if (counts.length > 0 && tally.kind != Kind.LOGIN) {
          Histogram sum = histograms.computeIfAbsent(new Series(tally.kind, place), this::publish);
          sum.seconds += tally.nanos[place.index()] / 1e9;
          for (int bucket = 0; bucket < counts.length; bucket++) {
            sum.counts[bucket] += counts[bucket];
          }
        }
      }
    }
  }

  private Histogram publish(Series series) {
    Histogram histogram = new Histogram();
    metrics.histogram(
        "tidemark_statement_seconds",
        "From a statement's turn until its answer was at hand",
        () -> read(histogram),
        "kind",
        series.kind.label(),
        "source",
        series.place.label());
    return histogram;
  }

  private synchronized Metrics.Distribution read(Histogram histogram) {
    return Buckets.metered(histogram.counts, histogram.seconds);
  }
}
