package tidemark.results;

import org.jspecify.annotations.Nullable;
import tidemark.log.LogPoint;
import tidemark.log.ProvenResult;
import tidemark.sql.Call;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;

/**
 * What a reader of the log knew at the end of one frame: the timestamp, the catalog with its plans,
 * and the changes up to there. Any thread may go on using it while later frames are applied.
 */
public final class Frontier {
  /** Changes that are worth looking at to save a result, by what replacing it would cost. */
  private static final int STEPS_TO_SAVE_A_TRIP_HOME = 10_000;

  private static final int STEPS_TO_SAVE_A_HOP = 500;

  private final LogPoint point;
  private final QueryPlans plans;

  Frontier(LogPoint point, QueryPlans plans) {
    this.point = point;
    this.plans = plans;
  }

  public LogPoint point() {
    return point;
  }

  /** Every commit up to this has been taken in, at least as a summary. */
  public long ts() {
    return point.closedTs();
  }

  public Catalog catalog() {
    return plans.all.catalog();
  }

  /** The call's plan, or null if it is no query under this catalog. Home then has the last word. */
  public @Nullable Query query(Call call) {
    return plans.of(call.shape());
  }

  /** Whether {@link #query} would cost nothing. */
  public boolean isPlanned(Call call) {
    return plans.all.has(call.shape());
  }

  /** False if a change of the catalog has taken its plan, so that no read can find it. */
  boolean hasPlanOf(ProvenResult result) {
    return plans.all.has(result.call().shape(), result.query());
  }

  /**
   * A fill as a result to keep, or null if it was made under another catalog or by another plan.
   */
  public @Nullable ProvenResult adopt(Query query, Call call, Fill fill, Source source) {
    int steps = source == Source.HOME ? STEPS_TO_SAVE_A_TRIP_HOME : STEPS_TO_SAVE_A_HOP;
    return fill.catalogVersion() == catalog().version()
            && query.equals(query(call))
            && fill.scanned().stream().allMatch(query::mayHaveRead)
        ? new ProvenResult(
            query, call, fill.rows(), fill.scanned(), fill.fromTs(), fill.throughTs(), steps)
        : null;
  }

  /** A kept result of one of its queries, to pass on. */
  public Fill toFill(ProvenResult result) {
    return new Fill(
        result.rows(), result.scanned(), catalog().version(), result.fromTs(), result.throughTs());
  }
}
