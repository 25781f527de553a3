package tidemark.results;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.log.BulkChange;
import tidemark.log.RowEdits;
import tidemark.sql.Call;
import tidemark.sql.RowRewrite;
import tidemark.sql.catalog.Table;
import tidemark.sql.plan.Mutation;
import tidemark.sql.planner.Plans;

/** Finds how to repeat a bulk change on a copy of its table. */
public final class BulkRewrites {
  private BulkRewrites() {}

  /** Makes fresh copies of the rewrite, under the plans of its time. Null if there is none. */
  public static @Nullable Supplier<RowRewrite> of(BulkChange bulk, Plans plans) {
    return of(bulk, plans, _ -> {});
  }

  /** The listener gets any edits that the rewrite will hold on to. */
  static @Nullable Supplier<RowRewrite> of(
      BulkChange bulk, Plans plans, Consumer<RowEdits> onEdits) {
    byte[] bytes = bulk.edits();
    Table table =
        bytes == null ? null : plans.catalog().tableOfIndex(bulk.ranges().getFirst().indexId());
    if (bytes != null && table != null) {
      RowEdits edits = new RowEdits(table, bytes);
      onEdits.accept(edits);
      return edits::newRewrite;
    }
    Call call = bulk.statement();
    // A commit that also changed the schema may have run its statement under another catalog.
    if (call == null || !BulkChange.isLight(call) || bulk.commitTs() == plans.catalog().version()) {
      return null;
    }
    AtomicBoolean isTooCostly = new AtomicBoolean();
    return plans.plan(call.shape()) instanceof Mutation mutation && mutation.asRewrite(call) != null
        ? () -> new FrugalRewrite(mutation, call, isTooCostly)
        : null;
  }
}
