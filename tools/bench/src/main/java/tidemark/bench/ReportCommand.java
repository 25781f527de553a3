package tidemark.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidemark.bench.report.Result;

/** {@code tidemark bench report}. */
@Command(
    name = "report",
    mixinStandardHelpOptions = true,
    description = "Prints the report of a run, joining the result files of its generators.")
@SuppressWarnings("NullAway.Init")
final class ReportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private Output output;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Written by --out.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException {
    Result result = Result.read(files.getFirst());
    for (Path file : files.subList(1, files.size())) {
      result = result.plus(Result.read(file));
    }
    return output.emit(result, null, spec.commandLine().getOut());
  }
}
