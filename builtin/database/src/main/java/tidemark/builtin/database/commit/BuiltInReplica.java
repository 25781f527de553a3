package tidemark.builtin.database.commit;

import java.util.concurrent.atomic.LongAdder;
import tidemark.core.Metrics;
import tidemark.store.replica.Replica;
import tidemark.store.replica.Writer;
import tidemark.store.rows.Environment;
import tidemark.store.rows.StoreLimits;

/** Makes a {@link Replica} that takes writes. */
public final class BuiltInReplica {
  private BuiltInReplica() {}

  public static Replica of(
      String name, Environment environment, StoreLimits limits, Metrics metrics) {
    LongAdder retries =
        metrics.counter(
            "tidemark_db_retries_total", "Large transactions run again after losing a conflict.");
    Writer.Factory writers =
        (tenureId, view, sequenced, append, isLogBacklogged) ->
            new Tenure(
                new Pipeline(tenureId, view, sequenced, append, isLogBacklogged),
                sequenced,
                limits,
                retries);
    return new Replica(name, environment, limits, metrics, writers);
  }
}
