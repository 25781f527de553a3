package tidemark.frontend.postgres;

import io.netty.buffer.ByteBuf;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Prepared;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.session.Turn;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Output;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.sql.Call;

/**
 * Takes the commonest conversation straight from the received bytes: groups of Bind, [Describe,]
 * Execute of prepared queries, each ending in Sync. Seeing a whole group proves that it does not
 * write, so its messages are neither queued nor looked ahead in.
 *
 * <p>It only leaves out work. The statements run in the {@link Conversation} as any others do, and
 * at the first that waits or fails, the remaining bytes go the usual way. A node's connections
 * share one.
 */
final class Shortcut {
  private static final int MAX_BYTES = 16 << 10;
  private static final int MAX_STEPS = 256;
  private static final int HEADER_BYTES = 5;

  private static final byte[] DESCRIBE = FramedMessage.DESCRIBE.bytes();
  private static final byte[] EXECUTE = FramedMessage.EXECUTE.bytes();
  private static final byte[] SYNC = FramedMessage.SYNC.bytes();

  /** One statement, whose messages end at {@code end}. A Sync follows the last of a group. */
  private record Step(
      Message.Bind bind,
      ClientStatement statement,
      Prepared prepared,
      byte[] arguments,
      boolean describes,
      int end,
      boolean endsGroup) {}

  private final byte[] received = new byte[MAX_BYTES];

  /** Answers what it can from the front of the bytes, and skips that. */
  void take(ByteBuf in, Conversation conversation, StatementContext scope, Output out, Turn turn) {
    if (in.getByte(in.readerIndex()) != 'B') {
      return;
    }
    int length = Math.min(in.readableBytes(), MAX_BYTES);
    int start = in.readerIndex();
    in.getBytes(start, received, 0, length);
    ZoneId zone = scope.zone();
    List<Step> steps = wholeGroups(new Fields(received, 0, length), conversation, zone);
    announce(steps, scope);
    for (Step step : steps) {
      Execution execution =
          turn.mayGoOn() && out.size() < Conversation.CHUNK_BYTES && zone.equals(scope.zone())
              ? bind(step, scope)
              : null;
      if (execution == null) {
        return;
      }
      in.readerIndex(start + step.end);
      if (!conversation.runBound(step.bind.portalOf(execution, step.statement), step.describes)) {
        step.bind.keepValues();
        return;
      }
      if (step.endsGroup) {
        in.skipBytes(SYNC.length);
        conversation.endGroup();
      }
    }
  }

  private static List<Step> wholeGroups(Fields messages, Conversation conversation, ZoneId zone) {
    List<Step> steps = new ArrayList<>(messages.remaining() / 32);
    int whole = 0;
    while (steps.size() < MAX_STEPS) {
      Step step = nextStep(messages, conversation, zone);
      if (step == null) {
        break;
      }
      steps.add(step);
      whole = step.endsGroup ? steps.size() : whole;
    }
    while (steps.size() > whole) {
      steps.removeLast();
    }
    return steps;
  }

  private static @Nullable Step nextStep(Fields messages, Conversation conversation, ZoneId zone) {
    if (messages.remaining() < HEADER_BYTES || messages.int8() != 'B') {
      return null;
    }
    try {
      Fields body = messages.part(messages.int32() - Integer.BYTES);
      Message.Bind bind = new Message.Bind(body);
      body.end();
      boolean describes = messages.skipIf(DESCRIBE);
      ClientStatement statement = conversation.statement(bind.statementName);
      Prepared prepared = statement.prepared();
      if (!bind.portalName.isEmpty() || !prepared.isQuery() || !messages.skipIf(EXECUTE)) {
        return null;
      }
      return new Step(
          bind,
          statement,
          prepared,
          bind.arguments(statement, prepared, zone),
          describes,
          messages.position(),
          messages.skipIf(SYNC));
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
