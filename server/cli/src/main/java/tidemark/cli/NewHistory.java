package tidemark.cli;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Option;

/** The option of the commands that start a new history. */
final class NewHistory {
  @Option(
      names = "--above",
      paramLabel = "TIMESTAMP",
      description =
          "New commits start above this. It must cover every token ever issued. Default: now.")
  long aboveTs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
}
