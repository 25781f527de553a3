package tidemark.node;

import java.util.function.Supplier;
import tidemark.log.Frame;
import tidemark.origin.CommitLog;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Definitions;

/**
 * Tells when the mirror shows that PostgreSQL's time zones have been updated. Each of its sessions
 * keeps the rules that it has used, so the pool's must then be replaced.
 */
final class ZoneUpdates implements CommitLog.LogListener {
  private final Supplier<Catalog> catalog;
  private final Runnable onUpdate;
  private Definitions known = Definitions.NONE;

  ZoneUpdates(Supplier<Catalog> catalog, Runnable onUpdate) {
    this.catalog = catalog;
    this.onUpdate = onUpdate;
  }

  @Override
  public void onFrame(Frame frame) {
    look();
  }

  void look() {
    Definitions newest = Definitions.of(catalog.get());
    if (newest.hasOtherZonesThan(known)) {
      onUpdate.run();
    }
    // A mirror that has lost its slot has no zones for a while.
    known = newest.serverVersion() == 0 ? known : newest;
  }
}
