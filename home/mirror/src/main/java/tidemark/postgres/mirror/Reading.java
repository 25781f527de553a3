package tidemark.postgres.mirror;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;

/** The reading of one table, which a {@link Copier} does in steps. Any thread may use it. */
abstract class Reading {
  private volatile boolean isAbandoned;
  private volatile @Nullable SqlException failure;

  /** Whether the store now has every row as PostgreSQL does. */
  abstract boolean isWhole();

  final void fail(SqlException why) {
    failure = why;
    abandon();
  }

  final @Nullable SqlException failure() {
    return failure;
  }

  synchronized void abandon() {
    isAbandoned = true;
  }

  final boolean isAbandoned() {
    return isAbandoned;
  }
}
