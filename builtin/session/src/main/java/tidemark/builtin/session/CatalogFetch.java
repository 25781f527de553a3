package tidemark.builtin.session;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.origin.Backend;
import tidemark.session.requests.Pending;
import tidemark.sql.catalog.Catalog;

/**
 * A catalog that a session has had to ask for. It serves all that the client has sent so far, look
 * aheads included, and is forgotten as soon as the client may have been answered and sent more.
 */
final class CatalogFetch {
  private final Backend backend;
  private final WaitClock clock;
  private final Runnable wake;
  private @Nullable Pending<Catalog> request;

  /**
   * What a catalog must have reached, since a statement of this transaction was misread on an older
   * one. It is not put in the token, which would stay refused if a restore lost it.
   */
  private long floorTs;

  private long requestedNanos;
  private long token;
  private long maxStalenessNanos = Long.MAX_VALUE;

  /** Its failure may go unread, if the log catches up meanwhile, but the time has been spent. */
  private final class Request extends Pending<Catalog> {
    @Override
    public void fail(SqlException error) {
      if (StatementRunner.isForWantOfHome(error)) {
        clock.onGivingUp();
      }
      super.fail(error);
    }
  }

  CatalogFetch(Backend backend, WaitClock clock, Runnable wake) {
    this.clock = clock;
    this.backend = backend;
    this.wake = wake;
  }

  long floorTs() {
    return floorTs;
  }

  void raiseFloor(long ts) {
    floorTs = Math.max(floorTs, ts);
  }

  void dropFloor() {
    floorTs = 0;
  }

  /** A catalog that is at least this fresh, or null while it is on its way. */
  @Nullable Catalog get(long clientToken, long neededStalenessNanos) {
    long neededToken = Math.max(clientToken, floorTs);
    if (request == null
        || !reaches(request, neededToken)
        || maxStalenessNanos > neededStalenessNanos) {
      // Each request is as strict as all before it, so that two statements never undo each other's.
      token = Math.max(token, neededToken);
      maxStalenessNanos = Math.min(maxStalenessNanos, neededStalenessNanos);
      request = new Request();
      requestedNanos = clock.nowNanos();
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
      if (floorTs > clientToken && error.state().equals(SqlState.INVALID_PARAMETER_VALUE)) {
        dropFloor();
        return get(clientToken, neededStalenessNanos);
      }
      throw error;
    }
  }

  private boolean reaches(Pending<Catalog> asked, long neededToken) {
    Catalog catalog = asked.peek();
    return neededToken <= token || (catalog != null && neededToken <= catalog.version());
  }

  /** A catalog proves nothing for a message that arrived after it was asked for. */
  void onTurnOf(long arrivalNanos) {
    if (request != null && requestedNanos - arrivalNanos < 0) {
      forget();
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
