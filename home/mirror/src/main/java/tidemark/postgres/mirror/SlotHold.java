package tidemark.postgres.mirror;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.SqlException;
import tidemark.postgres.admin.Requirements;
import tidemark.postgres.admin.Slot;
import tidemark.postgres.connect.Link;
import tidemark.postgres.connect.PostgresUrl;
import tidemark.store.intake.Intake;
import tidemark.store.intake.SlotSight;
import tidemark.store.state.ReplicatedLog;

/**
 * Tells who holds the slot, and takes it from those that it may. A stream is named for its cluster
 * and its process. Any thread may use it.
 */
public final class SlotHold {
  private static final Logger LOG = LoggerFactory.getLogger(SlotHold.class);
  private static final Duration IDLE = Duration.ofSeconds(2);
  private static final Duration RECEIPT_PATIENCE = Duration.ofSeconds(1);

  private final PostgresUrl url;
  private final String ownSuffix;
  private final ScheduledExecutorService thread;

  // These belong to that thread.
  private @Nullable Link link;
  private long looks;

  public SlotHold(PostgresUrl url) {
    this.url = url;
    ownSuffix = "-%08x".formatted(url.machine().random().nextInt());
    thread = url.machine().newThreads("postgres-slot", 1);
  }

  public String streamName(Intake intake) {
    return Requirements.streamName(intake.lineage()) + ownSuffix;
  }

  /** Whether the holder is a home node of the same cluster. */
  static boolean isOfCluster(Slot.State state, Intake intake) {
    return state.holderName().startsWith(Requirements.streamName(intake.lineage()));
  }

  /** Leaves the slot free, or fails. Gives how it stood before. */
  Slot.@Nullable State takeOver(Slot slot, Intake intake)
      throws SQLException, InterruptedException {
    Slot.State state = slot.state();
    ReplicatedLog.Claim claim = intake.replicas().claim();
    if (claim == ReplicatedLog.Claim.NONE) {
      throw new SQLException("the other home nodes are silent, and may have chosen another leader");
    }
    if (state == null || state.holder() == 0) {
      return state;
    }
    if (!isOwn(state) && !isOfCluster(state, intake)) {
      throw new SQLException(
          "the slot %s is in use by %s. A database can have only one Tidemark cluster of each name: see --cluster"
              .formatted(slot.name(), Link.quote(state.holderName())));
    }
    if (!isOwn(state) && (claim != ReplicatedLog.Claim.OUTRIGHT || !isStillFollowed(intake))) {
      throw new SQLException("the slot %s is in use by another home node".formatted(slot.name()));
    }
    slot.evict(state.holder());
    return state;
  }

  /**
   * A leader that wakes from a pause first reads what the others said before they replaced it. Only
   * their receipts for a new batch show that it may take the slot.
   */
  private boolean isStillFollowed(Intake intake) throws InterruptedException {
    CompletableFuture<Long> applied = new CompletableFuture<>();
    intake.confirm(applied::complete);
    url.machine().await(applied, RECEIPT_PATIENCE);
    return applied.isDone() && intake.replicas().claim() == ReplicatedLog.Claim.OUTRIGHT;
  }

  /** See {@link RemoteUpstream#lookAtSlot}. */
  public void look(Consumer<SlotSight> then) {
    thread.execute(
        () -> {
          then.accept(look());
          long number = ++looks;
          var _ = thread.schedule(() -> hangUpIfLast(number), IDLE.toNanos(), TimeUnit.NANOSECONDS);
        });
  }

  /** See {@link RemoteUpstream#guardSlot}. One that is in use is its holder's to watch. */
  public void dropIfOvergrown() {
    try (Link own = Link.open(url)) {
      if (Slot.of(own).dropIfUnusedAndOver()) {
        LOG.warn("Dropped the slot, which held too much WAL while no home node led");
      }
    } catch (SQLException | SqlException e) {
      LOG.debug("Cannot watch the slot", e);
    }
  }

  private SlotSight look() {
    try {
      link = link == null ? Link.open(url) : link;
      Slot.State state = Slot.of(link).state();
      if (state == null || state.holder() == 0) {
        return new SlotSight(SlotSight.Holder.NOBODY, 0);
      }
      return new SlotSight(
          isOwn(state) ? SlotSight.Holder.THIS_NODE : SlotSight.Holder.ANOTHER,
          state.confirmedPosition());
    } catch (SQLException _) {
      hangUpIfLast(looks);
      return SlotSight.UNKNOWN;
    }
  }

  private boolean isOwn(Slot.State state) {
    return state.holderName().endsWith(ownSuffix);
  }

  private void hangUpIfLast(long number) {
    if (number == looks && link != null) {
      link.close();
      link = null;
    }
  }
}
