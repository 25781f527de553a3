package tidemark.postgres.mirror;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * Finds the stored rows of partitions that have gone. No answer has them any more, so the seals
 * delete them a few at a time, as ordinary changes that cost the sites none of their other rows.
 */
final class Purge extends Reading {
  private static final int ROWS_PER_SEAL = 250;
  private static final int BYTES_PER_SEAL = 2 << 20;
  private static final int KEYS_PER_STEP = 4_000;
  private static final long PAUSE_NANOS = 10 * Scheduler.MILLIS;

  private record Found(RowKey key, int rowBytes) {}

  private final Copier copier;
  private final Intake intake;
  private final Table table;
  private final Queue<Found> found = new ConcurrentLinkedQueue<>();
  private @Nullable RowKey lastKey;
  private volatile boolean isRead;

  Purge(Copier copier, Intake intake, Table table) {
    this.copier = copier;
    this.intake = intake;
    this.table = table;
  }

  /** Those that it purges. */
  List<Long> parts() {
    return table.goneParts();
  }

  /** It first waits until the last of their rows is durable. */
  void start() {
    copier.schedule(
        this,
        0,
        _ -> {
          copier.awaitSeal(/* isUrgent= */ false, /* isLocked= */ false);
          step();
        });
  }

  private void step() {
    if (found.size() < KEYS_PER_STEP) {
      int[] count = {0};
      try (Intake.Head head = intake.head()) {
        isRead =
            head.forEachDurableKey(
                table,
                lastKey,
                key -> {
                  lastKey = key;
                  byte[] row = head.row(table, key);
                  if (row != null && table.isGone(row, 0)) {
                    found.add(new Found(key, row.length));
                  }
                  return ++count[0] < KEYS_PER_STEP;
                });
      }
    }
    if (!isRead) {
      copier.schedule(this, PAUSE_NANOS, _ -> step());
    }
  }

  boolean hasKeys() {
    return !found.isEmpty();
  }

  /** The next seal's share. Some may have been given new rows since. */
  List<RowKey> take() {
    List<RowKey> keys = new ArrayList<>();
    for (int bytes = 0; keys.size() < ROWS_PER_SEAL && bytes < BYTES_PER_SEAL && hasKeys(); ) {
      Found next = found.remove();
      keys.add(next.key);
      bytes += next.rowBytes;
    }
    return keys;
  }

  @Override
  boolean isWhole() {
    return isRead && found.isEmpty();
  }
}
