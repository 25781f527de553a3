package tidemark.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Call;
import tidemark.sql.Mutation;
import tidemark.sql.Plan;
import tidemark.sql.Query;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;

/**
 * The ranges that one statement read.
 *
 * @param plan null if any change in the ranges matters
 */
record Reading(@Nullable Plan plan, Call call, List<Scanned> scanned) {
  private static final ScanFilters EVERYTHING = allColumns(null);

  ScanFilters filters() {
    return switch (plan) {
      case Query query when !query.locksRows() -> query.filters(call);
      case Query query -> allColumns(query.filters(call));
      // A row is written whole, so a change to any of its columns would be lost.
      case Mutation mutation -> allColumns(mutation.filters(call));
      case null, default -> EVERYTHING;
    };
  }

  private static ScanFilters allColumns(@Nullable ScanFilters rows) {
    return new ScanFilters() {
      @Override
      public long columns(int scan) {
        return -1;
      }

      @Override
      public boolean mayKeep(int scan, byte[] row, int offset, int length) {
        return rows == null || rows.mayKeep(scan, row, offset, length);
      }
    };
  }
}
