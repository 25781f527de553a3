package tidemark.results;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.sql.Call;
import tidemark.sql.Errors;
import tidemark.sql.RowCursor;
import tidemark.sql.RowRewrite;
import tidemark.sql.RowSource;
import tidemark.sql.plan.Mutation;

/**
 * A bulk statement as a cache repeats it, on threads that others wait for. A short one can still
 * compute megabytes for each page, and then fetching the rows again is better. Once one copy has
 * found that, all of them fail at once.
 */
final class FrugalRewrite implements RowRewrite, RowSource {
  /** A run has a checkpoint for each 256 KB that it computes on, which is 16 times this. */
  private static final int ROW_BYTES_PER_CHECKPOINT = 16 << 10;

  private final AtomicBoolean isTooCostly;
  private final RowRewrite statement;
  private long earnedBytes;

  FrugalRewrite(Mutation mutation, Call call, AtomicBoolean isTooCostly) {
    this.isTooCostly = isTooCostly;
    statement = Objects.requireNonNull(mutation.asRewrite(call, this));
  }

  @Override
  public boolean selects(byte[] row, int offset, int length) {
    if (isTooCostly.get()) {
      throw tooCostly();
    }
    earnedBytes += length;
    return statement.selects(row, offset, length);
  }

  @Override
  public byte @Nullable [] rewrite(byte[] row, int offset, int length) {
    return statement.rewrite(row, offset, length);
  }

  @Override
  public boolean maySelect(KeyRange range) {
    return isTooCostly.get() || statement.maySelect(range);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean descending) {
    throw new IllegalStateException("a rewrite reads no table");
  }

  @Override
  public void checkpoint() {
    earnedBytes -= ROW_BYTES_PER_CHECKPOINT;
    if (earnedBytes < 0) {
      isTooCostly.set(true);
      throw tooCostly();
    }
  }

  private static SqlException tooCostly() {
    return Errors.limit("the statement computes too much to be repeated");
  }
}
