package tidemark.cache;

import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tidemark.cache.fetch.Holdings;
import tidemark.core.Metrics;
import tidemark.origin.Read;
import tidemark.origin.ReadResult;
import tidemark.protocol.HomeRead;
import tidemark.results.Fill;
import tidemark.results.Frontier;
import tidemark.sql.plan.Query;

/**
 * Lets a read pass a token that the log has yet to reach. It runs at the last seal, and its answer
 * stands at the token if the {@linkplain tidemark.log.EarlyLog early changes} in between leave it
 * alone. Any thread may use it.
 */
final class EarlyPassing {
  private final LongAdder passed;
  private final LongAdder touched;

  EarlyPassing(Metrics metrics) {
    String name = "tidemark_early_reads_total";
    String help = "Runs of reads ahead of the seal that has their token";
    passed = metrics.counter(name, help, "outcome", "passed");
    touched = metrics.counter(name, help, "outcome", "touched");
  }

  /** How far the log or the early changes have come. */
  static long reachedTs(Holdings held) {
    return Math.max(held.log.provenTs(), held.early.closedTs());
  }

  /** See {@link tidemark.origin.Backend#standInFor}. */
  static long standInFor(Holdings held, long token) {
    Frontier frontier = held.log.frontier();
    return frontier.ts() < token
            && held.early.isWhole(frontier.catalog().version(), frontier.ts(), token)
            && !held.hasLost(token)
        ? frontier.ts()
        : token;
  }

  /** Whether an answer from below a read's token is the same at that token. */
  boolean carries(Holdings held, Read read, HomeRead.Answer answer) {
    Fill fill = answer.fill();
    Frontier frontier = held.log.frontier();
    Query query = frontier.query(read.call());
    // A large result comes without its ranges.
    boolean isSame =
        query != null
            && held.isIn(answer.history())
            && fill.catalogVersion() == frontier.catalog().version()
            && (!fill.scanned().isEmpty() || !query.readsTables())
            && held.early.leavesAlone(
                fill.scanned(),
                query.filters(read.call()),
                fill.catalogVersion(),
                fill.throughTs(),
                read.token());
    (isSame ? passed : touched).increment();
    return isSame;
  }

  /**
   * A mirror's rows have all of a seal's commits, also those beyond a token that lies inside it. A
   * session that has seen them must not be carried to that token by another cache's early changes,
   * so it is given the seal's end.
   */
  static ReadResult labelledWithSeal(@Nullable Holdings held, Read read, ReadResult result) {
    if (read.pinnedTs() != 0 || (held != null && held.log.catalog().origin() == null)) {
      return result;
    }
    long leastTs = Math.max(result.label(), read.token());
    long endTs = held == null ? Long.MAX_VALUE : held.log.frameEndAtOrAfter(leastTs);
    return result.labelled(Math.min(endTs, result.throughTs()));
  }
}
