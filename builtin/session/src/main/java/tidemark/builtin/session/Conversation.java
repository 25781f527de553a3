package tidemark.builtin.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.core.SqlType;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.requests.UnsentRows;
import tidemark.session.text.SentCommand;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Inbox;
import tidemark.session.wire.RowFormat;
import tidemark.sql.syntax.Statement;

/**
 * Answers the built-in database's messages in their turn, on the session's own state. Changed
 * parameters are reported before each statement's answer. A call that has to wait changes nothing.
 */
final class Conversation extends BuiltInRun implements Script {
  private final BuiltInSession client;
  private final Inbox<Message> inbox;
  private final StatementRunner runner;
  private final RowFormat.Recent formats;
  private final Step report = Step.of(out -> reporter.reportAll(state, out));

  /** The load that its last statement has begun, which takes the messages that follow. */
  @Nullable CopyIn copy;

  /** The rows of its last statement, unless a portal has them. */
  @Nullable UnsentRows unsent;

  Conversation(BuiltInSession client, StatementRunner runner, RowFormat.Recent formats) {
    super(client, runner.scope);
    this.client = client;
    this.runner = runner;
    this.formats = formats;
    inbox = client.inbox();
  }

  @Override
  public Cursor lookAhead(StatementContext fork) {
    // It starts from the session's names, which a Query has changed before its first statement.
    keepStatements();
    return new LookAhead(client, fork, client.query(), copy == null ? position + 1 : position);
  }

  @Override
  protected Progress take(Message request) {
    if (request.type == 'C'
        && request.isOfPortal
        && !state.skipsToSync
        && Portals.find(state.portals, request.portal) instanceof Portal.Spent spent
        && spent.rest() != null) {
      spent.rest().close();
    }
    return super.take(request);
  }

  /** Fails the transaction, and the message whose turn it is. */
  void fail(SqlException error, Message request) {
    SqlException reported = runner.abort(error);
    copy = null;
    steps.add(report);
    reportError(reported, request);
  }

  @Override
  protected boolean endGroup(Message request) {
    return request.type == 'H' || runner.endGroup();
  }

  @Override
  public void ready() {
    if (state.status != 'I') {
      steps.add(report);
    }
    super.ready();
  }

  @Override
  protected @Nullable Step describe(RoutedStatement statement) {
    Prepared prepared = ((ClientStatement) statement).describe(scope);
    return prepared == null
        ? null
        : Step.description(
            prepared.parameterTypes().stream().map(SqlType::oid).toList(),
            formatOf(prepared, Formats.TEXT));
  }

  @Override
  protected @Nullable Step describe(Portal described, Message request) {
    BoundPortal portal = (BoundPortal) described;
    Execution execution = portal.execution;
    Message next = inbox.peek(0);
    if (next != null
        && next.type == 'E'
        && next.portal.equals(request.portal)
        && !portal.isStarted
        && !isCopy(execution.statement())) {
      portal.isDescribeDue = true;
      return Step.NOTHING;
    }
    if (!portal.isStarted && !scope.hasGoneHome() && !scope.rebind(execution)) {
      return null;
    }
    portal.show(execution.prepared().columns(), true);
    return Step.of(formatOf(execution.prepared(), portal.formats)::describe);
  }

  private RowFormat formatOf(Prepared prepared, Formats wanted) {
    boolean hasRows = !isCopy(prepared.command().statement());
    return formats.of(hasRows ? prepared.columns() : List.of(), wanted, scope.zone());
  }

  private static boolean isCopy(Statement statement) {
    return statement instanceof Statement.CopyIn || statement instanceof Statement.CopyOut;
  }

  @Override
  boolean run(BoundPortal portal, Message request) {
    Execution execution = portal.execution;
    boolean hasWaited = portal.isStarted;
    portal.isStarted = true;
    if (execution.prepared().access == SentCommand.Access.READ && endsTransaction(request)) {
      execution.noteThatNoWriteFollows();
    }
    Portal.Spent spent;
    if (execution.statement() instanceof Statement.CopyIn statement) {
      copy = new CopyIn(runner, execution, statement, client, this);
      spent = new Portal.Spent(formatOf(execution.prepared(), portal.formats), null, null);
    } else {
      Answer answer = runner.execute(execution, this);
      if (answer == null) {
        return false;
      }
      closeNames(execution.statement());
      spent = answer(portal, answer, request);
      if (portal.statement != null && !hasWaited && !scope.isExplicit() && answer.isSmallRead()) {
        portal.statement.learn(execution.prepared(), state.settings);
      }
    }
    if (request.type == 'Q') {
      request.keepPortal(position, null);
      unsent = spent.rest() != null ? spent.rest() : unsent;
    } else if (Portals.find(state.portals, request.portal) != null
        && !execution.prepared().command().isEmpty()) {
      spend(request.portal, spent);
    }
    return true;
  }

  /** Spares the commonest read a look ahead. */
  private boolean endsTransaction(Message request) {
    return state.status == 'I'
        && (request.type == 'Q' ? position + 1 == countStatements(request) : inbox.has(0, 'S'));
  }

  /** Gives what is left of the portal. */
  private Portal.Spent answer(BoundPortal portal, Answer answer, Message request) {
    Execution execution = portal.execution;
    boolean hasRows = !answer.columns().isEmpty() && !isCopy(execution.statement());
    portal.show(answer.columns(), portal.isDescribeDue);
    RowFormat format =
        formats.of(hasRows ? answer.columns() : List.of(), portal.formats, execution.zone());
    if (portal.isDescribeDue) {
      portal.isDescribeDue = false;
      steps.add(Step.of(format::describe));
    }
    steps.add(report);
    SqlException warning = answer.warning();
    if (warning != null && !Setting.CLIENT_MIN_MESSAGES.in(state.settings).equals("error")) {
      steps.add(Step.of(out -> out.warning(warning)));
    }
    if (hasRows && request.type == 'Q') {
      steps.add(Step.of(format::describe));
    }
    if (hasRows) {
      UnsentRows rows = answer.unsent();
      steps.add(rows.send(format, request.maxRows));
      return new Portal.Spent(format, answer.tag(), rows);
    }
    if (execution.statement() instanceof Statement.CopyOut copyOut) {
      unsent = answer.unsent();
      steps.add(new CopyOut(unsent, answer.columns(), copyOut.options(), execution.zone()));
    } else if (execution.prepared().command().isEmpty()) {
      steps.add(Step.signal('I'));
    } else {
      steps.add(Step.of(out -> out.commandComplete(answer.tag(), answer.count())));
    }
    return new Portal.Spent(format, null, null);
  }
}
