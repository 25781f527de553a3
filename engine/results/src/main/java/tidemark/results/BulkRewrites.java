package tidemark.results;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.log.BulkChange;
import tidemark.sql.Call;
import tidemark.sql.RowRewrite;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plans;

/** Finds how to repeat a bulk change on a copy of its table. */
public final class BulkRewrites {
  private BulkRewrites() {}

  /** Makes fresh copies of the rewrite, under the plans of its time. Null if there is none. */
  public static @Nullable Supplier<RowRewrite> of(BulkChange bulk, Plans plans) {
    Call call = bulk.statement();
    // A commit that also changed the schema may have run its statement under another catalog.
    if (call == null || bulk.commitTs() == plans.catalog().version()) {
      return null;
    }
    return plans.plan(call.shape()) instanceof Mutation mutation && mutation.asRewrite(call) != null
        ? () -> Objects.requireNonNull(mutation.asRewrite(call))
        : null;
  }
}
