package tidemark.results;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.Allowance;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.Plans;

/** One catalog's plans, with the queries in use at hand. Any thread may ask. */
final class QueryPlans {
  private static final int RECENT_SHAPES = 64;
  private static final int MAX_RECENT_WEIGHT = 4_096;

  /** Parsing and planning so much takes about a tenth of a second. */
  private static final int HEAVY_WEIGHT_PER_SECOND = 128 << 10;

  private record Planned(Shape shape, Query query) {}

  final Plans all;

  /** Spares a hit the hashing of its shape, and the bookkeeping of the plans' own cache. */
  private final @Nullable Planned[] recent = new Planned[RECENT_SHAPES];

  /** Guarded by this. */
  private final Allowance heavyPlanning = new Allowance(4);

  private final LongSupplier clock;

  QueryPlans(Catalog catalog, LongSupplier clock) {
    this.clock = clock;
    all = new Plans(catalog);
  }

  /**
   * Null if the shape is no query under this catalog, or is left for home's workers to plan: it is
   * very long, or one of too many new long ones.
   */
  @SuppressWarnings("ReferenceEquality") // Sessions share their shapes.
  @Nullable Query of(Shape shape) {
    int slot = shape.sql().hashCode() & (RECENT_SHAPES - 1);
    Planned known = recent[slot];
    if (known != null && (known.shape == shape || known.shape.equals(shape))) {
      return known.query;
    }
    Query query = plan(shape);
    recent[slot] =
        query == null || shape.weight() > MAX_RECENT_WEIGHT ? null : new Planned(shape, query);
    return query;
  }

  private boolean mayPlan(Shape shape) {
    return shape.weight() <= MAX_RECENT_WEIGHT
        || (!shape.isLong() && (all.has(shape) || hasTimeFor(shape)));
  }

  private synchronized boolean hasTimeFor(Shape shape) {
    boolean isOpen = heavyPlanning.isOpen(HEAVY_WEIGHT_PER_SECOND, clock.getAsLong());
    heavyPlanning.take(isOpen ? shape.weight() : 0);
    return isOpen;
  }

  private @Nullable Query plan(Shape shape) {
    try {
      return mayPlan(shape) && all.plan(shape) instanceof Query query ? query : null;
    } catch (RuntimeException | StackOverflowError _) {
      // Home meets the same failure, and gives it to this one request.
      return null;
    }
  }
}
