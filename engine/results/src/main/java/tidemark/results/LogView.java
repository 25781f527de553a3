package tidemark.results;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.log.BulkChange;
import tidemark.log.Frame;
import tidemark.log.KeyChange;
import tidemark.log.LogRecord;
import tidemark.log.ProvenResult;
import tidemark.log.RecentChanges;
import tidemark.log.RowChange;
import tidemark.log.SchemaChange;
import tidemark.sql.Call;
import tidemark.sql.RowRewrite;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plans;
import tidemark.sql.plan.Query;

/** What a reader of the log knows from it: the catalog, its plans, and the recent changes. */
public final class LogView {
  /** Changes that are worth looking at to save a result, by what replacing it would cost. */
  private static final int STEPS_TO_SAVE_A_TRIP_HOME = 10_000;

  private static final int STEPS_TO_SAVE_A_HOP = 500;

  private static final int RECENT_SHAPES = 64;

  private final RecentChanges changes;
  private Plans plans;

  /** Spares a hit the hashing of its shape, and the bookkeeping of the plans' own cache. */
  private final @Nullable Planned[] recent = new Planned[RECENT_SHAPES];

  private record Planned(Shape shape, Query query) {}

  public LogView(long startTs, Catalog catalog, long budgetBytes) {
    this.changes = new RecentChanges(startTs, budgetBytes);
    this.plans = new Plans(catalog);
  }

  /**
   * Takes in the next frame.
   *
   * @param onKeyChanges hears of each run of row changes, once every record before the run has been
   *     taken in
   * @return whether the catalog changed
   */
  public boolean apply(Frame frame, Consumer<List<KeyChange>> onKeyChanges) {
    long versionBefore = catalog().version();
    List<KeyChange> run = new ArrayList<>();
    Consumer<KeyChange> addToRun = run::add;
    for (LogRecord next : frame.records()) {
      if (!(next instanceof RowChange)) {
        takeIn(run, onKeyChanges);
      }
      switch (next) {
        case RowChange change -> KeyChange.forEach(change, addToRun);
        case BulkChange bulk -> changes.append(bulk, rewriteOf(bulk));
        case SchemaChange schema -> {
          plans = new Plans(Catalog.decode(schema.catalog()).withVersion(schema.commitTs()));
          Arrays.fill(recent, null);
          changes.append(schema);
          changes.retainIndexes(id -> catalog().tableOfIndex(id) != null);
        }
      }
    }
    takeIn(run, onKeyChanges);
    changes.close(frame.closedTs());
    return catalog().version() != versionBefore;
  }

  private void takeIn(List<KeyChange> run, Consumer<List<KeyChange>> onKeyChanges) {
    onKeyChanges.accept(run);
    changes.appendAll(run);
    run.clear();
  }

  private @Nullable RowRewrite rewriteOf(BulkChange bulk) {
    Call call = bulk.statement();
    // A commit that also changed the schema may have run its statement under another catalog.
    if (call == null || bulk.commitTs() == catalog().version()) {
      return null;
    }
    return plans.plan(call.shape()) instanceof Mutation mutation ? mutation.asRewrite(call) : null;
  }

  public RecentChanges changes() {
    return changes;
  }

  /** Every commit up to this has been taken in, at least as a summary. */
  public long provenTs() {
    return changes.closedTs();
  }

  public Catalog catalog() {
    return plans.catalog();
  }

  /** The call's plan, or null if it is no query under this catalog. Home then has the last word. */
  @SuppressWarnings("ReferenceEquality") // Sessions share their shapes.
  public @Nullable Query query(Call call) {
    Shape shape = call.shape();
    int slot = shape.sql().hashCode() & (RECENT_SHAPES - 1);
    Planned known = recent[slot];
    if (known != null && (known.shape == shape || known.shape.equals(shape))) {
      return known.query;
    }
    Query query = plan(shape);
    recent[slot] = query == null ? null : new Planned(shape, query);
    return query;
  }

  private @Nullable Query plan(Shape shape) {
    try {
      return plans.plan(shape) instanceof Query query ? query : null;
    } catch (SqlException e) {
      return null;
    }
  }

  /** A fill as a result to keep, or null if it was made under another catalog. */
  public @Nullable ProvenResult adopt(Query query, Call call, Fill fill, Source source) {
    int steps = source == Source.HOME ? STEPS_TO_SAVE_A_TRIP_HOME : STEPS_TO_SAVE_A_HOP;
    return fill.catalogVersion() == catalog().version()
        ? new ProvenResult(
            query, call, fill.rows(), fill.scanned(), fill.fromTs(), fill.throughTs(), steps)
        : null;
  }

  /** A kept result, to pass on. */
  public Fill toFill(ProvenResult result) {
    return new Fill(
        result.rows(), result.scanned(), catalog().version(), result.fromTs(), result.throughTs());
  }
}
