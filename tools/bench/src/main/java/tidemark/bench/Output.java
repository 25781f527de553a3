package tidemark.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.report.Operations;
import tidemark.bench.report.Report;
import tidemark.bench.report.Result;
import tidemark.bench.report.Series;
import tidemark.bench.report.Summary;
import tidemark.bench.report.TimeSeries;
import tidemark.bench.report.Window;
import tidemark.bench.scenario.Scenario;

/** The options that say where a run's figures go. */
final class Output {
  @Option(
      names = "--out",
      paramLabel = "FILE",
      description =
          "Writes the whole result as JSON, for bench report and bench plot. Compressed if named *.gz.")
  @Nullable Path json;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "Writes each second's figures for each site.")
  @Nullable Path csv;

  @Option(
      names = "--summary",
      paramLabel = "FILE",
      description = "Writes the main figures as JSON, for scripts.")
  @Nullable Path summary;

  /** Returns the exit status: 1 if an answer was wrong or nothing succeeded. */
  int emit(Result result, @Nullable Window atHalfRate, PrintWriter out) throws IOException {
    if (summary != null) {
      Summary.of(result, atHalfRate).write(summary);
    }
    if (json != null) {
      result.write(json);
    }
    out.print(Report.of(result, Scenario.of(result.scenario()).targets(result)));
    if (atHalfRate != null) {
      out.print(Report.highestRate(result, atHalfRate));
    }
    out.flush();
    if (csv != null) {
      Files.writeString(csv, TimeSeries.csv(result));
    }
    Operations operations = result.timed().select(series -> series.role() != Series.Role.LATENESS);
    return result.verdict().wrong() > 0 || operations.errors() == operations.count() ? 1 : 0;
  }
}
