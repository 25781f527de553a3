package tidemark.conformance;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tidemark.core.KeyRange;
import tidemark.core.Rows;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.TextFormat;
import tidemark.core.TimeZones;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.RowCursor;
import tidemark.sql.Shape;
import tidemark.sql.catalog.Table;
import tidemark.sql.exec.Workspace;
import tidemark.sql.plan.Mutation;
import tidemark.sql.plan.Parsed;
import tidemark.sql.plan.Plan;
import tidemark.sql.planner.MemoryTables;
import tidemark.sql.planner.Statements;
import tidemark.sql.syntax.Statement;

/** The planner and executor alone, over tables in memory. */
final class MemoryEngine implements Engine {
  private final MemoryTables tables = new MemoryTables();
  private String zoneName = "UTC";

  @Override
  public Outcome run(Step step) {
    try {
      List<Step.Parameter> parameters = step.parameters();
      Parsed parsed =
          parameters.isEmpty()
              ? Statements.simple(step.text()).getFirst()
              : Statements.prepared(
                  step.sql(number -> "$" + number),
                  parameters.stream().map(Step.Parameter::type).toList());
      if (parsed.statement() instanceof Statement.SetParameter set) {
        zoneName = set.value();
        return new Outcome.Success(List.of(), List.of(), 0);
      }
      Shape shape = ((Statement.Plannable) parsed.statement()).shape();
      Plan plan = tables.plan(shape);
      byte[] arguments =
          parameters.isEmpty() ? parsed.arguments(plan, zone()) : bind(plan, parameters);
      return execute(plan, new Call(shape, arguments, zoneName, System.currentTimeMillis() * 1000));
    } catch (SqlException e) {
      return new Outcome.Failure(e.state(), e.getMessage());
    } catch (RuntimeException e) {
      return new Outcome.Failure(
          SqlState.INTERNAL_ERROR, e + " at " + Arrays.toString(e.getStackTrace()));
    }
  }

  private byte[] bind(Plan plan, List<Step.Parameter> parameters) {
    Object[] values = new Object[parameters.size()];
    for (int i = 0; i < values.length; i++) {
      String text = parameters.get(i).value();
      values[i] =
          text == null ? null : TextFormat.parse(plan.parameterTypes().get(i), text, zone());
    }
    return Rows.encode(values);
  }

  private Outcome execute(Plan plan, Call call) {
    if (!(plan instanceof Mutation mutation)) {
      ResultRows rows = tables.execute(call);
      return outcome(plan, rows, rows.count());
    }
    Undoable workspace = new Undoable();
    try {
      Mutation.Effect effect = mutation.execute(call, workspace, new ArrayList<>());
      return outcome(plan, effect.returned(), effect.rowCount());
    } catch (SqlException e) {
      workspace.undo.reversed().forEach(Runnable::run);
      throw e;
    }
  }

  private Outcome outcome(Plan plan, ResultRows result, long count) {
    List<ResultColumn> columns = plan.columns();
    List<List<String>> rows = new ArrayList<>();
    for (List<Object> values : result.decode()) {
      List<String> row = new ArrayList<>();
      for (int i = 0; i < values.size(); i++) {
        row.add(
            values.get(i) == null
                ? null
                : TextFormat.format(columns.get(i).type(), values.get(i), zone()));
      }
      rows.add(row);
    }
    return new Outcome.Success(
        columns.stream()
            .map(column -> new Outcome.Column(column.name(), column.type().oid()))
            .toList(),
        rows,
        count);
  }

  private ZoneId zone() {
    return TimeZones.parse(zoneName);
  }

  /** Remembers how to take back a statement's changes. */
  private final class Undoable implements Workspace {
    private final List<Runnable> undo = new ArrayList<>();

    @Override
    public RowCursor scan(KeyRange range, boolean descending) {
      return tables.scan(range, descending);
    }

    @Override
    public void change(Table table, byte[] oldRow, byte[] newRow) {
      tables.change(table, oldRow, newRow);
      undo.add(() -> tables.change(table, newRow, oldRow));
    }

    @Override
    public long nextValue(int sequenceId) {
      return tables.nextValue(sequenceId);
    }

    @Override
    public void setLastValue(int sequenceId, long value) {
      tables.setLastValue(sequenceId, value);
    }
  }
}
