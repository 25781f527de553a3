package tidemark.standby;

import org.jspecify.annotations.Nullable;

/** A transaction on the standby, which keeps its seat between its queries. */
final class Stay {
  /** What its first query was admitted with; null until that has run. */
  Gate.@Nullable Pass<Judge> first;

  private final Seats seats;

  /** Null while a query runs there, and once it is lost. */
  private @Nullable Seat seat;

  private boolean isOver;

  Stay(Seats seats) {
    this.seats = seats;
  }

  Seat takeSeat() {
    Seat own = seat;
    if (own == null) {
      throw Refusals.because("it has ended the transaction, as in a conflict with recovery");
    }
    seat = null;
    return own;
  }

  /** A query has ended there. */
  void keep(Seat own, Gate.Pass<Judge> pass) {
    first = first == null ? pass : first;
    seat = own;
    Seats.onLoss(
        own,
        () -> {
          seat = null;
          seats.discard(own);
        });
    if (isOver) {
      end();
    }
  }

  void end() {
    isOver = true;
    if (seat != null) {
      Seat own = takeSeat();
      own.connection.query(
          "ROLLBACK",
          outcome -> {
            own.connection.isRetired |= outcome.error() != null;
            seats.giveBack(own);
          });
    }
  }
}
