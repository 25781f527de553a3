package tidemark.results;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plans;
import tidemark.sql.plan.Query;

/** One catalog's plans, with the queries in use at hand. Any thread may ask. */
final class QueryPlans {
  private static final int RECENT_SHAPES = 64;
  private static final int MAX_RECENT_WEIGHT = 4_096;

  private record Planned(Shape shape, Query query) {}

  final Plans all;

  /** Spares a hit the hashing of its shape, and the bookkeeping of the plans' own cache. */
  private final @Nullable Planned[] recent = new Planned[RECENT_SHAPES];

  QueryPlans(Catalog catalog) {
    all = new Plans(catalog);
  }

  /** Null if the shape is no query under this catalog, or so long that only home is to plan it. */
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

  private @Nullable Query plan(Shape shape) {
    try {
      return !shape.isLong() && all.plan(shape) instanceof Query query ? query : null;
    } catch (SqlException e) {
      return null;
    }
  }
}
