package tidemark.cli;

import picocli.CommandLine.Option;
import tidemark.origin.TimestampRanges;

/** The option of the commands that start a new history. */
final class NewHistory {
  @Option(
      names = "--above",
      paramLabel = "TIMESTAMP",
      description =
          "Any token of the lost database. Give one if that was itself restored or rebuilt after this"
              + " data was taken.")
  private long aboveTs;

  long aboveTs() {
    try {
      var _ = TimestampRanges.after(aboveTs);
    } catch (IllegalArgumentException e) {
      throw new UserError("--above: %s", e.getMessage());
    }
    return aboveTs;
  }
}
