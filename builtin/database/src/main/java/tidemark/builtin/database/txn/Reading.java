package tidemark.builtin.database.txn;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Call;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.Shape;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;

/** The ranges that one statement read, and which changes in them matter to it. */
public final class Reading implements ScanFilters {
  private static final int PLAN_BYTES_PER_WEIGHT = 16;

  private final @Nullable Plan plan;
  private final Call call;
  private final List<Scanned> scanned;

  /** Worked out only when a change falls in a range, which is seldom. */
  private volatile @Nullable ScanFilters filters;

  /** With no plan, every change in the ranges matters. */
  Reading(@Nullable Plan plan, Call call, List<Scanned> scanned) {
    this.plan = plan;
    this.call = call;
    this.scanned = scanned;
  }

  public List<Scanned> scanned() {
    return scanned;
  }

  public Shape shape() {
    return call.shape();
  }

  /** The memory that it keeps alive, beyond its ranges. Plans of short shapes are shared. */
  public long keptBytes() {
    return call.arguments().length
        + (shape().isLong() ? (long) PLAN_BYTES_PER_WEIGHT * shape().weight() : 0);
  }

  boolean isFiltered() {
    return plan != null;
  }

  /** A row is written whole, so for a write a change to any of its columns would be lost. */
  @Override
  public long columns(int scan) {
    return plan instanceof Query query && !query.locksRows() ? filters().columns(scan) : -1;
  }

  @Override
  public boolean mayKeep(int scan, byte[] row, int offset, int length) {
    return plan == null || filters().mayKeep(scan, row, offset, length);
  }

  private ScanFilters filters() {
    ScanFilters known = filters;
    if (known == null) {
      known =
          plan instanceof Query query
              ? query.filters(call)
              : ((Mutation) Objects.requireNonNull(plan)).filters(call);
      filters = known;
    }
    return known;
  }
}
