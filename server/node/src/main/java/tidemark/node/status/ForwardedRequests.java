package tidemark.node.status;

import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * What one cache's forwarding port is doing. All but {@code open} are counts, in all or in a
 * second.
 *
 * @param unknown those that failed and may have run
 * @param lateHolds times that the log came too late for a response, so that reads waited for it
 */
public record ForwardedRequests(
    long open, long answered, long unsent, long unknown, long lateHolds) {
  static final ForwardedRequests NONE = new ForwardedRequests(0, 0, 0, 0, 0);

  /** Null on a node with no such port. */
  static @Nullable ForwardedRequests inAll(StatusExchange.Meters meters) {
    double open = meters.value("tidemark_forward_open_requests");
    String requests = "tidemark_forward_requests_total";
    return Double.isNaN(open)
        ? null
        : new ForwardedRequests(
            (long) open,
            (long) meters.value(requests, "outcome", "answered"),
            (long) meters.value(requests, "outcome", "unsent"),
            (long) meters.value(requests, "outcome", "unknown"),
            (long) meters.value("tidemark_forward_late_holds_total"));
  }

  ForwardedRequests since(ForwardedRequests before, LongBinaryOperator rate) {
    return new ForwardedRequests(
        open,
        rate.applyAsLong(answered, before.answered),
        rate.applyAsLong(unsent, before.unsent),
        rate.applyAsLong(unknown, before.unknown),
        rate.applyAsLong(lateHolds, before.lateHolds));
  }

  long failed() {
    return unsent + unknown;
  }

  void writeTo(ByteWriter out) {
    out.varLong(open).varLong(answered).varLong(unsent).varLong(unknown).varLong(lateHolds);
  }

  static ForwardedRequests readFrom(ByteReader in) {
    return new ForwardedRequests(
        in.varLong(), in.varLong(), in.varLong(), in.varLong(), in.varLong());
  }
}
