package tidemark.cache.read;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.log.ProvenResult;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.results.ResultKey;
import tidemark.sql.plan.Query;

/**
 * What a node has for one read, as of one frontier.
 *
 * @param kept already checked against the log, and patched if that was possible
 */
record Lookup(
    Holdings held, Frontier frontier, Query query, ResultKey key, @Nullable ProvenResult kept) {

  /** Whether the kept result is recent enough for a read, be it open or closed. */
  boolean satisfies(Demand demand) {
    return kept != null && demand.accepts(kept.fromTs(), kept.throughTs());
  }

  /** Whether it is, and there is also no call to replace it. */
  boolean settles(Demand demand) {
    return kept != null && satisfies(demand) && (!kept.isClosed() || demand.pinnedTs != 0);
  }

  void deliverKept(Demand demand) {
    demand.deliver(keptFill());
  }

  Fill keptFill() {
    return frontier.toFill(Objects.requireNonNull(kept));
  }
}
