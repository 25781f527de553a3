package tidemark.sql.write;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.KeyRange;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.RowCursor;
import tidemark.sql.RowRewrite;
import tidemark.sql.RowSource;
import tidemark.sql.ScanFilters;
import tidemark.sql.Scanned;
import tidemark.sql.bind.Binder;
import tidemark.sql.bind.Compilation;
import tidemark.sql.bind.Outputs;
import tidemark.sql.bind.Scope;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Access;
import tidemark.sql.exec.Expr;
import tidemark.sql.exec.PendingRows;
import tidemark.sql.exec.Program;
import tidemark.sql.exec.Relation;
import tidemark.sql.exec.Restriction;
import tidemark.sql.exec.RowLoader;
import tidemark.sql.exec.RowProducer;
import tidemark.sql.exec.Run;
import tidemark.sql.exec.Workspace;
import tidemark.sql.join.JoinOrder;
import tidemark.sql.join.JoinPlan;
import tidemark.sql.plan.Mutation;
import tidemark.sql.syntax.Command;

/** A planned {@code UPDATE} or {@code DELETE}. */
public final class ModifyPlan implements Mutation {
  private final TargetTable target;
  private final RowProducer selected;

  /** The new value of every column, or null for a {@code DELETE}. */
  private final Expr @Nullable [] newValues;

  private final boolean assignsUniqueColumn;
  private final Outputs returning;
  private final @Nullable Replay replay;
  private final Program program;
  private final int expressions;

  /**
   * What it takes to repeat the statement on a row alone.
   *
   * @param accesses the most that each index can make of the conditions
   */
  private record Replay(Expr[] conditions, RowLoader loader, List<Access> accesses) {}

  public ModifyPlan(Compilation compilation, Command.Modify command) {
    target = new TargetTable(compilation, command.table(), command.alias());
    Relation relation = target.relation;
    Scope scope = Scope.of(relation);
    List<Expr> where = new Binder(compilation, scope, "WHERE").conjuncts(command.where());
    returning = target.bindReturning(compilation, command.returning());
    newValues =
        command.assignments().isEmpty()
            ? null
            : target.bindAssignments(compilation, scope, command.assignments());
    // The whole old row goes into the log, so the statement depends on every column.
    JoinOrder order = JoinOrder.ofChanged(compilation, relation, where);
    selected = new JoinPlan(compilation, order, relation.slots(), new BitSet()).joined();
    assignsUniqueColumn =
        target.table.indexes().stream().anyMatch(index -> index.unique() && assigns(index));
    boolean standsAlone =
        Stream.concat(where.stream(), newValues == null ? Stream.of() : Arrays.stream(newValues))
            .noneMatch(each -> each.depends(Expr.ON_TABLES | Expr.ON_CHANCE));
    replay =
        standsAlone && !assignsUniqueColumn
            ? replay(where, compilation.scans().getLast().access())
            : null;
    program = compilation.finish();
    expressions = compilation.expressionCount();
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
    return returning.columns();
  }

  @Override
  public Effect execute(Call call, Workspace workspace, List<Scanned> scanned) {
    Run run = new Run(program, call, workspace, scanned);
    Effects effects = new Effects(returning, workspace);
    PendingRows pending = new PendingRows();
    selected.forEach(
        run,
        () -> {
          RowCursor current =
              (RowCursor) Objects.requireNonNull(run.slots[target.relation.cursorSlot()]);
          pending.add(current.array(), current.offset(), current.length());
          if (newValues != null) {
            pending.add(target.accept(Expr.evalAll(newValues, run), run));
          }
          effects.addRow(run);
          return true;
        });
    for (ByteReader in = pending.reader(); in.remaining() > 0; ) {
      byte[] oldRow = in.bytes();
      if (assignsUniqueColumn) {
        target.replace(oldRow, in.bytes(), run);
      } else {
        workspace.change(target.table, oldRow, newValues == null ? null : in.bytes());
      }
    }
    return effects.finish();
  }

  @Override
  public ScanFilters filters(Call call) {
    return program.filters(call);
  }

  @Override
  public @Nullable RowRewrite asRewrite(Call call, RowSource watcher) {
    return replay == null ? null : new Rewrite(replay, new Run(program, call, watcher, List.of()));
  }

  private boolean assigns(Index index) {
    Expr[] values = newValues;
    return values != null
        && index.columns().stream().anyMatch(i -> !values[i].equals(target.relation.slot(i)));
  }

  private Replay replay(List<Expr> where, Access chosen) {
    List<Restriction> restrictions =
        where.stream().flatMap(each -> Restriction.of(each, target.relation).stream()).toList();
    Table table = target.table;
    return new Replay(
        JoinPlan.rangesFirst(where, chosen).toArray(Expr[]::new),
        RowLoader.of(target.relation, Expr.slotsOf(where)),
        table.indexes().stream().map(index -> new Access(table, index, restrictions)).toList());
  }

  private final class Rewrite implements RowRewrite {
    private final Replay parts;
    private final Run run;

    Rewrite(Replay parts, Run run) {
      this.parts = parts;
      this.run = run;
    }

    @Override
    public boolean selects(byte[] row, int offset, int length) {
      parts.loader.load(row, offset, length, run.slots);
      return Expr.allHold(parts.conditions, run);
    }

    @Override
    public byte @Nullable [] rewrite(byte[] row, int offset, int length) {
      if (newValues == null) {
        return null;
      }
      target.relation.setRow(target.table.decode(row, offset, length), run);
      return target.accept(Expr.evalAll(newValues, run), run);
    }

    @Override
    public boolean maySelect(KeyRange range) {
      for (Access access : parts.accesses) {
        if (access.index().id() == range.indexId()) {
          try {
            return !access.forEachRange(run, false, own -> !own.overlaps(range));
          } catch (SqlException _) {
            // The statement itself, on another index, may never have evaluated this bound.
            return true;
          }
        }
      }
      return true;
    }
  }
}
