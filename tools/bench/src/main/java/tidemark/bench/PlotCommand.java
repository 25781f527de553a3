package tidemark.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.bench.report.Plot;
import tidemark.bench.report.Result;

/** {@code tidemark bench plot}. */
@Command(
    name = "plot",
    mixinStandardHelpOptions = true,
    description = "Draws runs side by side over time, as SVG.")
@SuppressWarnings("NullAway.Init")
final class PlotCommand implements Callable<Integer> {
  @Option(names = "--out", required = true, paramLabel = "FILE")
  private Path svg;

  @Option(names = "--title")
  private String title = "";

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME=FILE",
      description = "A name for the legend, and a result written by bench --out.")
  private Map<String, Path> files;

  @Override
  public Integer call() throws IOException {
    Map<String, Result> runs = new LinkedHashMap<>();
    for (var file : files.entrySet()) {
      runs.put(file.getKey(), Result.read(file.getValue()));
    }
    Files.writeString(svg, Plot.svg(title, runs));
    return 0;
  }
}
