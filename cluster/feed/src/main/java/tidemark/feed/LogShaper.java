package tidemark.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Metrics;
import tidemark.core.Scheduler;
import tidemark.log.Frame;
import tidemark.log.LogRecord;
import tidemark.log.RowChange;
import tidemark.net.Network;
import tidemark.net.Peer;
import tidemark.origin.CommitLog;
import tidemark.sql.catalog.Table;

/**
 * Fits the log to the links. No site is sent the long values that an update left alone, and one
 * whose link is full and whose relay is falling behind gets less {@link Detail} of the heaviest
 * tables.
 */
final class LogShaper {
  private static final Logger LOG = LoggerFactory.getLogger(LogShaper.class);

  private static final long REVIEW_PERIOD_NANOS = 250 * Scheduler.MILLIS;
  private static final long MARK_SPACING_NANOS = 10 * Scheduler.MILLIS;
  private static final int MAX_MARKS = 6_000;

  /** The longest that a smaller budget is given to show its effect. */
  private static final long SETTLING_NANOS = 3 * Scheduler.SECONDS;

  /** With its spare packets, a log takes up to this many times its size. */
  private static final int FAR_MORE = 3;

  private final class Site {
    final RelayLag relayLag = new RelayLag();
    final LinkCongestion congestion = new LinkCongestion(limits.chokeNanos());
    final LogBudget budget = new LogBudget(limits.leastBytesPerSecond());
    long reviewedNanos;
    long halvedNanos;
    long halvedAtTs;
  }

  private final Scheduler scheduler;
  private final Network network;
  private final CommitLog database;
  private final Metrics metrics;
  private final FeedLimits limits;
  private final LongAdder patches;
  private final LongAdder reductions;
  private final TableWeights weights = new TableWeights();
  private final LogRate rate;
  private final Map<String, Site> sites = new HashMap<>();

  /** When some recent timestamps closed. Timestamps themselves need not be times. */
  private final TreeMap<Long, Long> closedNanos = new TreeMap<>();

  LogShaper(
      Scheduler scheduler,
      Network network,
      CommitLog database,
      Metrics metrics,
      FeedLimits limits) {
    this.limits = limits;
    this.scheduler = scheduler;
    this.network = network;
    this.database = database;
    this.metrics = metrics;
    rate = new LogRate(scheduler.nowNanos());
    patches =
        metrics.counter(
            "tidemark_log_patches_total", "Updates logged without their unchanged long values.");
    reductions =
        metrics.counter(
            "tidemark_log_reductions_total",
            "Times that a site's log was made lighter to fit its link.");
  }

  /** Takes note of a new frame, and gives it {@link #trimmed}. */
  Frame admit(Frame frame) {
    long nowNanos = scheduler.nowNanos();
    // A new history may start lower.
    closedNanos.tailMap(frame.closedTs()).clear();
    if (closedNanos.isEmpty()
        || nowNanos - closedNanos.lastEntry().getValue() >= MARK_SPACING_NANOS) {
      closedNanos.put(frame.closedTs(), nowNanos);
      if (closedNanos.size() > MAX_MARKS) {
        closedNanos.pollFirstEntry();
      }
    }
    List<LogRecord> records = frame.records();
    Frame trimmed = trim(frame, records);
    weights.add(records, nowNanos);
    rate.add(trimmed.encoded().length, nowNanos);
    return trimmed;
  }

  /** A frame with patches in place of the updates that leave long values alone. */
  Frame trimmed(Frame frame) {
    return frame.longestRecordBytes() < limits.omittedBytes()
        ? frame
        : trim(frame, frame.records());
  }

  private Frame trim(Frame frame, List<LogRecord> records) {
    records.replaceAll(
        record ->
            record instanceof RowChange change ? change.trimmed(limits.omittedBytes()) : record);
    long count =
        records.stream()
            .filter(record -> record instanceof RowChange row && row.patch() != null)
            .count();
    patches.add(count);
    return count > 0 ? frame.with(records) : frame;
  }

  /** A frame as a site is to get it now. */
  Frame shaped(String siteName, Frame frame) {
    Site site = sites.get(siteName);
    return site == null || site.budget.reduced().isEmpty()
        ? frame
        : frame.with(Detail.reduce(frame.records(), site.budget.reduced()));
  }

  /** Hears how far a relay has got. Returns whether its site's log has just been made lighter. */
  boolean onProgress(Peer relay, long positionTs) {
    long nowNanos = scheduler.nowNanos();
    Site site = sites.computeIfAbsent(relay.site(), this::newSite);
    boolean isStuck = site.relayLag.isStuck(relay.name(), lagNanos(positionTs, nowNanos), nowNanos);
    boolean isChoked = isChoked(site, nowNanos);
    if (isChoked && network.isFull(relay.site())) {
      // What the link carried while it choked must not be taken for its capacity.
      network.hurryBulk(relay.site());
    }
    boolean tooHeavy =
        isStuck
            && !isChoked
            && network.isFull(relay.site())
            && !hasCarriedFarMore(relay.site(), nowNanos)
            && (positionTs >= site.halvedAtTs || nowNanos - site.halvedNanos > SETTLING_NANOS);
    if (!tooHeavy
        && (!site.budget.isLimited() || nowNanos - site.reviewedNanos < REVIEW_PERIOD_NANOS)) {
      return false;
    }
    Map<Integer, Map<Detail, Double>> rates = weights.bytesPerSecond(nowNanos);
    if (tooHeavy) {
      site.budget.halve(rates, nowNanos);
      site.halvedNanos = nowNanos;
      site.halvedAtTs = database.closedTs();
    }
    Map<Integer, Detail> before = site.budget.reduced();
    site.budget.review(rates, nowNanos);
    site.reviewedNanos = nowNanos;
    Map<Integer, Detail> after = site.budget.reduced();
    if (!after.equals(before)) {
      report(relay.site(), after);
    }
    boolean lighter =
        after.entrySet().stream()
            .anyMatch(
                now ->
                    now.getValue().compareTo(before.getOrDefault(now.getKey(), Detail.ROWS)) > 0);
    reductions.add(lighter ? 1 : 0);
    return lighter;
  }

  private boolean isChoked(Site site, long nowNanos) {
    if (!site.relayLag.isBehind()) {
      site.congestion.end();
      return false;
    }
    return site.congestion.mayPass(rate, nowNanos) && !site.budget.wasLimited(nowNanos);
  }

  /**
   * If so, something else has filled the link, such as a cold site's rows. A lighter log would have
   * the site drop those and fetch them again.
   */
  private boolean hasCarriedFarMore(String site, long nowNanos) {
    double logRate =
        weights.bytesPerSecond(nowNanos).values().stream()
            .mapToDouble(rates -> rates.getOrDefault(Detail.ROWS, 0.0))
            .sum();
    return network.carriedBytesPerSecond(site) > FAR_MORE * logRate;
  }

  private long lagNanos(long positionTs, long nowNanos) {
    Map.Entry<Long, Long> firstLacked = closedNanos.higherEntry(positionTs);
    return firstLacked == null ? 0 : nowNanos - firstLacked.getValue();
  }

  private Site newSite(String name) {
    Site site = new Site();
    metrics.gauge(
        "tidemark_log_summarized_tables",
        "Tables whose changes go to a site without their rows, because its link is too small.",
        () -> site.budget.reduced().size(),
        "site",
        name);
    return site;
  }

  private void report(String site, Map<Integer, Detail> reduced) {
    List<String> tables = new ArrayList<>();
    reduced.forEach(
        (id, detail) -> {
          Table table = database.catalog().tableOfIndex(id);
          String name = table == null ? "a dropped table" : table.name();
          tables.add(detail.name().toLowerCase(Locale.ROOT) + " of " + name);
        });
    if (tables.isEmpty()) {
      LOG.info("Site {} gets the rows of every table again", site);
    } else {
      LOG.warn(
          "The link to site {} cannot carry the log, so it gets only the {}",
          site,
          String.join(", ", tables));
    }
  }
}
