package tidemark.frontend.queries;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import tidemark.core.Metrics;

/** A node's figures for the shapes that have been busiest lately. Thread-safe. */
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
  private volatile Gatherer gatherer = then -> then.accept(busiest(SHAPES, _ -> true));

  public QueryStatistics(Metrics metrics, LongSupplier nanoTime) {
    this.metrics = metrics;
    this.nanoTime = nanoTime;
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

  /** Copies, the busiest first. */
  public synchronized List<Figures> busiest(int limit, Predicate<Figures> isWanted) {
    return ranked().stream().filter(isWanted).limit(limit).map(Figures::copy).toList();
  }

  private List<Figures> ranked() {
    long nowNanos = nanoTime.getAsLong();
    shapes.values().forEach(figures -> figures.ageTo(nowNanos));
    return shapes.values().stream().sorted(Figures.BUSIEST_FIRST).toList();
  }

  synchronized void add(Collection<Tally> tallies) {
    long nowNanos = nanoTime.getAsLong();
    for (Tally tally : tallies) {
      if (shapes.size() >= 2 * SHAPES) {
        ranked().stream().skip(SHAPES).forEach(idle -> shapes.remove(idle.query()));
      }
      Figures figures =
          shapes.computeIfAbsent(tally.query, query -> new Figures(query, tally.kind, nowNanos));
      figures.ageTo(nowNanos);
      figures.add(tally);
      for (Place place : Place.ALL) {
        int[] counts = tally.counts[place.index()];
        if (counts.length > 0) {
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
    return new Metrics.Distribution(
        Buckets.boundsSeconds(), histogram.counts.clone(), histogram.seconds);
  }
}
