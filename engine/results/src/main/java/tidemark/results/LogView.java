package tidemark.results;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tidemark.log.BulkChange;
import tidemark.log.Clock;
import tidemark.log.Frame;
import tidemark.log.KeyChange;
import tidemark.log.LogRecord;
import tidemark.log.Passing;
import tidemark.log.RecentChanges;
import tidemark.log.RowChange;
import tidemark.log.RowEdits;
import tidemark.log.SchemaChange;
import tidemark.log.Touch;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.planner.Plans;

/** Takes in the log on one thread, and publishes a {@link Frontier} to all after each frame. */
public final class LogView {
  private final RecentChanges changes;
  private final FrameEnds ends = new FrameEnds();
  private final LongSupplier clock;
  private final ArrayDeque<RowEdits> keptEdits = new ArrayDeque<>();
  private final long maxEditBytes;
  private long editBytes;
  private QueryPlans plans;
  private volatile Frontier frontier;

  public LogView(long startTs, Catalog catalog, long budgetBytes, LongSupplier clock) {
    this.clock = clock;
    this.changes = new RecentChanges(startTs, budgetBytes);
    this.plans = new QueryPlans(catalog, clock);
    this.maxEditBytes = budgetBytes / 2;
    ends.add(startTs);
    this.frontier = new Frontier(changes.now(), plans);
  }

  /**
   * Takes in the next frame.
   *
   * @param onKeyChanges hears of each run of row changes just after it has been added
   * @return whether the catalog was replaced whole, so that no plan or result has survived
   */
  public boolean apply(Frame frame, Consumer<List<KeyChange>> onKeyChanges) {
    boolean isReplaced = false;
    List<KeyChange> run = new ArrayList<>();
    Consumer<KeyChange> addToRun = run::add;
    for (LogRecord next : frame.records()) {
      if (!(next instanceof RowChange)) {
        takeIn(run, onKeyChanges);
      }
      switch (next) {
        case RowChange change -> KeyChange.forEach(change, addToRun);
        case BulkChange bulk -> changes.append(bulk, BulkRewrites.of(bulk, plans.all, this::keep));
        case Touch _, Passing _, Clock _ -> changes.append(next);
        case SchemaChange schema -> {
          Plans earlier = plans.all;
          Catalog catalog = schema.applyTo(earlier.catalog());
          plans = new QueryPlans(catalog, clock);
          if (schema.isPatch()) {
            plans.all.inherit(earlier);
          }
          isReplaced |= !schema.isPatch();
          changes.append(schema);
          changes.retainIndexes(id -> catalog.tableOfIndex(id) != null);
        }
      }
    }
    takeIn(run, onKeyChanges);
    changes.close(frame.closedTs());
    ends.add(frame.closedTs());
    frontier = new Frontier(changes.now(), plans);
    return isReplaced;
  }

  /** Pages catch up within seconds, so the oldest edits are seldom wanted again. */
  private void keep(RowEdits edits) {
    editBytes += edits.size();
    while (editBytes > maxEditBytes && !keptEdits.isEmpty()) {
      editBytes -= keptEdits.getFirst().size();
      keptEdits.removeFirst().forget();
    }
    keptEdits.add(edits);
  }

  private void takeIn(List<KeyChange> run, Consumer<List<KeyChange>> onKeyChanges) {
    changes.appendAll(run);
    onKeyChanges.accept(run);
    run.clear();
  }

  public RecentChanges changes() {
    return changes;
  }

  /**
   * A timestamp no lower than this at which a frame has ended, or {@code Long.MAX_VALUE}. Any
   * thread may ask.
   */
  public long frameEndAtOrAfter(long ts) {
    return ends.atOrAfter(ts);
  }

  /** Any thread may ask this, and the two below. */
  public Frontier frontier() {
    return frontier;
  }

  public long provenTs() {
    return frontier.ts();
  }

  public Catalog catalog() {
    return frontier.catalog();
  }
}
