package tidemark.builtin.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.session.text.SentCommand;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Signature;
import tidemark.sql.planner.Plans;
import tidemark.sql.syntax.Statement;

/** The plans of one catalog. */
final class Schema {

  /** A plan, and the signed shape under which other nodes know it. */
  static final class Planned {
    final Shape shape;
    private final Plans plans;

    /** Null once the schema has let go of it, so that prepared statements keep no plans alive. */
    private volatile @Nullable Plan plan;

    final List<SqlType> parameterTypes;
    final List<ResultColumn> columns;
    final boolean writesIntervals;

    /** The statement as connections last prepared it. Sharing it keeps it in the CPU's cache. */
    private @Nullable Prepared prepared;

    private Planned(Shape declared, Plan plan, Plans plans) {
      this.plans = plans;
      this.shape = Signature.sign(declared, plan);
      this.plan = plan;
      this.parameterTypes = plan.parameterTypes();
      this.columns = plan.columns();
      this.writesIntervals = plan instanceof Query query && query.writesIntervals();
    }

    Plan plan() {
      Plan kept = plan;
      return kept != null ? kept : plans.plan(shape.unsigned());
    }
  }

  private final Plans plans;
  private final Cache<Shape, Planned> planned;

  /**
   * Long shapes, by identity, for as long as the messages and statements that own them. They are
   * counted as their connections' memory.
   */
  private final Cache<Shape, Planned> owned = byOwner();

  private final Cache<Shape, SqlException> ownedFailures = byOwner();

  private static <T> Cache<Shape, T> byOwner() {
    return Caffeine.newBuilder().executor(Runnable::run).weakKeys().weakValues().build();
  }

  Schema(Catalog catalog) {
    plans = new Plans(catalog);
    planned =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(Plans.CACHED_BYTES)
            .<Shape, Planned>weigher((shape, known) -> Plans.bytesOf(shape, known.plan(), catalog))
            .removalListener((_, known, _) -> Objects.requireNonNull(known).plan = null)
            .build();
  }

  /** Lets go of nearly all plans, now that there is a newer catalog. */
  void retire() {
    plans.retire();
    planned.policy().eviction().orElseThrow().setMaximum(Plans.RETIRED_BYTES);
  }

  Catalog catalog() {
    return plans.catalog();
  }

  /** Prepares a command that names a table. */
  Prepared prepare(SentCommand command) {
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
    SqlException failure = shape.isLong() ? ownedFailures.getIfPresent(shape) : null;
    if (failure != null) {
      throw failure;
    }
    Cache<Shape, Planned> cache = shape.isLong() ? owned : planned;
    Planned known = cache.getIfPresent(shape);
    if (known == null) {
      known = new Planned(shape, plans.plan(shape), plans);
      cache.put(shape, known);
    }
    return known;
  }

  /** Gives what the caller must keep for {@link #plan} to have the same outcome at no cost. */
  Object planAhead(Shape shape) {
    try {
      return plan(shape);
    } catch (SqlException failure) {
      ownedFailures.put(shape, failure);
      return failure;
    }
  }
}
