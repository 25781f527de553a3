package tidemark.postgres.mirror;

import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.store.intake.Intake;
import tidemark.store.intake.RowKey;

/**
 * Makes a new index from the rows in the store, so PostgreSQL is not asked and the sites keep the
 * table's other indexes. The seals maintain it from the start, while its steps go through the rest.
 */
final class IndexBuild extends Reading {
  private final Copier copier;
  private final Intake intake;
  private final Table table;
  private final Index index;
  private volatile boolean isWhole;

  IndexBuild(Copier copier, Intake intake, Table table, Index index) {
    this.copier = copier;
    this.intake = intake;
    this.table = table;
    this.index = index;
  }

  Index index() {
    return index;
  }

  /** It first waits until the seals that knew nothing of it are durable. */
  void start() {
    copier.schedule(
        this,
        0,
        _ -> {
          copier.awaitSeal(/* isUrgent= */ false, /* isLocked= */ false);
          extend(null);
        });
  }

  private void extend(@Nullable RowKey after) throws InterruptedException {
    copier.awaitRoom();
    RowKey last = intake.extendIndex(table, index, after);
    if (last == null) {
      isWhole = true;
    } else {
      copier.schedule(this, 0, _ -> extend(last));
    }
  }

  @Override
  boolean isWhole() {
    return isWhole;
  }
}
