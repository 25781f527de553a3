package tidemark.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.node.status.StatusExchange;

/**
 * A node's metrics. Values are sampled on the scheduler thread, which is quick, and turned into
 * text on another, so that a scrape never holds up a read.
 */
final class PrometheusMetrics implements StatusExchange.Meters {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private record Series(String name, List<String> labels) {}

  private record Meter(String help, boolean isCounter, DoubleSupplier value) {}

  private record Histogram(String help, Supplier<Distribution> value) {}

  /**
   * One value of one series.
   *
   * @param distribution null unless it is of a histogram
   */
  record Sample(
      String name,
      String help,
      boolean isCounter,
      List<String> labels,
      double value,
      @Nullable Distribution distribution) {}

  private final Map<Series, Meter> meters = new ConcurrentHashMap<>();
  private final Map<Series, Histogram> histograms = new ConcurrentHashMap<>();
  private final Map<Series, LongAdder> counters = new ConcurrentHashMap<>();

  @Override
  public LongAdder counter(String name, String help, String... labels) {
    Series series = new Series(name, List.of(labels));
    LongAdder counter = counters.computeIfAbsent(series, _ -> new LongAdder());
    meters.putIfAbsent(series, new Meter(help, true, counter::doubleValue));
    return counter;
  }

  @Override
  public void gauge(String name, String help, DoubleSupplier value, String... labels) {
    meters.put(new Series(name, List.of(labels)), new Meter(help, false, value));
  }

  @Override
  public void histogram(String name, String help, Supplier<Distribution> value, String... labels) {
    histograms.put(new Series(name, List.of(labels)), new Histogram(help, value));
  }

  /** On the scheduler thread. */
  @Override
  public double value(String name, String... labels) {
    Meter meter = meters.get(new Series(name, List.of(labels)));
    return meter == null ? Double.NaN : meter.value.getAsDouble();
  }

  /** On the scheduler thread. */
  List<Sample> sample() {
    List<Sample> samples = new ArrayList<>();
    meters.forEach(
        (series, meter) ->
            samples.add(
                new Sample(
                    series.name,
                    meter.help,
                    meter.isCounter,
                    series.labels,
                    meter.value.getAsDouble(),
                    null)));
    histograms.forEach(
        (series, histogram) ->
            samples.add(
                new Sample(
                    series.name, histogram.help, false, series.labels, 0, histogram.value.get())));
    return samples;
  }

  /** The samples and the JVM's own metrics, in Prometheus's text format. On any thread. */
  static byte[] render(List<Sample> samples) {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    samples.stream()
        .collect(Collectors.groupingBy(Sample::name))
        .values()
        .forEach(family -> all.metricSnapshot(snapshot(family)));
    Jvm.REGISTRY.scrape().forEach(all::metricSnapshot);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  private static MetricSnapshot snapshot(List<Sample> family) {
    Sample first = family.getFirst();
    if (first.distribution != null) {
      HistogramSnapshot.Builder histogram =
          HistogramSnapshot.builder().name(first.name).help(first.help);
      family.forEach(sample -> histogram.dataPoint(buckets(sample)));
      return histogram.build();
    }
    if (first.isCounter) {
      CounterSnapshot.Builder counter =
          CounterSnapshot.builder().name(first.name.replaceFirst("_total$", "")).help(first.help);
      for (Sample sample : family) {
        counter.dataPoint(
            CounterDataPointSnapshot.builder().labels(labels(sample)).value(sample.value).build());
      }
      return counter.build();
    }
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(first.name).help(first.help);
    for (Sample sample : family) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder().labels(labels(sample)).value(sample.value).build());
    }
    return gauge.build();
  }

  private static HistogramDataPointSnapshot buckets(Sample sample) {
    Distribution seen = Objects.requireNonNull(sample.distribution);
    double[] bounds = Arrays.copyOf(seen.upperBounds(), seen.counts().length);
    bounds[bounds.length - 1] = Double.POSITIVE_INFINITY;
    return HistogramDataPointSnapshot.builder()
        .labels(labels(sample))
        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, seen.counts()))
        .sum(seen.sum())
        .build();
  }

  private static Labels labels(Sample sample) {
    return Labels.of(sample.labels.toArray(String[]::new));
  }

  /** Loaded by the first scrape, since the management classes would slow every start. */
  private static final class Jvm {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      JvmMemoryMetrics.builder().register(REGISTRY);
      JvmGarbageCollectorMetrics.builder().register(REGISTRY);
      ProcessMetrics.builder().register(REGISTRY);
    }
  }
}
