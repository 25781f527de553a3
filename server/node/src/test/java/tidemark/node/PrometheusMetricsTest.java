package tidemark.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrometheusMetricsTest {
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
