package tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.cli.dev.DevCommand;

/** Asks a running {@code dev} to break something, or to mend it. */
@Command(
    description = "Break or mend part of a running dev cluster. Returns once it has acted.",
    footer = {
      "",
      "Actions:",
      "  kill NODE            SIGKILL",
      "  stop NODE            SIGTERM, which drains the node",
      "  start NODE           start a dead node again, on whatever its data folder holds",
      "  pause NODE           SIGSTOP",
      "  resume NODE          SIGCONT",
      "  add SITE             start one more cache node",
      "  cut SITE             the site reaches no other; clients still reach it",
      "  cut NODE             the node reaches no other; clients still reach it",
      "  slow SITE PARTITION  one log partition (0 to 63) stalls on its usual path to the site",
      "  lag SITE PARTITION   that partition's records reach the site by no path",
      "  stall SITE           none of the log reaches the site, while requests still flow",
      "  stall-seals SITE     likewise, but a mirror's early changes still reach it",
      "  release SITE         the stalled log flows again",
      "  release-to SITE TOKEN  the log reaches the site up to the token, and no further",
      "  stall-proofs SITE    the site gets no proofs of freshness, while its log still flows",
      "  release-proofs SITE  it gets them again",
      "  fill-disk NODE       a cache's writes to its disk fail",
      "  slow-disk NODE       each read and write of a cache's disk takes 0.4 s",
      "  heal                 end every cut, and every fault of the log or a disk"
    })
final class FaultCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's folder. Default: " + DevCommand.DEFAULT_DIR + ".")
  private Path dir = Path.of(DevCommand.DEFAULT_DIR);

  @Parameters(arity = "1..*", paramLabel = "ACTION", description = "One of those below.")
  private List<String> action = List.of();

  @Override
  public Integer call() throws IOException {
    System.out.println(Control.call(dir, "dev cluster", action));
    return 0;
  }
}
