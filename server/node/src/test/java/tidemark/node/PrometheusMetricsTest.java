package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.Metrics;

class PrometheusMetricsTest {
  @Test
  void aHistogramsBucketsAddUp() {
    PrometheusMetrics metrics = new PrometheusMetrics();
    metrics.histogram(
        "wait_seconds",
        "Waits.",
        () -> new Metrics.Distribution(new double[] {0.1, 1}, new long[] {2, 3, 1}, 7.5));

    assertEquals(
        List.of(
            "wait_seconds_bucket{le=\"0.1\"} 2",
            "wait_seconds_bucket{le=\"1.0\"} 5",
            "wait_seconds_bucket{le=\"+Inf\"} 6",
            "wait_seconds_count 6",
            "wait_seconds_sum 7.5"),
        new String(PrometheusMetrics.render(metrics.sample()), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> line.startsWith("wait_seconds"))
            .toList());
  }

  @Test
  void seriesOfOneNameFormAFamilyAndATimestampKeepsEveryDigit() {
    PrometheusMetrics metrics = new PrometheusMetrics();
    long ts = 1_799_150_400_123_457L;
    metrics.counter("reads_total", "Reads.", "source", "node").add(2);
    metrics.counter("reads_total", "Reads.", "source", "node").add(3);
    metrics.counter("reads_total", "Reads.", "source", "home").add(1);
    metrics.gauge("watermark", "A timestamp.", () -> (double) ts);

    List<String> lines =
        new String(PrometheusMetrics.render(metrics.sample()), StandardCharsets.UTF_8)
            .lines()
            .toList();

    assertEquals(
        List.of(
            "# HELP reads_total Reads.",
            "# TYPE reads_total counter",
            "reads_total{source=\"home\"} 1.0",
            "reads_total{source=\"node\"} 5.0"),
        lines.stream().filter(line -> line.contains("reads_total")).toList());
    String watermark =
        lines.stream().filter(line -> line.startsWith("watermark ")).findFirst().orElseThrow();
    assertEquals(ts, (long) Double.parseDouble(watermark.substring("watermark ".length())));
  }
}
