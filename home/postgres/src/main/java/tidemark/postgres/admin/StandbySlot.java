package tidemark.postgres.admin;

import java.sql.SQLException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.postgres.connect.HostWatch;
import tidemark.postgres.connect.Link;

/**
 * Drops the slot that a former primary has kept as a standby, where it would hold WAL, and the
 * primary's dead catalog rows, for ever. A copy that PostgreSQL or a failover tool keeps moving is
 * left alone.
 */
public final class StandbySlot implements HostWatch.Chore {
  private static final Logger LOG = LoggerFactory.getLogger(StandbySlot.class);
  private static final Duration LONGEST_REST = Duration.ofMinutes(5);

  private final LongSupplier clock;
  private long position = -1;
  private long movedNanos;

  public StandbySlot(LongSupplier clock) {
    this.clock = clock;
  }

  @Override
  public void run(Link standby) throws SQLException {
    Slot slot = Slot.of(standby);
    Slot.State state = slot.state();
    if (state == null || state.holder() != 0 || slot.isSynchronized()) {
      position = -1;
      return;
    }
    if (state.confirmedPosition() != position) {
      position = state.confirmedPosition();
      movedNanos = clock.getAsLong();
    }
    Slot.Usage usage = slot.usage();
    if (usage.retainedBytes() > usage.limitBytes()
        || clock.getAsLong() - movedNanos > LONGEST_REST.toNanos()) {
      slot.drop();
      LOG.info("Dropped the slot {}, which was left on a standby", slot.name());
    }
  }
}
