package tidemark.frontend.http;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.frontend.http.HttpRoute.Response;
import tidemark.frontend.session.Answer;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Groundwork;
import tidemark.frontend.session.LaterRows;
import tidemark.frontend.session.Script;
import tidemark.frontend.session.SentCommand;
import tidemark.frontend.session.Session;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.session.Turn;
import tidemark.frontend.session.Values;
import tidemark.sql.Limits;
import tidemark.sql.ResultRows;
import tidemark.sql.syntax.Statement;

/** One {@code POST /v1/query}: a session that lasts for one text, like one Query message. */
final class HttpQuery implements Script, HttpConnection.Query {
  private final Session session;
  private final QueryJson.QueryRequest request;
  private final List<SentCommand> commands;
  private final @Nullable Groundwork groundwork;
  private final @Nullable Execution[] executions;
  private final Values parameters;
  private int position;
  private @Nullable SqlException failure;
  private int failingIndex;
  private @Nullable Answer answer;

  /** A large result whose pages are being gathered. */
  private @Nullable Answer partial;

  private ByteWriter gathered = new ByteWriter(0);
  private int gatheredRows;
  private ZoneId zone = ZoneOffset.UTC;

  /**
   * A request with its statements. Any thread may make it.
   *
   * @param groundwork null unless the request is long
   */
  record Asked(
      QueryJson.QueryRequest request,
      List<SentCommand> commands,
      @Nullable Groundwork groundwork,
      int bodyBytes) {
    static Asked read(byte[] body, @Nullable Groundwork groundwork) {
      QueryJson.QueryRequest request = QueryJson.readRequest(body);
      Function<String, List<SentCommand>> parser =
          request.params().isEmpty()
              ? SentCommand::allOf
              : sql -> List.of(SentCommand.of(sql, List.of()));
      List<SentCommand> commands =
          groundwork == null
              ? parser.apply(request.sql())
              : groundwork.prepare(request.sql(), parser);
      return new Asked(request, commands, groundwork, body.length);
    }
  }

  HttpQuery(Session session, Asked asked) {
    this.session = session;
    request = asked.request;
    session.parameters().startWith(request.settings());
    commands = asked.commands;
    parameters =
        Values.of(
            asked.bodyBytes,
            (prepared, in) -> QueryJson.arguments(asked.request, prepared.parameterTypes(), in));
    groundwork = asked.groundwork;
    executions = new Execution[commands.size()];
    requireSelfContained(commands);
  }

  /** Refuses up front, so that the error never follows a commit. */
  private static void requireSelfContained(List<SentCommand> commands) {
    boolean open = false;
    for (SentCommand command : commands) {
      switch (command.statement()) {
        case Statement.Begin _ -> open = true;
        case Statement.Commit _, Statement.Rollback _ -> open = false;
        case Statement.CopyIn _, Statement.CopyOut _, Statement.Deallocate _ ->
            throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "COPY and DEALLOCATE need the SQL port");
        default -> {}
      }
    }
    if (open) {
      throw leftOpen();
    }
  }

  static SqlException leftOpen() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "a transaction cannot outlast its HTTP request: end the text with COMMIT");
  }

  @Override
  public @Nullable Response proceed() {
    try {
      Turn turn = new Turn(session::nowNanos);
      for (; position < executions.length; position++) {
        if (!turn.mayGoOn()) {
          session.yieldTurn();
          return null;
        }
        Execution execution = bound(position, session.scope());
        Answer next = execution == null ? null : wholeAnswer(execution);
        if (execution == null || next == null) {
          return null;
        }
        if (answer == null || weight(next) >= weight(answer)) {
          answer = next;
          zone = execution.zone();
        }
      }
      return session.endGroup()
          ? QueryJson.result(Objects.requireNonNull(answer), session.parameters(), zone)
          : null;
    } catch (SqlException error) {
      return QueryJson.error(session.abort(error), session.parameters().token());
    }
  }

  /** Null while it waits. */
  private @Nullable Answer wholeAnswer(Execution execution) {
    if (partial == null) {
      Answer first = session.execute(execution, this);
      if (first == null || first.later() == null) {
        return first;
      }
      partial = first;
      gather(first.rows());
    }
    LaterRows later = Objects.requireNonNull(partial.later());
    while (!later.isOver()) {
      ResultRows page = later.next();
      if (page == null) {
        return null;
      }
      gather(page);
    }
    Answer whole =
        Answer.selected(partial.columns(), new ResultRows(gatheredRows, gathered.toBytes()), null);
    partial = null;
    gathered = new ByteWriter(0);
    gatheredRows = 0;
    return whole;
  }

  private void gather(ResultRows page) {
    if (gathered.size() + page.bytes().length > Limits.RESULT_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the result is larger than %d MiB: read it through the SQL port"
              .formatted(Limits.RESULT_BYTES >> 20));
    }
    gathered.raw(page.bytes());
    gatheredRows += page.count();
  }

  @Override
  public long heldBytes() {
    return gathered.array().length
        + session.heldBytes()
        + (groundwork == null ? 0 : groundwork.bytes())
        + (answer == null ? 0L : answer.rows().bytes().length);
  }

  /** The response shows the last statement that returns rows, or else the last that counts them. */
  private static int weight(Answer answer) {
    if (!answer.columns().isEmpty()) {
      return 2;
    }
    return answer.count() == Answer.NO_COUNT ? 0 : 1;
  }

  @Override
  public void abandon() {
    session.close();
  }

  private @Nullable Execution bound(int index, StatementContext scope) {
    if (failure != null && index == failingIndex) {
      throw failure;
    }
    if (executions[index] == null) {
      executions[index] = bind(commands.get(index), scope);
    }
    return executions[index];
  }

  private @Nullable Execution bind(SentCommand command, StatementContext scope) {
    if (request.params().isEmpty()) {
      return scope.bindLiterals(command);
    }
    return scope.bind(command, parameters);
  }

  @Override
  public Cursor lookAhead() {
    return new Cursor() {
      private int index = position;

      @Override
      public void keepFailure(SqlException error) {
        failingIndex = index;
        failure = error;
      }

      @Override
      public Next next(StatementContext scope) {
        if (++index >= executions.length) {
          return index == executions.length ? Gap.END_OF_GROUP : Gap.UNKNOWN;
        }
        Execution execution = bound(index, scope);
        return execution == null ? Gap.UNKNOWN : execution;
      }
    };
  }
}
