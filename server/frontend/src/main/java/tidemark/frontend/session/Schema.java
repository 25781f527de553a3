package tidemark.frontend.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Plans;
import tidemark.sql.plan.Signature;
import tidemark.sql.syntax.Statement;

/** The plans of one catalog. */
final class Schema {
  private static final long MAX_TEXT_CHARS = 4 << 20;
  private static final int ENTRY_CHARS = 1024;

  /** A plan, and the signed shape under which other nodes know it. */
  static final class Planned {
    final Shape shape;
    final Plan plan;
    final List<SqlType> parameterTypes;
    final List<ResultColumn> columns;

    /** The statement as connections last prepared it. Sharing it keeps it in the CPU's cache. */
    private @Nullable Prepared prepared;

    private Planned(Shape declared, Plan plan) {
      this.shape = Signature.sign(declared, plan);
      this.plan = plan;
      this.parameterTypes = plan.parameterTypes();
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

  /** Prepares a command that names a table. */
  Prepared prepare(Command command) {
    Planned known =
        plan(
            command.statement() instanceof Statement.CopyIn copy
                ? Plans.shapeOf(copy)
                : Objects.requireNonNull(command.plannable()).shape());
    Prepared prepared = known.prepared;
    if (prepared == null || !prepared.command.equals(command)) {
      prepared = new Prepared(command, known, catalog());
      if (command.parsed().literals().isEmpty()) {
        known.prepared = prepared;
      }
    }
    return prepared;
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
