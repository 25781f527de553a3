package tidemark.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.ColumnSource;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.SessionFunctions;
import tidemark.sql.Shape;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.BriefWork;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.ResultWriter;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Selection;
import tidemark.sql.exec.TableScan;
import tidemark.sql.patch.Ranker;
import tidemark.sql.plan.Plan;
import tidemark.sql.plan.Query;
import tidemark.sql.syntax.Command;
import tidemark.sql.syntax.Statement;

/** A planned {@code SELECT} statement. */
public final class QueryPlan implements Query {
  /** What a query may compute on that can run nowhere but in its session. */
  private static final int SESSION_BYTES = 4 << 20;

  private final Selection selection;
  private final boolean usesSession;
  private final Program program;
  private final List<Access> accessByScan;
  private final int expressions;
  private final Statement.Kind kind;
  private final boolean isVolatile;
  private final boolean dependsOnTimeOrChance;
  private final boolean usesTimeZone;
  private final boolean writesIntervals;
  private final @Nullable Ranker ranker;

  /** Null if it has no rival. */
  private final @Nullable Race race;

  /** The first scan whose ranges follow from the call alone. */
  private final @Nullable TableScan leadingScan;

  public QueryPlan(
      Compilation compilation,
      Command.Select select,
      Statement.Kind kind,
      BiFunction<Shape, Compilation, Plan> compiler) {
    this.kind = kind;
    SelectPlanner planner = new SelectPlanner(compilation, new Scope(null), select);
    selection = planner.plan(List.of());
    program = compilation.finish();
    accessByScan = compilation.scans().stream().map(TableScan::access).toList();
    expressions = compilation.expressionCount();
    isVolatile = compilation.isVolatile;
    dependsOnTimeOrChance = compilation.dependsOnTimeOrChance;
    usesTimeZone = compilation.usesTimeZone;
    usesSession = compilation.usesSession;
    compilation.writesIntervals |= selection.columns().stream().anyMatch(QueryPlan::showsIntervals);
    writesIntervals = compilation.writesIntervals;
    ranker = isVolatile ? null : planner.ranker(program);
    leadingScan =
        compilation.scans().stream()
            .filter(scan -> !boundsDependOn(Expr.ON_ROW | Expr.ON_TABLES, scan.access()))
            .findFirst()
            .orElse(null);
    List<Supplier<QueryPlan>> rivals =
        compilation.rivals().stream().map(it -> compilation.replanning(it, compiler)).toList();
    race = rivals.isEmpty() ? null : new Race(this, program.scans().size(), rivals);
    if (race != null && ranker != null) {
      ranker.giveUpAfter(race::rowsUnopposed);
    }
  }

  @Override
  public int expressions() {
    return expressions;
  }

  @Override
  public List<SqlType> parameterTypes() {
    return program.parameterTypes();
  }

  @Override
  public List<ResultColumn> columns() {
    return selection.columns();
  }

  @Override
  public ResultRows execute(Call call, RowSource source, List<Scanned> scanned) {
    return race == null
        ? execute(start(call, source, scanned))
        : race.execute(call, source, scanned);
  }

  Run start(Call call, RowSource source, List<Scanned> scanned) {
    return new Run(program, call, source, scanned);
  }

  @Override
  public ResultRows executeInPages(
      Call call, RowSource source, int pageBytes, Consumer<ResultRows> pages) {
    ResultWriter page = new ResultWriter(selection.columns().size(), source);
    QueryPlan best = race == null ? this : race.leader();
    best.selection.forEach(
        best.start(call, source, new ArrayList<>()),
        row -> {
          page.accept(row);
          if (page.size() >= pageBytes) {
            pages.accept(page.finish());
          }
          return true;
        });
    return page.finish();
  }

  @Override
  public ResultRows executeInSession(Call call, SessionFunctions session) {
    Run run =
        new Run(
            program, call, usesSession ? new BriefWork(SESSION_BYTES) : new BriefWork(), List.of());
    run.useSession(session);
    return selection.isLoneRow() ? selection.loneRow(run) : execute(run);
  }

  @Override
  public @Nullable Ranker ranker() {
    return ranker;
  }

  @Override
  public ScanFilters filters(Call call) {
    return race == null ? program.filters(call) : race.filters(plan -> plan.program.filters(call));
  }

  @Override
  public boolean mayHaveRead(Scanned scanned) {
    int indexId = scanned.range().indexId();
    return race == null ? reads(scanned.scan(), indexId) : race.reads(scanned.scan(), indexId);
  }

  boolean reads(int scan, int indexId) {
    return scan < accessByScan.size() && accessByScan.get(scan).index().id() == indexId;
  }

  @Override
  public @Nullable KeyRange firstRange(Call call) {
    try {
      return leadingScan == null
          ? null
          : leadingScan.firstRange(new Run(program, call, new BriefWork(), List.of()));
    } catch (RuntimeException | StackOverflowError _) {
      // Running the query raises the same error, before it reads anything. Or the range is too
      // costly to find.
      return null;
    }
  }

  @Override
  public List<Scanned> allRangesOf(Call call) {
    List<Scanned> all = new ArrayList<>();
    for (int scan = 0; scan < accessByScan.size(); scan++) {
      for (KeyRange range : allRangesOf(accessByScan.get(scan), call)) {
        all.add(new Scanned(scan, range));
      }
    }
    return all;
  }

  private List<KeyRange> allRangesOf(Access access, Call call) {
    if (!boundsDependOn(Expr.ON_ROW | Expr.ON_TABLES | Expr.ON_CHANCE, access)) {
      try {
        List<KeyRange> ranges = new ArrayList<>();
        access.forEachRange(new Run(program, call, new BriefWork(), List.of()), false, ranges::add);
        return ranges;
      } catch (SqlException _) {
        // They are too costly to find, or belong to a part of the query that did not run.
      }
    }
    return List.of(KeyRange.all(access.index().id()));
  }

  @Override
  public boolean readsTables() {
    return kind != Statement.Kind.TABLELESS_SELECT;
  }

  @Override
  public boolean isVolatile() {
    return isVolatile;
  }

  @Override
  public boolean dependsOnTimeOrChance() {
    return dependsOnTimeOrChance;
  }

  @Override
  public boolean usesSession() {
    return usesSession;
  }

  @Override
  public boolean usesTimeZone() {
    return usesTimeZone;
  }

  @Override
  public boolean writesIntervals() {
    return writesIntervals;
  }

  @Override
  public boolean locksRows() {
    return kind == Statement.Kind.SELECT_FOR_UPDATE;
  }

  ResultRows execute(Run run) {
    ResultWriter result = new ResultWriter(selection.columns().size(), run.source);
    selection.forEach(run, result);
    return result.finish();
  }

  private static boolean showsIntervals(ResultColumn column) {
    ColumnSource source = column.source();
    return column.type().scalar() == SqlType.INTERVAL
        || (source != null && source.type().printedAs() == SqlType.INTERVAL);
  }

  private static boolean boundsDependOn(int what, Access access) {
    return access.restrictions().stream().anyMatch(each -> each.value().depends(what));
  }
}
