package tidemark.builtin.session;

import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.session.requests.Portal;
import tidemark.session.requests.Portals;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.requests.Step;
import tidemark.session.wire.Inbox;

/**
 * Plays the queued messages on a fork of the session, to learn which statements they will run. It
 * calls what their turns will call, so it fails exactly where they will.
 */
final class LookAhead extends BuiltInRun implements Script.Cursor {
  private static final Portal.Spent FORESEEN = new Portal.Spent(null, null, null);

  private final Inbox<Message> inbox;
  private int nextMessage;
  private @Nullable Message current;
  private Script.@Nullable Next found;

  /** Starts at this statement of the Query that is running, if one is, and then takes the inbox. */
  LookAhead(
      BuiltInSession client, StatementContext fork, @Nullable Message query, int nextStatement) {
    super(client, fork);
    inbox = client.inbox();
    current = query;
    position = query == null ? 0 : nextStatement;
  }

  @Override
  public Script.Next next() {
    found = null;
    while (found == null) {
      Message message = current != null ? current : inbox.peek(nextMessage++);
      current = message;
      Progress progress = message != null && isForeseeable(message) ? take(message) : null;
      if (progress == null || progress == Progress.WAITING) {
        return Script.Gap.UNKNOWN;
      }
      steps.clear();
      current = progress == Progress.MORE ? message : null;
    }
    return found;
  }

  /** A portal that has run, or will have by then, is not run again by another Execute. */
  private boolean isForeseeable(Message message) {
    if (message.type != 'E') {
      return "QPBDCHS".indexOf(message.type) >= 0;
    }
    return switch (Portals.find(state.portals, message.portal)) {
      case null -> true;
      case BoundPortal portal -> !portal.isStarted;
      default -> false;
    };
  }

  @Override
  public void keepFailure(SqlException error) {
    if (current != null) {
      current.failAt(position, error);
    }
  }

  @Override
  boolean run(BoundPortal portal, Message request) {
    if (request.type == 'E') {
      spend(request.portal, FORESEEN);
    }
    closeNames(portal.execution.statement());
    found = portal.execution;
    return true;
  }

  @Override
  protected Step describe(RoutedStatement statement) {
    ((ClientStatement) statement).foreseeDescribe();
    return Step.NOTHING;
  }

  @Override
  protected Step describe(Portal portal, Message request) {
    return Step.NOTHING;
  }

  @Override
  protected boolean endGroup(Message request) {
    if (request.type != 'H') {
      state.portals = scope.isExplicit() ? state.portals : null;
      found = Script.Gap.END_OF_GROUP;
    }
    return true;
  }
}
