package tidemark.postgres.admin;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Scheduler;
import tidemark.postgres.admin.Publisher.Step;
import tidemark.postgres.catalog.CatalogReader;
import tidemark.postgres.catalog.Fingerprint;
import tidemark.postgres.catalog.Judgements;
import tidemark.postgres.catalog.ServerCatalog;
import tidemark.postgres.catalog.TableFilter;
import tidemark.postgres.catalog.TakeOutList;
import tidemark.postgres.catalog.Tripwires;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;

/**
 * Keeps the publication in step with the schema, and the slot within its limit, while this node
 * leads. It has a thread and a connection of its own, so that it goes on while the stream is
 * stalled or broken.
 */
public final class Keeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final long PERIOD_NANOS = Scheduler.SECONDS;
  private static final int WATCHES_PER_SIZING = 30;

  private final PostgresUrl url;
  private final Supplier<TableFilter> filter;
  private final Thread thread =
      Thread.ofPlatform().name("postgres-keeper").daemon().unstarted(this::run);
  private final Judgements judgements = new Judgements();
  private final RestartPoints restartPoints = new RestartPoints();
  private final LargeTables largeTables = new LargeTables();
  private final Restores restores;
  private final TakeOutCopies takeOutCopies;
  private final PlannedStop plannedStop;
  private final Semaphore nudges = new Semaphore(0);

  /** The steps that failed when they were last tried, the one that has waited longest first. */
  private final Set<Step> failed = new LinkedHashSet<>();

  /** Since when PostgreSQL has been refusing updates on our account; null if it is not. */
  private @Nullable Long refusingNanos;

  private Duration firstDelay = Duration.ZERO;
  private boolean isSlotStuck;
  private long watches;
  private volatile @Nullable Denial denial;
  private volatile Set<Long> resting = Set.of();
  private volatile Slot.Usage usage = Slot.Usage.NONE;

  private volatile @Nullable String holdup;
  private volatile List<TableFilter.Misfit> misfits = List.of();

  private record Denial(Step step, String reason) {}

  public Keeper(
      PostgresUrl url,
      Supplier<TableFilter> filter,
      Restores restores,
      PlannedStop plannedStop,
      TakeOutList takeOutList) {
    takeOutCopies = new TakeOutCopies(takeOutList);
    this.plannedStop = plannedStop;
    this.restores = restores;
    this.url = url;
    this.filter = filter;
  }

  /** A {@link #nudge} ends the delay. */
  public void start(Duration delay) {
    firstDelay = delay;
    thread.start();
  }

  /** As it was when PostgreSQL last answered, which is about once a second. */
  public Slot.Usage usage() {
    return usage;
  }

  public LargeTables largeTables() {
    return largeTables;
  }

  /** What it lacks the right to do, and PostgreSQL's reason; or null. */
  public @Nullable String denied() {
    Denial last = denial;
    return last == null ? null : "%s (%s)".formatted(last.step.purpose(), last.reason);
  }

  /** The standby for which the mirror was then waiting, in words; or null. */
  public @Nullable String holdup() {
    return holdup;
  }

  /** The catalog has changed. */
  public void nudge() {
    nudges.release();
  }

  /** The patterns that do not do what they say. Any thread may ask. */
  public List<TableFilter.Misfit> misfits() {
    return misfits;
  }

  /** Leaves these tables out until the next call, so that the server skips their changes. */
  public void rest(Set<Long> tables) {
    resting = tables;
    nudge();
  }

  private void run() {
    try {
      var _ = nudges.tryAcquire(firstDelay.toNanos(), TimeUnit.NANOSECONDS);
      while (true) {
        try (Link link = Link.open(url)) {
          keep(link);
        } catch (SQLException | RuntimeException e) {
          // The stream's own connection meets the same trouble, and reports it.
          LOG.debug("Cannot keep the publication", e);
          holdup = null;
          TimeUnit.NANOSECONDS.sleep(PERIOD_NANOS);
        }
      }
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  private void keep(Link link) throws SQLException, InterruptedException {
    Slot slot = Slot.of(link);
    CatalogReader catalog = new CatalogReader(link, filter, /* sealed= */ null);
    Tripwires tripwires = new Tripwires(catalog, () -> {});
    while (true) {
      watch(link, slot);
      nudges.drainPermits();
      ServerCatalog server = catalog.read();
      misfits = catalog.misfits();
      List<Step> steps = Publisher.steps(link, server, judgements.on(server), resting);
      if (server.publication() == null && !Requirements.toFollow(link).isEmpty()) {
        steps = List.of();
      }
      take(link, restores.allowed(link, steps));
      endRefusals(link);
      Fingerprint known = server.fingerprint();
      while (!nudges.tryAcquire(PERIOD_NANOS, TimeUnit.NANOSECONDS)
          && steps.isEmpty()
          && !catalog.isRetryDue()
          && server.publication() != null
          && tripwires.look(known).hash().equals(known.hash())) {
        watch(link, slot);
      }
    }
  }

  private void watch(Link link, Slot slot) throws SQLException {
    plannedStop.listen(link);
    Slot.State forbidden = plannedStop.forbidsSlot() ? slot.state() : null;
    if (forbidden != null && forbidden.holder() != 0) {
      // The mirror drops it as it connects again.
      slot.evict(forbidden.holder());
    }
    holdup = new Holdups(link).current();
    Slot.Usage found = slot.usage();
    usage = found;
    restartPoints.maybeLog(link, found);
    if (watches++ % WATCHES_PER_SIZING == 0) {
      largeTables.read(link);
    }
    try {
      if (slot.dropIfOver(found)) {
        LOG.warn("Dropped the slot, which held {} MB of WAL", found.retainedBytes() >> 20);
      }
      isSlotStuck = false;
    } catch (SQLException e) {
      // The publication must be kept all the same.
      if (!isSlotStuck) {
        LOG.error(
            "Cannot drop the slot {}, which holds {} MB of WAL: {}",
            slot.name(),
            found.retainedBytes() >> 20,
            Link.describe(e));
      }
      isSlotStuck = true;
    }
    takeOutCopies.keep(link, restores);
  }

  /**
   * An index that is being built keeps its table from being unpublished, but not from being
   * written.
   */
  private void endRefusals(Link link) throws SQLException {
    long nowNanos = System.nanoTime();
    if (failed.isEmpty() || !Publisher.isRefusingUpdates(link)) {
      refusingNanos = null;
    } else if (refusingNanos == null) {
      refusingNanos = nowNanos;
    } else if (nowNanos - refusingNanos >= PERIOD_NANOS / 2) {
      take(link, Publisher.lastResort(link));
    }
  }

  /** A locked table costs seconds, so after one it looks again for anything more urgent. */
  private void take(Link link, List<Step> steps) throws SQLException, InterruptedException {
    failed.retainAll(Set.copyOf(steps));
    Denial last = denial;
    if (last != null && !failed.contains(last.step)) {
      denial = null;
    }
    List<Step> ordered = new ArrayList<>(steps);
    ordered.removeAll(failed);
    ordered.addAll(failed);
    long waitedNanos = 0;
    for (List<Step> group : Steps.inGroups(ordered)) {
      if (Steps.tryTogether(link, group)) {
        LOG.info("Done in PostgreSQL: publish {} tables", group.size());
        continue;
      }
      for (Step step : group) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        long startNanos = System.nanoTime();
        take(link, step);
        waitedNanos += System.nanoTime() - startNanos;
        if (waitedNanos > PERIOD_NANOS) {
          nudge();
          return;
        }
      }
    }
  }

  private void take(Link link, Step step) {
    try {
      Steps.take(link, step);
      LOG.info("Done in PostgreSQL: {}", step.purpose());
    } catch (SQLException e) {
      if (!failed.remove(step)) {
        LOG.warn("Cannot {} yet: {}", step.purpose(), Link.describe(e));
      }
      failed.add(step);
      if (denial == null && "42501".equals(e.getSQLState())) {
        denial = new Denial(step, Link.describe(e));
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
