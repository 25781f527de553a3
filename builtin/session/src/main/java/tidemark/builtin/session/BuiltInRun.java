package tidemark.builtin.session;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.session.base.ClientSession;
import tidemark.session.base.Run;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.text.SentCommand;
import tidemark.session.wire.Formats;
import tidemark.sql.syntax.Statement;

/** Prepares and binds statements for the built-in database, in their turn or ahead of it. */
abstract class BuiltInRun extends Run<Message> {
  static final int MAX_STATEMENTS = 10_000;
  static final int MAX_PORTALS = 100;

  final StatementContext scope;

  BuiltInRun(ClientSession<Message> client, StatementContext scope) {
    super(client, scope.parameters.state);
    this.scope = scope;
  }

  /** Runs the statement of an Execute or a Query. Gives false while it waits. */
  abstract boolean run(BoundPortal portal, Message request);

  @Override
  protected Progress take(Message request) {
    if (request.refusal != null && !state.skipsToSync) {
      throw request.refusal;
    }
    return super.take(request);
  }

  @Override
  protected final @Nullable RoutedStatement parse(Message request) {
    if (!request.statement.isEmpty() && countNamedStatements() >= MAX_STATEMENTS) {
      throw tooMany(MAX_STATEMENTS, "prepared statements");
    }
    SentCommand command = request.text().commands().getFirst();
    request.requireUsable(0, command, scope);
    if (request.parsed == null) {
      Prepared prepared = scope.prepare(command);
      request.parsed = prepared == null ? null : new ClientStatement(request, prepared);
    }
    return request.parsed;
  }

  @Override
  protected final @Nullable Portal bind(RoutedStatement named, Message request) {
    if (!request.portal.isEmpty() && Portals.countNamed(state.portals) >= MAX_PORTALS) {
      throw tooMany(MAX_PORTALS, "open portals");
    }
    ClientStatement statement = (ClientStatement) named;
    request.requireUsable(0, statement.prepared().command(), scope);
    BoundPortal portal = request.portal(0, scope);
    if (portal == null || !statement.equals(portal.statement)) {
      BoundValues values = BoundValues.of(request, statement);
      Execution execution = scope.bind(statement.prepared(), values);
      // It holds the values twice: as they were sent, and encoded.
      int bytes = 2 * request.heldBytes();
      portal =
          execution == null
              ? null
              : new BoundPortal(execution, statement, values.resultFormats(), bytes);
      request.keepPortal(0, portal);
    }
    return portal;
  }

  @Override
  protected final int countStatements(Message query) {
    return query.text().commands().size();
  }

  @Override
  protected final boolean execute(Message query, int index) {
    SentCommand command = query.text().commands().get(index);
    query.requireUsable(index, command, scope);
    BoundPortal portal = query.portal(index, scope);
    if (portal == null) {
      Execution execution = scope.bindLiterals(command);
      portal = execution == null ? null : new BoundPortal(execution, null, Formats.TEXT, 0);
      query.keepPortal(index, portal);
    }
    return portal != null && run(portal, query);
  }

  @Override
  protected final boolean execute(Portal portal, Message request) {
    return run((BoundPortal) portal, request);
  }

  /** Does what a statement that has run does to prepared statements and portals. */
  final void closeNames(Statement statement) {
    boolean discardsAll = statement instanceof Statement.Discard(String what) && what.equals("ALL");
    if (discardsAll
        || statement instanceof Statement.Commit
        || statement instanceof Statement.Rollback) {
      state.portals = null;
    }
    if (statement instanceof Statement.Deallocate(String name) && name != null) {
      deallocate(FramedMessage.fromText(name));
    } else if (statement instanceof Statement.Deallocate || discardsAll) {
      deallocateAll();
    }
  }

  private static SqlException tooMany(int limit, String what) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a connection has at most " + limit + " " + what);
  }
}
