package tidemark.frontend.session;

import org.jspecify.annotations.Nullable;
import tidemark.api.Backend;
import tidemark.core.SqlException;
import tidemark.sql.Catalog;

/**
 * A catalog that a session has had to ask for. It serves all that the client has sent so far, look
 * aheads included, and is forgotten as soon as the client may have been answered and sent more.
 */
final class CatalogFetch {
  private final Backend backend;
  private final WaitClock clock;
  private final Runnable wake;
  private @Nullable Pending<Catalog> request;
  private long token;
  private long maxStalenessNanos = Long.MAX_VALUE;

  CatalogFetch(Backend backend, WaitClock clock, Runnable wake) {
    this.clock = clock;
    this.backend = backend;
    this.wake = wake;
  }

  /** A catalog that is at least this fresh, or null while it is on its way. */
  @Nullable Catalog get(long neededToken, long neededStalenessNanos) {
    if (request == null || token < neededToken || maxStalenessNanos > neededStalenessNanos) {
      // Each request is as strict as all before it, so that two statements never undo each other's.
      token = Math.max(token, neededToken);
      maxStalenessNanos = Math.min(maxStalenessNanos, neededStalenessNanos);
      request = new Pending<>();
      backend.catalog(token, maxStalenessNanos, clock.waitedNanos(), request);
    }
    if (!request.isDoneOr(wake)) {
      clock.start();
      return null;
    }
    try {
      return request.get();
    } catch (SqlException error) {
      forget();
      throw error;
    }
  }

  boolean isUnderWay() {
    return request != null && !request.isDone();
  }

  void forget() {
    request = null;
    token = 0;
    maxStalenessNanos = Long.MAX_VALUE;
  }
}
