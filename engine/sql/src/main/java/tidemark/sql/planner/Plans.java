package tidemark.sql.planner;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.Errors;
import tidemark.sql.Names;
import tidemark.sql.Shape;
import tidemark.sql.Viewpoint;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.QueryPlan;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.CatalogChange;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Served;
import tidemark.sql.plan.Signature;
import tidemark.sql.plan.Viewer;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Parser;
import tidemark.sql.syntax.Statement;
import tidemark.sql.write.DefinitionPlan;
import tidemark.sql.write.InsertPlan;
import tidemark.sql.write.ModifyPlan;

/** The plans of one catalog. It is bounded, and safe for any thread. */
public final class Plans {
  public static final long CACHED_BYTES = 64 << 20;

  /** For a catalog that has been replaced, which only stragglers use. */
  public static final long RETIRED_BYTES = 1 << 20;

  private static final int BYTES_PER_CHAR = 64;
  private static final int BYTES_PER_COLUMN = 192;
  private static final int BYTES_PER_EXPRESSION = 40;

  private final Catalog catalog;
  private final LoadingCache<Shape, Plan> cache;
  private volatile @Nullable Heirs heirs;

  public Plans(Catalog catalog) {
    this(catalog, CACHED_BYTES);
  }

  public Plans(Catalog catalog, long maxBytes) {
    this.catalog = catalog;
    this.cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxBytes)
            .weigher((Shape shape, Plan plan) -> bytesOf(shape, plan, catalog))
            .build(this::inheritOrCompile);
  }

  /** About the memory that a query's plan takes. A short text may select very many columns. */
  public static int bytesOf(Shape shape, Plan plan) {
    return Math.max(BYTES_PER_CHAR * shape.weight(), BYTES_PER_EXPRESSION * plan.expressions())
        + BYTES_PER_COLUMN * plan.columns().size();
  }

  /** A plan that writes has a part for each column of its table, whichever that is. */
  public static int bytesOf(Shape shape, Plan plan, Catalog catalog) {
    int written =
        plan instanceof Mutation
            ? catalog.tables().stream().mapToInt(table -> table.columns().size()).max().orElse(0)
            : 0;
    return bytesOf(shape, plan) + BYTES_PER_COLUMN * written;
  }

  /** Takes over those of the previous catalog's plans that still hold, as the same objects. */
  public void inherit(Plans earlier) {
    CatalogChange change = CatalogChange.between(earlier.catalog, catalog);
    CatalogChange deepChange = CatalogChange.apartFromColumnsAndIndexes(earlier.catalog, catalog);
    Heirs doubtful = new Heirs(earlier.catalog);
    earlier
        .cache
        .asMap()
        .forEach(
            (shape, plan) -> {
              if (!affects(change, shape)) {
                cache.put(shape, plan);
              } else if (plan instanceof Query && !affects(deepChange, shape)) {
                doubtful.add(shape, plan);
              }
            });
    heirs = doubtful;
  }

  private static boolean affects(CatalogChange change, Shape shape) {
    return change.affects(shape.sql(), shape.viewpoint().schemas(), shape.viewpoint().role());
  }

  private Plan inheritOrCompile(Shape shape) {
    Heirs doubtful = heirs;
    Plan plan = doubtful == null ? null : doubtful.take(shape, catalog);
    return plan != null ? plan : compileAsSigned(shape, catalog);
  }

  /** Lets go of nearly all plans, now that there is a newer catalog. */
  public void retire() {
    cache.policy().eviction().orElseThrow().setMaximum(RETIRED_BYTES);
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Whether this very plan is the shape's. */
  public boolean has(Shape shape, Plan plan) {
    return plan.equals(cache.policy().getIfPresentQuietly(shape));
  }

  /** Whether {@link #plan} would cost nothing. */
  public boolean has(Shape shape) {
    return cache.asMap().containsKey(shape);
  }

  /**
   * The plan of a shape, the same object for as long as it stays cached. Throws {@link
   * Signature#mismatch} if the shape was signed under a catalog that reads it otherwise.
   */
  public Plan plan(Shape shape) {
    if (!shape.isLong()) {
      return cache.get(shape);
    }
    // The cache would keep other shapes waiting while it loads this one.
    Plan plan = cache.getIfPresent(shape);
    if (plan == null) {
      plan = inheritOrCompile(shape);
      cache.put(shape, plan);
    }
    return plan;
  }

  /**
   * In front of PostgreSQL, the plan that gives what PostgreSQL would give this viewer. Throws if
   * that cannot be proved, with the reason as its message. Callers keep the verdict.
   */
  public Served serve(Shape shape, Viewer viewer) {
    return new Equivalence(catalog, viewer).serve(shape, this::plan);
  }

  /** The shape whose plan inserts one line of a load, with a parameter for each field. */
  public static Shape shapeOf(Statement.CopyIn copy) {
    String columns = copy.columns().isEmpty() ? "" : " (" + Names.quoteAll(copy.columns()) + ")";
    return new Shape("COPY " + Names.quote(copy.table()) + columns + " FROM STDIN", List.of());
  }

  private static Plan compileAsSigned(Shape shape, Catalog catalog) {
    Plan plan = compile(shape.unsigned(), catalog);
    if (shape.signature() != Shape.UNSIGNED && shape.signature() != Signature.of(plan)) {
      throw Signature.mismatch(catalog);
    }
    return plan;
  }

  private static Plan compile(Shape shape, Catalog catalog) {
    return compile(shape, new Compilation(catalog, shape));
  }

  static Plan compile(Shape shape, Compilation compilation) {
    Catalog catalog = compilation.catalog;
    Parser.Syntax syntax = Parser.parse(shape.seenFrom(Viewpoint.PUBLIC));
    if (syntax.statement() instanceof Statement.CopyIn copy) {
      return compile(copy.insert(catalog), catalog);
    }
    if (!(syntax.statement() instanceof Statement.Plannable statement)
        || syntax.command() == null) {
      throw Errors.unsupported("this statement outside a client's session");
    }

    compilation.readsTables = statement.kind() != Statement.Kind.TABLELESS_SELECT;
    Plan plan =
        switch (syntax.command()) {
          case Command.Select select ->
              new QueryPlan(compilation, select, statement.kind(), Plans::compile);
          case Command.Insert insert -> new InsertPlan(compilation, insert);
          case Command.Modify modify -> new ModifyPlan(compilation, modify);
          case Command.Ddl ddl -> new DefinitionPlan(ddl, shape.parameterTypes());
        };
    compilation.lookup.requireSchemas(syntax.spelling().qualifiers());
    if (plan instanceof Mutation
        && (compilation.writesIntervals
            || plan.columns().stream()
                .anyMatch(column -> column.type().scalar() == SqlType.INTERVAL))) {
      throw Errors.unsupported("the text of an interval in a statement that writes");
    }
    if (compilation.usesSession && statement.kind() != Statement.Kind.TABLELESS_SELECT) {
      throw Errors.unsupported("a session function in a statement that names a table");
    }
    return plan;
  }
}
