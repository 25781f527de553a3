package tidemark.frontend.postgres;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Prepared;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Inbox;
import tidemark.frontend.wire.Output;
import tidemark.sql.Call;

/**
 * Runs the commonest conversation: groups of {@linkplain Inbox#lengthOfCall calls} of prepared
 * queries, each ending in Sync. Seeing a whole group proves that it does not write, so nothing is
 * looked ahead in, and the reads of a pipeline can be announced together.
 *
 * <p>It only leaves out work. The statements run in the {@link Conversation} as any others do, and
 * at the first that waits or fails, the remaining messages go the usual way.
 */
final class Shortcut {
  private static final int MAX_STEPS = 256;
  private static final int MAX_BIND_BYTES = 4 << 10;

  /** One statement, of so many messages. A Sync follows the last of a group. */
  private record Step(
      Message.Bind bind,
      ClientStatement statement,
      Prepared prepared,
      byte[] arguments,
      int length,
      boolean endsGroup) {}

  private Shortcut() {}

  /** Answers what it can from the front of the inbox, and gives whether that may be anything. */
  static boolean take(
      Inbox<Message> inbox,
      Conversation conversation,
      StatementContext scope,
      Output out,
      Turn turn) {
    ZoneId zone = scope.zone();
    List<Step> steps = wholeGroups(inbox, conversation, zone);
    announce(steps, scope);
    for (Step step : steps) {
      Execution execution =
          turn.mayGoOn() && out.size() < Conversation.CHUNK_BYTES && zone.equals(scope.zone())
              ? bind(step, scope)
              : null;
      if (execution == null) {
        break;
      }
      Message execute = Objects.requireNonNull(inbox.peek(step.length - 1));
      inbox.remove(step.length);
      Portal portal = step.bind.portalOf(execution, step.statement);
      if (!conversation.runBound(portal, step.length == 3, execute)) {
        break;
      }
      if (step.endsGroup) {
        inbox.remove(1);
        conversation.endGroup();
      }
    }
    return !steps.isEmpty();
  }

  private static List<Step> wholeGroups(
      Inbox<Message> inbox, Conversation conversation, ZoneId zone) {
    List<Step> steps = new ArrayList<>();
    int whole = 0;
    for (int index = 0; steps.size() < MAX_STEPS; ) {
      Step step = stepAt(index, inbox, conversation, zone);
      if (step == null) {
        break;
      }
      steps.add(step);
      index += step.endsGroup ? step.length + 1 : step.length;
      whole = step.endsGroup ? steps.size() : whole;
    }
    return steps.subList(0, whole);
  }

  private static @Nullable Step stepAt(
      int index, Inbox<Message> inbox, Conversation conversation, ZoneId zone) {
    int length = inbox.lengthOfCall(index);
    if (length == 0
        || !(inbox.peek(index) instanceof Message.Bind bind)
        || bind.heldBytes() > MAX_BIND_BYTES) {
      return null;
    }
    try {
      ClientStatement statement = conversation.statement(bind.statement);
      Prepared prepared = statement.prepared();
      return prepared.isQuery()
          ? new Step(
              bind,
              statement,
              prepared,
              bind.arguments(statement, prepared, zone),
              length,
              inbox.has(index + length, 'S'))
          : null;
    } catch (SqlException reportedInItsTurn) {
      return null;
    }
  }

  private static void announce(List<Step> steps, StatementContext scope) {
    if (steps.size() > 2) {
      List<Call> calls = new ArrayList<>(steps.size());
      for (Step step : steps) {
        calls.add(scope.callOf(step.prepared, step.arguments));
      }
      scope.expect(calls);
    }
  }

  private static @Nullable Execution bind(Step step, StatementContext scope) {
    Execution execution =
        scope.bindIfCurrent(step.prepared, step.bind.valuesFor(step.statement), step.arguments);
    if (execution != null) {
      execution.noteThatNoWriteFollows();
    }
    return execution;
  }
}
