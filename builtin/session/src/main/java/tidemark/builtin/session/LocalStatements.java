package tidemark.builtin.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.core.SqlType;
import tidemark.session.state.State;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.sql.Call;
import tidemark.sql.ResultColumn;
import tidemark.sql.ResultRows;
import tidemark.sql.catalog.Catalog;
import tidemark.sql.plan.Query;
import tidemark.sql.planner.SystemQuery;
import tidemark.sql.syntax.Statement;

/** Runs the statements that touch no table and end no transaction. They change only the scope. */
final class LocalStatements {
  private static final List<String> SETTING_NAMES =
      Stream.concat(Stream.of(Setting.values()).map(Setting::sqlName), Stream.of(State.STALENESS))
          .toList();
  private static final List<ResultColumn> PLAN_COLUMNS = List.of(text("QUERY PLAN"));
  private static final List<ResultColumn> ALL_COLUMNS =
      List.of(text("name"), text("setting"), text("description"));

  private LocalStatements() {}

  static List<ResultColumn> columnsOf(Statement statement) {
    if (statement instanceof Statement.Show(String name)) {
      if (name == null) {
        return ALL_COLUMNS;
      }
      Setting setting = Setting.named(name);
      return List.of(text(setting == null ? name : setting.sqlName()));
    }
    return statement instanceof Statement.Explain ? PLAN_COLUMNS : List.of();
  }

  /** Null while it waits, or if the statement has turned out so costly that it is now a read. */
  static @Nullable Answer run(Execution execution, StatementContext scope) {
    Prepared prepared = execution.prepared;
    Parameters parameters = scope.parameters;
    SystemQuery system = prepared.command.systemQuery();
    if (system != null) {
      Catalog catalog = Objects.requireNonNull(execution.shown);
      Call call = execution.call(scope.nowMicros());
      Parameters seen = system.changesSession() ? parameters : parameters.copy();
      Supplier<ResultRows> work = () -> system.execute(call, catalog, seen, SETTING_NAMES);
      ResultRows rows =
          system.changesSession()
              ? work.get()
              : scope.parserTasks.get(
                  List.of(execution, catalog.version()), 0, ResultRows.class, work);
      return rows == null ? null : Answer.selected(prepared.columns(), rows);
    }
    return switch (execution.statement()) {
      case Statement.Empty _ -> Answer.done("");
      case Statement.Plannable _, Statement.CopyOut _ -> select(execution, scope);
      case Statement.Explain _ -> explain(execution);
      case Statement.Show show -> show(show.name(), prepared.columns(), parameters);
      case Statement.Begin begin -> begin(begin, scope);
      case Statement.SetTransaction set -> {
        setModes(set.modes(), set.forSession(), parameters);
        yield Answer.done("SET");
      }
      case Statement.SetParameter set -> {
        parameters.set(set.name(), set.value(), set.local());
        yield Answer.done("SET");
      }
      case Statement.Reset reset -> reset(reset.name(), parameters);
      case Statement.Discard discard -> discard(discard.what(), scope);
      case Statement.Deallocate deallocate -> {
        // PostgreSQL takes a snapshot for it.
        parameters.state.hasQueried = true;
        yield Answer.done(deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      }
      case Statement.Commit _, Statement.Rollback _, Statement.CopyIn _ ->
          throw new IllegalArgumentException("not a local statement: " + execution.statement());
    };
  }

  private static @Nullable Answer select(Execution execution, StatementContext scope) {
    Query query = (Query) execution.prepared.plan();
    long nowMicros = !query.isVolatile() && scope.lacksTime() ? 0 : scope.nowMicros();
    try {
      return Answer.selected(
          execution.prepared.columns(),
          query.executeInSession(execution.call(nowMicros), scope.parameters));
    } catch (SqlException error) {
      if (!error.is(SqlState.PROGRAM_LIMIT_EXCEEDED) || query.usesSession()) {
        throw error;
      }
      execution.prepared = execution.prepared.asRead();
      return null;
    }
  }

  private static Answer explain(Execution execution) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (String line : Objects.requireNonNull(execution.explanation).get()) {
      rows.add(new Object[] {line});
    }
    return Answer.listed("EXPLAIN", PLAN_COLUMNS, rows);
  }

  private static Answer show(
      @Nullable String name, List<ResultColumn> columns, Parameters parameters) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    if (name != null) {
      rows.add(new Object[] {parameters.show(name)});
    } else {
      Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      names.addAll(List.of(State.SNAPSHOT, State.SOURCE, State.TOKEN));
      names.addAll(SETTING_NAMES);
      names.forEach(each -> rows.add(new Object[] {each, parameters.show(each), ""}));
    }
    return Answer.listed("SHOW", columns, rows);
  }

  private static Answer begin(Statement.Begin begin, StatementContext scope) {
    boolean nested = scope.isExplicit();
    setModes(begin.modes(), false, scope.parameters);
    scope.parameters.state.status = 'T';
    if (!scope.lacksTime()) {
      scope.nowMicros();
    }
    return Answer.done(
        begin.tag(),
        nested ? new SqlException("25001", "there is already a transaction in progress") : null);
  }

  private static void setModes(Statement.Modes modes, boolean forSession, Parameters parameters) {
    Statement.Isolation isolation = modes.isolation();
    if (isolation != null) {
      parameters.set(
          forSession ? Setting.DEFAULT_ISOLATION : Setting.ISOLATION,
          PostgresSettings.nameOf(isolation),
          false);
    }
    Boolean readOnly = modes.readOnly();
    if (readOnly != null) {
      parameters.set(
          forSession ? Setting.DEFAULT_READ_ONLY : Setting.READ_ONLY, readOnly.toString(), false);
    }
  }

  private static Answer reset(@Nullable String name, Parameters parameters) {
    if (name == null) {
      parameters.resetAll();
    } else {
      parameters.set(name, null, false);
    }
    return Answer.done("RESET");
  }

  private static Answer discard(String what, StatementContext scope) {
    if (what.equals("ALL")) {
      if (scope.isExplicit()) {
        throw new SqlException("25001", "DISCARD ALL cannot run inside a transaction block");
      }
      scope.parameters.resetAll();
    }
    return Answer.done("DISCARD " + what);
  }

  private static ResultColumn text(String name) {
    return new ResultColumn(name, SqlType.TEXT);
  }
}
