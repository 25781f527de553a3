package tidemark.sql.join;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tidemark.sql.Comparison;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.Condition;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.HashedRows;
import tidemark.sql.exec.Membership;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.RepeatedScan;
import tidemark.sql.exec.RowIn;
import tidemark.sql.exec.RowLoader;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.SavedSlots;
import tidemark.sql.exec.Scalar;
import tidemark.sql.exec.SetOperations;
import tidemark.sql.exec.TableScan;
import tidemark.sql.exec.Thinned;
import tidemark.sql.join.Joiner.Method;
import tidemark.sql.join.Joiner.Step;

/** Builds the sources of a chosen join order, and says what each of their scans depends on. */
public final class JoinPlan {
  private final JoinContext context;
  private final JoinGraph graph;
  private final boolean isOrdered;
  private final List<Step> steps;
  private final List<RowProducer> sources = new ArrayList<>();

  /** The slots that the rest of the statement reads. */
  private final BitSet read;

  /** The slots that must be filled for a row that a scan keeps. */
  private final BitSet needed;

  /** Those, and the slots of conditions that ranges settle or that discard rows. */
  private final BitSet used;

  /**
   * Plans a join.
   *
   * @param outputs the slots that the rest of the statement reads
   * @param summed further slots, which need no decoding where {@link #underCursor} finds them
   */
  public JoinPlan(JoinContext context, JoinOrder order, BitSet outputs, BitSet summed) {
    this.context = context;
    graph = order.graph;
    JoinOrder.Choice choice = order.choose(context.decisions());
    read = (BitSet) outputs.clone();
    read.or(summed);
    steps = Trimming.of(choice.steps(), graph.lastConditions, read, context.subqueries());
    isOrdered = order.isOrdered(choice);
    needed = (BitSet) outputs.clone();
    used = (BitSet) outputs.clone();

    for (Step step : steps) {
      BitSet tested = Expr.slotsOf(step.link().conditions());
      used.or(tested);
      if (isStreamed(step)) {
        tested.andNot(step.input().relation().slots());
      }
      needed.or(tested);
      needed.or(Expr.slotsOf(step.link().afterNulls()));
      needed.or(Expr.slotsOf(step.input().lateral()));
    }
    summed.stream().filter(slot -> underCursor(slot) == null).forEach(needed::set);
    used.or(summed);
    used.or(needed);
    for (int i = 0; i < steps.size(); i++) {
      Step next = i + 1 < steps.size() ? steps.get(i + 1) : null;
      sources.add(
          build(
              steps.get(i),
              next == null || next.way() == null || next.method() == Method.HASHED
                  ? null
                  : next.way().only()));
    }
  }

  public Relation driver() {
    return steps.getFirst().input().relation();
  }

  /** The table of a slot, if its scan's cursor is on the current row of every joined row. */
  public @Nullable Relation underCursor(int slot) {
    for (Step step : steps) {
      if (step.input().relation().hasSlot(slot)
          && step.way() != null
          && isStreamed(step)
          && step.input().leftOn() == null) {
        return step.input().relation();
      }
    }
    return null;
  }

  /** Whether the rows come in the order that was wanted. */
  public boolean isOrdered() {
    return isOrdered;
  }

  /** By how many terms of that order they come sorted. */
  public int orderedTerms() {
    return steps.getFirst().orderedTerms();
  }

  /**
   * Whether rows that are equal in these values come together, in the order of the driver's index.
   */
  public boolean keepsTogether(List<Expr> values) {
    Step driver = steps.getFirst();
    Access access = driver.way() == null || !isStreamed(driver) ? null : driver.way().only();
    if (access == null) {
      return false;
    }
    List<Access.ColumnOrder> columns = new ArrayList<>();
    for (Expr value : values) {
      if (!(value instanceof Expr.Slot slot
          && driver().hasSlot(slot.index())
          && Equalities.isPlain(slot.type()))) {
        return false;
      }
      columns.add(new Access.ColumnOrder(slot.index() - driver().firstSlot(), false, false));
    }
    columns.sort(Comparator.comparingInt(each -> access.keyColumns().indexOf(each.column())));
    return access.gives(columns, false) == columns.size();
  }

  private boolean isStreamed(Step step) {
    return step.method() == Method.NESTED && !isKept(step);
  }

  private boolean isKept(Step step) {
    return step.way() != null
        && Joiner.isKept(
            graph,
            step.input(),
            step.way(),
            step.link(),
            step.method(),
            step.position() == steps.getFirst().position());
  }

  /** The driver's rows, then what is joined to them. */
  public List<RowProducer> sources() {
    return sources;
  }

  public RowProducer joined() {
    return joinedTo(sources.getFirst());
  }

  /** For a query that gives the same if rows that repeat others are left out. */
  public RowProducer joinedWithFewerRepeats() {
    RowProducer joined = sources.getFirst();
    for (int i = 1; i < sources.size(); i++) {
      SavedSlots live = i > 1 && !steps.get(i).link().isUnique() ? liveBefore(i) : null;
      joined = (live == null ? joined : new Thinned(joined, live)).join(sources.get(i));
    }
    return joined;
  }

  /** The slots on which the steps from one onwards, and the result, depend. Null if chance does. */
  private @Nullable SavedSlots liveBefore(int position) {
    List<Expr> later = new ArrayList<>();
    BitSet unfilled = new BitSet();
    for (Step step : steps.subList(position, steps.size())) {
      later.addAll(step.link().conditions());
      later.addAll(step.link().afterNulls());
      later.addAll(step.input().lateral());
      unfilled.or(step.input().relation().slots());
    }
    BitSet live = Expr.slotsOf(later);
    live.or(read);
    live.andNot(unfilled);
    return later.stream().anyMatch(each -> each.depends(Expr.ON_CHANCE))
        ? null
        : SavedSlots.of(live);
  }

  /** The join, with other rows in place of the driver's. */
  public RowProducer joinedTo(RowProducer driving) {
    RowProducer joined = driving;
    for (int i = 1; i < sources.size(); i++) {
      joined = joined.join(sources.get(i));
    }
    return joined;
  }

  /**
   * Whether a table drives it with several rows, and the statement reads nothing else but ranges
   * for one of those rows at a time.
   */
  public boolean readsAllPerDrivingRow() {
    return sources.getFirst() instanceof TableScan driver
        && !(driver.access().isLookUp() && driver.access().hasOneRange())
        && context.scans().size() == steps.size()
        && steps.stream()
            .allMatch(
                step ->
                    step.way() != null
                        && step.way().only() != null
                        && step.method() == Method.NESTED);
  }

  private RowProducer build(Step step, @Nullable Access next) {
    RowProducer source =
        step.method() == Method.HASHED
            ? hashed(
                step, each -> graph.hashSides(each, step.input()), step.link().local()::contains)
            : read(step, step.link().conditions(), next);
    if (isKept(step)) {
      HashedRows once =
          hashed(
              step,
              each -> graph.keptSides(each, step.input()),
              each -> step.input().relation().covers(each) && !each.depends(Expr.ON_CHANCE));
      source = new RepeatedScan(source, once, context.newSlots(1));
    }
    if (step.input().leftOn() != null) {
      source = source.orNulls(step.input().members());
    }
    return source.filtered(asFilters(step.link().afterNulls()));
  }

  private HashedRows hashed(
      Step step, Function<Expr, List<Expr>> sidesOf, Predicate<Expr> isLocal) {
    List<Expr> local = new ArrayList<>();
    List<Expr> keys = new ArrayList<>();
    List<Expr> probes = new ArrayList<>();
    List<Expr> rest = new ArrayList<>();
    for (Expr condition : cheapFirst(step.link().conditions())) {
      List<Expr> sides = sidesOf.apply(condition);
      if (!sides.isEmpty()) {
        keys.add(sides.getFirst());
        probes.add(sides.getLast());
      } else {
        (isLocal.test(condition) ? local : rest).add(condition);
      }
    }
    BitSet carried = step.input().relation().slots();
    carried.and(needed);
    return new HashedRows(
        read(step, local, null),
        keys.toArray(Expr[]::new),
        probes.toArray(Expr[]::new),
        asFilters(rest).toArray(Expr[]::new),
        SavedSlots.of(carried));
  }

  private RowProducer read(Step step, List<Expr> conditions, @Nullable Access next) {
    Relation relation = step.input().relation();
    Ways.Way way = step.way();
    if (way == null) {
      return Objects.requireNonNull(step.input().derivation())
          .build(conditions, used, step.goal())
          .filtered(asFilters(conditions));
    }
    if (way.only() != null) {
      return scan(step, way.only(), conditions, next);
    }
    if (!way.gates().isEmpty()) {
      return RowProducer.gated(way.gates(), scans(step, way, conditions));
    }
    List<Expr> key =
        relation.requireTable().primaryKey().columns().stream().<Expr>map(relation::slot).toList();
    needed.or(Expr.slotsOf(key));
    return SetOperations.distinct(RowProducer.concatenated(scans(step, way, conditions)), key);
  }

  private List<RowProducer> scans(Step step, Ways.Way way, List<Expr> conditions) {
    return way.accesses().stream().map(access -> scan(step, access, conditions, null)).toList();
  }

  private RowProducer scan(Step step, Access access, List<Expr> conditions, @Nullable Access next) {
    Relation relation = step.input().relation();
    access.restrictions().forEach(each -> context.subqueries().use(each.value()));
    List<Expr> tested = new ArrayList<>(rangesFirst(conditions, access));
    access.settled().forEach(settled -> tested.remove(settled.condition()));
    List<Expr> unsettled = asFilters(tested);
    int number = context.addDependency(dependency(relation, access, conditions));
    TableScan scan =
        new TableScan(number, relation, access, step.descending(), unsettled, needed, next);
    context.addScan(scan);
    return scan;
  }

  /**
   * The conditions in the order in which a scan in effect applies them. Testing a row outside its
   * ranges in this order cannot raise an error that the scan would not.
   */
  public static List<Expr> rangesFirst(List<Expr> conditions, Access access) {
    Set<Expr> ordered = new LinkedHashSet<>();
    access.restrictions().forEach(restriction -> ordered.add(restriction.condition()));
    ordered.addAll(conditions);
    return List.copyOf(ordered);
  }

  private List<Expr> asFilters(List<Expr> conditions) {
    return cheapFirst(conditions.stream().map(context.subqueries()::asFilter).toList());
  }

  /** A subquery that runs for each row comes after the conditions that may spare it the run. */
  private static List<Expr> cheapFirst(List<Expr> conditions) {
    return conditions.stream()
        .sorted(
            Comparator.comparing(JoinPlan::runsSubquery).thenComparing(JoinGraph::scansForEachRow))
        .toList();
  }

  private static boolean runsSubquery(Expr value) {
    return value instanceof Scalar.Subquery
        || value instanceof RowIn.Gathered
        || value instanceof Membership
        || (!(value instanceof Expr.Once)
            && value.operands().stream().anyMatch(JoinPlan::runsSubquery));
  }

  private Program.Dependency dependency(Relation relation, Access access, List<Expr> conditions) {
    List<Expr> own = new ArrayList<>();
    for (Expr condition : rangesFirst(conditions, access)) {
      BitSet foreign = Expr.slotsOf(List.of(condition));
      foreign.andNot(relation.slots());
      if (foreign.isEmpty() && !condition.depends(Expr.ON_TABLES | Expr.ON_CHANCE)) {
        own.add(condition);
      }
    }
    // The key's columns count even if nothing reads them, since they decide the order of the rows.
    BitSet columns = relation.columnsAmong(used);
    access.keyColumns().forEach(columns::set);
    return new Program.Dependency(
        columns.stream().mapToLong(Table::bit).reduce(0, (a, b) -> a | b),
        pinnedBy(own, relation),
        columns.length() >= Long.SIZE ? columns : null,
        own.toArray(Expr[]::new),
        RowLoader.of(relation, Expr.slotsOf(own)));
  }

  private static long pinnedBy(List<Expr> conditions, Relation relation) {
    BitSet slots = new BitSet();
    for (Expr condition : conditions) {
      if (condition instanceof Condition.Compare(Comparison comparison, Expr left, Expr right)
          && comparison == Comparison.EQUAL
          && (left instanceof Expr.Slot
              ? !right.depends(Expr.ON_ROW)
              : right instanceof Expr.Slot && !left.depends(Expr.ON_ROW))) {
        condition.addSlots(slots);
      }
    }
    return relation.columnsAmong(slots).stream().mapToLong(Table::bit).reduce(0, (a, b) -> a | b);
  }
}
