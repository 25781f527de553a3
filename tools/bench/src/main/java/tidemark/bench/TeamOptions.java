package tidemark.bench;

import static tidemark.bench.TrafficOptions.require;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tidemark.bench.cluster.Cluster;
import tidemark.bench.load.LoadSettings;
import tidemark.bench.team.Hub;
import tidemark.bench.team.Seat;

/** The options that join several generators into one run. */
final class TeamOptions {
  @Option(
      names = "--hub",
      paramLabel = "HOST:PORT",
      description =
          "Listens here for other generators, and reports the whole run. The hub must drive home.")
  @Nullable String hub;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "With --hub: how many generators to wait for, this one included.")
  int generators = 1;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_SECONDS",
      description =
          "With --hub: begins then, with whoever is ready. Default: as soon as all are ready.")
  @Nullable Long startAt;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      description = "Takes part in this hub's run. Clocks must agree within a second.")
  @Nullable String join;

  void validate() {
    require(hub == null || join == null, "give --hub or --join, not both");
    require(
        hub == null ? generators == 1 : generators >= 1 && generators <= Seat.MAX_GENERATORS,
        "--generators goes with --hub, and must be from 1 to " + Seat.MAX_GENERATORS);
    require(join == null || startAt == null, "only the hub takes --start-at");
  }

  Hub.Plan plan(String run, LoadSettings settings, int earlierRuns, boolean labelled) {
    return new Hub.Plan(
        run,
        settings.shares(),
        earlierRuns,
        hub == null ? null : Cluster.parseAddress(hub),
        generators,
        startAt == null ? null : Instant.ofEpochSecond(startAt),
        settings.check() && earlierRuns > 0,
        settings.check() && labelled);
  }

  boolean alone() {
    return hub == null && join == null;
  }
}
