package tidemark.cache;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Reply;
import tidemark.core.Scheduler;
import tidemark.protocol.HomeClient;

/**
 * Finds out why a node stays unready, and logs it. Home nodes that do not lead ignore its probes,
 * but they answer a request with what they know.
 */
final class Unreadiness {
  private static final Logger LOG = LoggerFactory.getLogger(Unreadiness.class);
  private static final long PERIOD_NANOS = 5 * Scheduler.SECONDS;
  private static final String SILENCE =
      "No home node in --db answers as a leader that is up to date. Check that they run, with this release and --cluster, that their own --db lists have all of these, that their node"
          + " ports can be reached by UDP, and that any PostgreSQL behind them answers. `tidemark status` says which";

  private final Scheduler scheduler;
  private final HomeClient home;
  private final BooleanSupplier isReady;
  private volatile @Nullable String reason;

  Unreadiness(Scheduler scheduler, HomeClient home, BooleanSupplier isReady) {
    this.scheduler = scheduler;
    this.home = home;
    this.isReady = isReady;
    scheduler.repeat(PERIOD_NANOS, this::look);
  }

  /** Any thread may ask. */
  @Nullable String reason() {
    return reason;
  }

  private void look() {
    if (isReady.getAsBoolean()) {
      reason = null;
    } else {
      home.time(
          scheduler.nowNanos() + HomeClient.PATIENCE_NANOS,
          Reply.of(_ -> reason = null, _ -> onNoAnswer()));
    }
  }

  private void onNoAnswer() {
    String found = Objects.requireNonNullElse(home.obstacle(), SILENCE);
    if (!found.equals(reason) && !isReady.getAsBoolean()) {
      reason = found;
      LOG.warn("This node is not ready. {}", found);
    }
  }
}
