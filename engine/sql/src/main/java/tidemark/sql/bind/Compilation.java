package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.DifferingZones;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Errors;
import tidemark.sql.Limits;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.catalog.Column;
import tidemark.sql.catalog.DeclaredType;
import tidemark.sql.catalog.Definitions.Mirrored;
import tidemark.sql.catalog.Origin;
import tidemark.sql.catalog.Table;
import tidemark.sql.catalog.TableStatistics;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.TableScan;
import tidemark.sql.function.Library;
import tidemark.sql.join.Decisions;
import tidemark.sql.join.Estimator;
import tidemark.sql.join.JoinContext;
import tidemark.sql.join.SubqueryCosts;
import tidemark.sql.plan.Latitude;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Refusal;
import tidemark.sql.system.SystemFunctions;

/** What is gathered while one statement is planned: its parameters, slots, scans and traits. */
public final class Compilation implements JoinContext {
  /** A construct such as {@code BETWEEN} repeats its operand, so nesting can multiply the work. */
  private static final int MAX_EXPRESSIONS = 2 * Limits.STATEMENT_TOKENS;

  private static final int EXPRESSIONS_PER_QUERY = 50;

  /** A short text is planned on an event loop, so the work must follow from its length. */
  private static final int EXPRESSIONS_OF_ANY_TEXT = 50_000;

  private static final int EXPRESSIONS_PER_CHAR = 32;

  public final Catalog catalog;
  final WithQueries withQueries = new WithQueries(this);
  public final Coercion coercion = new Coercion(this);
  public final NameLookup lookup;
  final Collating collating;
  public final Vetting vetting;
  final Subqueries subqueries = new Subqueries(this);
  final Estimator estimator = new Estimator(subqueries);

  public final Decisions decisions = new Decisions();

  /** Statistics to go by in place of the catalog's. */
  public @Nullable Function<Table, TableStatistics> assumed;

  public Latitude latitude = Latitude.NONE;

  /** Null unless it is a query of the system tables. */
  public @Nullable SystemBinder system;

  public boolean usesTimeZone;
  boolean isVolatile;
  boolean dependsOnTimeOrChance;
  public boolean usesSession;

  /** Whether it makes text of an interval, which depends on a setting. */
  public boolean writesIntervals;

  /** The relations whose scans may be open around the expression that is being bound. */
  int openRelations;

  /** How many calls have been bound that give another value each time. */
  public int chances;

  /** How many queries have been bound, with the subqueries. */
  int queries;

  /** Whether it has a {@code FROM}. Only then does a run prove that the catalog is fresh. */
  public boolean readsTables;

  final ParameterOrder parameterOrder;

  private final Shape shape;
  private final List<SqlType> parameterTypes;
  private final BitSet usedParameters = new BitSet();
  private final Map<Expr, Expr> hoisted = new HashMap<>();
  private final List<Program.Dependency> dependencies = new ArrayList<>();
  private final List<TableScan> scans = new ArrayList<>();
  private final List<Expr> constants = new ArrayList<>();
  private int slotCount;
  private final long maxExpressions;
  private int expressionCount;
  private int depth;

  public Compilation(Catalog catalog, List<SqlType> declaredTypes) {
    this(catalog, new Shape("", declaredTypes));
  }

  public Compilation(Catalog catalog, Shape shape) {
    this.catalog = catalog;
    this.shape = shape;
    parameterOrder = new ParameterOrder(shape.sql(), catalog.origin() != null);
    parameterTypes = new ArrayList<>(shape.parameterTypes());
    maxExpressions =
        Math.min(
            MAX_EXPRESSIONS,
            EXPRESSIONS_OF_ANY_TEXT + (long) EXPRESSIONS_PER_CHAR * shape.sql().length());
    lookup = new NameLookup(this, shape);
    collating = new Collating(this);
    vetting = new Vetting(this);
  }

  @Override
  public Estimator estimator() {
    return estimator;
  }

  @Override
  public Decisions decisions() {
    return decisions;
  }

  @Override
  public SubqueryCosts subqueries() {
    return subqueries;
  }

  /** Once a query has been planned, the other ways to plan it that race against this one. */
  public List<Decisions.Deviation> rivals() {
    return decisions.deviation == null && estimator.knowsAnyTable() && chances == 0
        ? decisions.likeliest(Race.MAX_RIVALS)
        : List.of();
  }

  /** Plans the same query with one decision made otherwise. It does not keep this in memory. */
  public Supplier<QueryPlan> replanning(
      Decisions.Deviation deviation, BiFunction<Shape, Compilation, Plan> planner) {
    Catalog sameCatalog = catalog;
    Shape sameShape = shape;
    Function<Table, TableStatistics> sameStatistics = assumed;
    return () -> {
      Compilation again = new Compilation(sameCatalog, sameShape);
      again.assumed = sameStatistics;
      again.decisions.deviation = deviation;
      return (QueryPlan) planner.apply(sameShape, again);
    };
  }

  boolean spansTime() {
    return shape.viewpoint().spansTime();
  }

  DifferingZones zones() {
    Origin origin = catalog.origin();
    return origin == null ? DifferingZones.NONE : origin.definitions().zones();
  }

  public boolean readsNewerForms() {
    Origin origin = catalog.origin();
    return origin == null || origin.definitions().serverVersion() >= 16_0000;
  }

  SystemBinder requireSystem(String construct) {
    if (system == null) {
      throw Errors.unsupported(construct);
    }
    return system;
  }

  boolean givesRows(String function) {
    return Library.givesRows(function) || (system != null && SystemFunctions.givesRows(function));
  }

  /** Whether the client has left its type to be found. */
  boolean isUndeclared(int index) {
    List<SqlType> declared = shape.parameterTypes();
    return index >= declared.size() || declared.get(index) == SqlType.UNKNOWN;
  }

  /** The text of a parameter that has a carried type for PostgreSQL. It can have no other use. */
  Expr carriedParameter(int index, ServerType type) {
    if (!type.equals(vetting.carriedParameter(index))
        && (parameter(index).type() != SqlType.UNKNOWN
            || parameterTypes.get(index) != SqlType.UNKNOWN)) {
      throw usedAsTwoTypes(index);
    }
    vetting.serverTypedParameters().put(index, type);
    return inferParameter(index, SqlType.TEXT);
  }

  private static SqlException usedAsTwoTypes(int index) {
    return Refusal.because("it uses its parameter $" + (index + 1) + " as values of two types");
  }

  Expr parameter(int index) {
    if (vetting.carriedParameter(index) != null) {
      throw usedAsTwoTypes(index);
    }
    while (parameterTypes.size() <= index) {
      parameterTypes.add(SqlType.UNKNOWN);
    }
    usedParameters.set(index);
    boolean hasType = !isUndeclared(index) || parameterOrder.isSettled(index);
    return new Expr.Argument(index, hasType ? parameterTypes.get(index) : SqlType.UNKNOWN);
  }

  Expr inferParameter(int index, SqlType type) {
    parameterOrder.settle(index);
    SqlType earlier = parameterTypes.get(index);
    if (earlier == SqlType.UNKNOWN || earlier == type) {
      parameterTypes.set(index, type);
      return new Expr.Argument(index, type);
    }
    // The built-in database has nowhere to pass a query, and either choice gives these one value.
    boolean areKin =
        (earlier.isInteger() && type.isInteger()) || (earlier.isText() && type.isText());
    if (catalog.origin() != null || !areKin) {
      throw Errors.of("42P08", "inconsistent types deduced for parameter $%d", index + 1);
    }
    return coercion.explicit(new Expr.Argument(index, earlier), DeclaredType.of(type));
  }

  @Override
  public int newSlots(int count) {
    slotCount += count;
    return slotCount - count;
  }

  public Relation relation(Table table, String alias) {
    List<ResultColumn> columns = table.columns().stream().map(Column::asResult).toList();
    Relation relation = new Relation(alias, newSlots(columns.size() + 1), columns, table);
    Mirrored mirrored = lookup.mirrored(table);
    TableStatistics known =
        assumed != null ? assumed.apply(table) : mirrored == null ? null : mirrored.statistics();
    if (known != null) {
      estimator.noteTable(relation, known);
    }
    return relation;
  }

  @Override
  public int addDependency(Program.Dependency dependency) {
    dependencies.add(dependency);
    return dependencies.size() - 1;
  }

  @Override
  public void addScan(TableScan scan) {
    scans.add(scan);
  }

  @Override
  public List<TableScan> scans() {
    return scans;
  }

  /** Checks a value by which rows are grouped or told apart. */
  Expr equatable(Expr value, Scope scope) {
    vetting.requireEquality(value, scope);
    return Coercion.requireComparable(value);
  }

  @Override
  public void countExpression() {
    count(1);
  }

  @Override
  public void countQuery() {
    queries++;
    count(EXPRESSIONS_PER_QUERY);
  }

  /** Enters a part of the statement. {@code WITH} nests parts more deeply than the text shows. */
  void descend(int levels) {
    depth += levels;
    if (depth > 3 * Limits.EXPRESSION_DEPTH) {
      throw Errors.tooDeep();
    }
  }

  public int expressionCount() {
    return expressionCount;
  }

  private void count(int expressions) {
    expressionCount += expressions;
    if (expressionCount > maxExpressions) {
      throw new SqlException("54001", "statement is too complex");
    }
  }

  /** Arranges that an expression which is the same for every row is evaluated once. */
  public Expr hoist(Expr expression) {
    boolean isLeaf = expression.operands().isEmpty() && !expression.depends(Expr.ON_TABLES);
    if (isLeaf
        || expression instanceof Expr.Once
        || expression.depends(Expr.ON_ROW | Expr.ON_CHANCE)) {
      return expression;
    }
    return hoisted.computeIfAbsent(expression, this::once);
  }

  /**
   * PostgreSQL computes a constant while it plans. A site leaves the query to it if that might
   * fail.
   */
  private Expr once(Expr expression) {
    Expr once = new Expr.Once(newSlots(1), expression);
    if (catalog.origin() != null && !expression.depends(Expr.ON_TABLES)) {
      constants.add(once);
    }
    return once;
  }

  public Program finish() {
    subqueries.finish();
    for (int i = 0; i < parameterTypes.size(); i++) {
      if (parameterTypes.get(i) == SqlType.UNKNOWN) {
        if (!usedParameters.get(i)) {
          throw Errors.of("42P18", "could not determine data type of parameter $%d", i + 1);
        }
        parameterTypes.set(i, SqlType.TEXT);
      }
    }
    return new Program(
        List.copyOf(parameterTypes),
        slotCount,
        List.copyOf(dependencies),
        constants.toArray(Expr[]::new),
        zones(),
        usesTimeZone,
        readsNewerForms());
  }

  /** A relation whose rows are computed. */
  public Relation relation(List<ResultColumn> columns, String alias) {
    return new Relation(alias, newSlots(columns.size()), columns, null);
  }
}
