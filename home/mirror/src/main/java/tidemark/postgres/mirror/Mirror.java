package tidemark.postgres.mirror;

import java.util.Locale;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tidemark.core.Metrics;
import tidemark.log.EarlyFrame;
import tidemark.postgres.accord.Offsets;
import tidemark.postgres.admin.Restores;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Upstream;

/** A PostgreSQL database as the store's upstream. It is followed while this replica leads. */
public final class Mirror implements Upstream {
  record Counters(
      LongAdder seals,
      LongAdder fingerprints,
      LongAdder copiedRows,
      LongAdder restarts,
      LongAdder comparedRows,
      LongAdder repairedRows,
      LongAdder wrongRows,
      LongAdder drafts) {}

  private final MirrorSettings settings;
  private final Offsets offsets;
  private final SlotHold slot;
  private final Counters counters;
  private final AdvanceReading advance;
  private volatile EarlyFrame.Outlet earlyOutlet = EarlyFrame.Outlet.NONE;
  private volatile @Nullable Following following;
  private volatile Set<Integer> idleRestores = Set.of();

  public Mirror(MirrorSettings settings, Offsets offsets, Metrics metrics) {
    this(settings, offsets, new SlotHold(settings.url()), metrics);
  }

  public Mirror(MirrorSettings settings, Offsets offsets, SlotHold slot, Metrics metrics) {
    this.settings = settings;
    this.slot = slot;
    this.offsets = offsets;
    advance = new AdvanceReading(settings);
    counters =
        new Counters(
            metrics.counter("tidemark_postgres_seals_total", "Heartbeats that closed a timestamp."),
            metrics.counter(
                "tidemark_postgres_fingerprints_total", "Checks of PostgreSQL's catalog by seals."),
            metrics.counter("tidemark_postgres_copied_rows_total", "Rows copied from PostgreSQL."),
            metrics.counter(
                "tidemark_postgres_restarts_total",
                "Times that the stream lost its place, so that every table was compared again."),
            metrics.counter(
                "tidemark_postgres_compared_rows_total", "Rows compared with PostgreSQL's."),
            metrics.counter(
                "tidemark_postgres_repaired_rows_total", "Rows that a comparison put right."),
            metrics.counter(
                "tidemark_postgres_wrong_rows_total",
                "Rows that differed from PostgreSQL's in a table that was being served."),
            metrics.counter(
                "tidemark_postgres_drafts_total",
                "Bulk changes whose rows were ready before their seal."));
    for (MirrorStatus.State state : MirrorStatus.State.values()) {
      metrics.gauge(
          "tidemark_postgres_tables",
          "PostgreSQL's tables, at the leader.",
          atLeader(status -> status.count(state)),
          "state",
          state.name().toLowerCase(Locale.ROOT));
    }
    metrics.gauge(
        "tidemark_postgres_lag_seconds",
        "The age of the newest heartbeat that has been sealed, at the leader.",
        atLeader(status -> status.lagMillis() / 1e3));
    metrics.gauge(
        "tidemark_postgres_slot_lag_bytes",
        "WAL written since the slot's confirmed position, at the leader.",
        atLeader(status -> status.slot().lagBytes()));
    metrics.gauge(
        "tidemark_postgres_slot_retained_bytes",
        "WAL that PostgreSQL keeps for the slot, at the leader.",
        atLeader(status -> status.slot().retainedBytes()));
    metrics.gauge(
        "tidemark_postgres_slot_limit_bytes",
        "The retained WAL at which PostgreSQL gives up the slot, at the leader.",
        atLeader(status -> status.slot().limitBytes()));
  }

  private DoubleSupplier atLeader(ToDoubleFunction<MirrorStatus> figure) {
    return () -> {
      MirrorStatus status = status();
      return status == null ? 0 : figure.applyAsDouble(status);
    };
  }

  @Override
  public Follower follow(Intake intake) {
    return follow(intake, feedFor(intake));
  }

  public Follower follow(Intake intake, Feed feed) {
    Following started =
        new Following(settings, intake, feed, slot, offsets, laterOutlet(), counters);
    following = started;
    started.start();
    return started;
  }

  /** Has each commit's changes told ahead of its seal. */
  public void sendEarlyTo(EarlyFrame.Outlet outlet) {
    earlyOutlet = outlet;
  }

  /** A replica may come to lead before its node has a feed. */
  private EarlyFrame.Outlet laterOutlet() {
    return new EarlyFrame.Outlet() {
      @Override
      public boolean isWanted() {
        return earlyOutlet.isWanted();
      }

      @Override
      public void accept(EarlyFrame frame) {
        earlyOutlet.accept(frame);
      }
    };
  }

  /** See {@link AdvanceReading}. Any thread may call it, and the next. */
  public void rehearse() {
    advance.renew();
  }

  public void endRehearsals() {
    advance.end();
  }

  public SlotHold slot() {
    return slot;
  }

  Feed feedFor(Intake intake) {
    return new ServerFeed(
        settings,
        slot.streamName(intake),
        counters.fingerprints,
        new Restores(() -> idleRestores),
        intake::catalog,
        advance);
  }

  /** See {@link Restores#Restores}. Any thread may call it. */
  public void setIdleRestores(Set<Integer> processes) {
    idleRestores = processes;
  }

  /** Compares every table now. Null unless this replica is following. Any thread may call it. */
  public @Nullable Verification verify() {
    Following current = following;
    return current == null ? null : current.verify();
  }

  /** Null unless this replica leads. Any thread may call it. */
  public @Nullable MirrorStatus status() {
    Following current = following;
    return current == null ? null : current.status();
  }
}
