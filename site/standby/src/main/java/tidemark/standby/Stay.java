package tidemark.standby;

import org.jspecify.annotations.Nullable;

/** A transaction on the standby, which keeps its seat between its queries. */
final class Stay {
  /** What its first query was admitted with; null until that has run. */
  Gate.@Nullable Pass<PortableQueries> first;

  private final StandbyPool pool;

  /** Null while a query runs there, and once it is lost. */
  private @Nullable StandbyConnection standbyConnection;

  private boolean isOver;

  Stay(StandbyPool pool) {
    this.pool = pool;
  }

  StandbyConnection takeSeat() {
    StandbyConnection own = standbyConnection;
    if (own == null) {
      throw Refusals.because("it has ended the transaction, as in a conflict with recovery");
    }
    standbyConnection = null;
    return own;
  }

  /** A query has ended there. */
  void keep(StandbyConnection own, Gate.Pass<PortableQueries> pass) {
    first = first == null ? pass : first;
    standbyConnection = own;
    StandbyPool.onLoss(
        own,
        () -> {
          standbyConnection = null;
          pool.discard(own);
        });
    if (isOver) {
      end();
    }
  }

  void end() {
    isOver = true;
    if (standbyConnection != null) {
      StandbyConnection own = takeSeat();
      own.connection.query(
          "ROLLBACK",
          outcome -> {
            own.connection.isRetired |= outcome.error() != null;
            pool.giveBack(own);
          });
    }
  }
}
