package tidemark.feed;

import java.util.concurrent.atomic.LongAdder;
import tidemark.core.Metrics;
import tidemark.log.Frame;

/** The metrics of a cache's end of the log. */
record FeedCounters(
    LongAdder receivedBytes,
    LongAdder gaps,
    LongAdder repairs,
    LongAdder rejoins,
    LongAdder relayChanges) {

  static FeedCounters register(Metrics metrics, SiteFeed feed) {
    metrics.gauge(
        "tidemark_watermark",
        "The timestamp up to which this node has applied all 64 partitions.",
        feed::watermark);
    for (int each = 0; each < Frame.PARTITIONS; each++) {
      int partition = each;
      metrics.gauge(
          "tidemark_partition_watermark",
          "The timestamp up to which this node has had one partition in full.",
          () -> feed.watermark(partition),
          "partition",
          Integer.toString(partition));
      metrics.gauge(
          "tidemark_partition_lag_seconds",
          "How far one partition trails home, not counting the distance.",
          () -> feed.watermark() == 0 ? 0 : feed.lagMicros(feed.watermark(partition)) / 1e6,
          "partition",
          Integer.toString(partition));
    }
    metrics.gauge(
        "tidemark_recovered_watermark",
        "Where this node last joined the log. No later label is below it.",
        feed::recoveredWatermark);
    metrics.gauge(
        "tidemark_watermark_lag_seconds",
        "How far the watermark trails home, not counting the distance.",
        feed::lagSeconds);
    metrics.gauge(
        "tidemark_proof_age_seconds",
        "The time since the newest probe that home has answered was sent.",
        feed::proofAgeSeconds);
    metrics.gauge(
        "tidemark_home_round_trip_seconds",
        "The smoothed round trip of the site's probes.",
        () -> feed.roundTripNanos() / 1e9);
    metrics.gauge(
        "tidemark_relay", "1 while this node is its site's relay.", () -> feed.isRelay() ? 1 : 0);
    metrics.gauge(
        "tidemark_site_members", "The live caches of this site.", () -> feed.members().size());
    return new FeedCounters(
        metrics.counter("tidemark_log_received_bytes_total", "Log received, as it was sent."),
        metrics.counter("tidemark_log_gaps_total", "Fetches of missing stretches of the log."),
        metrics.counter("tidemark_log_repairs_total", "Fetches of a partition's withheld rows."),
        metrics.counter("tidemark_rejoins_total", "Times that this node dropped everything."),
        metrics.counter("tidemark_relay_changes_total", "Times that this node's relay changed."));
  }
}
