package tidemark.bench.report;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleToIntFunction;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws the timed parts of some runs over one time axis, as SVG. */
public final class Plot {
  private static final int WIDTH = 760;
  private static final int LEFT = 64;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 56;
  private static final int PANEL_HEIGHT = 96;
  private static final int PANEL_STEP = PANEL_HEIGHT + 34;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  /** {@code figure} takes one second and the site that the scenario strikes. */
  private record Panel(
      String title, boolean logarithmic, ToDoubleBiFunction<Window, String> figure) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel(
              "p99 of the site's reads, ms", true, (second, site) -> second.reads(site).millis(99)),
          new Panel(
              "its reads that went home or failed, %",
              false, (second, site) -> 100 - second.reads(site).percentLocal()),
          new Panel("database reads a second", false, (second, _) -> second.databaseReads()),
          new Panel(
              "the site's watermark lag, ms",
              true,
              (second, site) -> second.worstWatermarkLagMillis(site::equals)),
          new Panel(
              "p99 of commits at home, ms", true, (second, _) -> second.writes("home").millis(99)));

  private final Map<String, Result> runs;
  private final int seconds;
  private final StringBuilder svg = new StringBuilder();

  private Plot(Map<String, Result> runs) {
    this.runs = runs;
    this.seconds = runs.values().stream().mapToInt(run -> run.timed().length()).max().orElseThrow();
  }

  /** {@code runs} are keyed by their names in the legend. */
  public static String svg(String title, Map<String, Result> runs) {
    return new Plot(runs).draw(title);
  }

  private String draw(String title) {
    int height = TOP + PANELS.size() * PANEL_STEP + 16;
    svg.append(
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>\n"
                .formatted(WIDTH, height))
        .append("<rect width='100%' height='100%' fill='white'/>\n");
    text(LEFT, 22, "font-size='15' font-weight='bold'", title);
    int index = 0;
    for (String name : runs.keySet()) {
      text(
          RIGHT,
          18 + 14 * index,
          "text-anchor='end' font-weight='bold' fill='" + colour(index++) + "'",
          name);
    }
    for (int i = 0; i < PANELS.size(); i++) {
      panel(PANELS.get(i), TOP + i * PANEL_STEP);
    }
    int step = 15 * Math.ceilDiv(seconds, 150);
    for (int second = 0; second <= seconds; second += step) {
      text(x(second), height - 32, "text-anchor='middle'", second + " s");
    }
    return svg.append("</svg>\n").toString();
  }

  private void panel(Panel panel, int top) {
    List<double[]> lines =
        runs.values().stream()
            .map(
                run ->
                    IntStream.range(0, run.timed().length())
                        .mapToDouble(
                            second ->
                                panel
                                    .figure()
                                    .applyAsDouble(
                                        run.timed().second(second), run.scenario().site()))
                        .map(value -> panel.logarithmic() ? Math.log10(value) : value)
                        .toArray())
            .toList();
    var range =
        lines.stream().flatMapToDouble(Arrays::stream).filter(Double::isFinite).summaryStatistics();
    if (range.getCount() == 0) {
      return;
    }
    double low = panel.logarithmic() ? Math.floor(range.getMin()) : 0;
    double step = panel.logarithmic() ? 1 : roundUp(Math.max(1, range.getMax()) / 4);
    int steps = (int) Math.max(1, Math.ceil((range.getMax() - low) / step));
    DoubleToIntFunction y =
        value -> (int) Math.round(top + PANEL_HEIGHT * (1 - (value - low) / (steps * step)));
    text(LEFT, top - 8, "", panel.title());
    for (int i = 0; i <= steps; i++) {
      double value = low + i * step;
      svg.append(
          "<path d='M%d %dH%d' stroke='#ddd'/>\n".formatted(LEFT, y.applyAsInt(value), RIGHT));
      text(
          LEFT - 6,
          y.applyAsInt(value) + 4,
          "text-anchor='end' fill='#555'",
          BigDecimal.valueOf(panel.logarithmic() ? Math.pow(10, value) : value)
              .stripTrailingZeros()
              .toPlainString());
    }
    for (int i = lines.size() - 1; i >= 0; i--) {
      line(lines.get(i), y, colour(i));
    }
  }

  /** A second with no figure leaves a gap. */
  private void line(double[] values, DoubleToIntFunction y, String colour) {
    svg.append("<path fill='none' stroke-width='1.5' stroke='").append(colour).append("' d='");
    for (int second = 0; second < values.length; second++) {
      if (Double.isFinite(values[second])) {
        svg.append(second > 0 && Double.isFinite(values[second - 1]) ? 'L' : 'M')
            .append(x(second + 0.5))
            .append(' ')
            .append(y.applyAsInt(values[second]));
      }
    }
    svg.append("'/>\n");
  }

  private void text(int x, int y, String attributes, String content) {
    svg.append(
        "<text x='%d' y='%d' %s>%s</text>\n"
            .formatted(x, y, attributes, content.replace("&", "&amp;").replace("<", "&lt;")));
  }

  private int x(double second) {
    return (int) Math.round(LEFT + (RIGHT - LEFT) * second / seconds);
  }

  /** The next of 1, 2 or 5 times a power of ten. */
  private static double roundUp(double value) {
    double power = Math.pow(10, Math.floor(Math.log10(value)));
    return DoubleStream.of(1, 2, 5).filter(factor -> factor * power >= value).findFirst().orElse(10)
        * power;
  }

  private static String colour(int index) {
    return COLOURS.get(index % COLOURS.size());
  }
}
