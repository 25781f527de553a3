package tidemark.frontend.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Catalog;
import tidemark.sql.Plan;
import tidemark.sql.Plans;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;

/** The plans of one catalog, each under a shape that names all of its parameter types. */
final class Schema {
  private static final long MAX_TEXT_CHARS = 4 << 20;
  private static final int ENTRY_CHARS = 1024;

  /**
   * A plan, and the shape under which other nodes know it. Since that shape leaves nothing to
   * infer, no later catalog can read the same arguments as values of other types.
   */
  static final class Planned {
    final Shape shape;
    final Plan plan;
    final List<ResultColumn> columns;

    /** The statement as connections last prepared it. Sharing it keeps it in the CPU's cache. */
    @Nullable Prepared prepared;

    private Planned(Shape declared, Plan plan) {
      this.shape = new Shape(declared.sql(), plan.parameterTypes());
      this.plan = plan;
      this.columns = plan.columns();
    }
  }

  private final Plans plans;
  private final Cache<Shape, Planned> planned =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_TEXT_CHARS)
          .<Shape, Planned>weigher((shape, plan) -> ENTRY_CHARS + shape.sql().length())
          .build();

  Schema(Catalog catalog) {
    plans = new Plans(catalog);
  }

  Catalog catalog() {
    return plans.catalog();
  }

  Planned plan(Shape shape) {
    Planned known = planned.getIfPresent(shape);
    if (known == null) {
      known = new Planned(shape, plans.plan(shape));
      planned.put(shape, known);
    }
    return known;
  }
}
