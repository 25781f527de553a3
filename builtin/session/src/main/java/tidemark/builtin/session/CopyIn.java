package tidemark.builtin.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.builtin.session.copy.LineReader;
import tidemark.core.SqlException;
import tidemark.core.SqlState;
import tidemark.session.base.Run;
import tidemark.session.requests.Step;
import tidemark.session.wire.ArgumentBounds;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Inbox;
import tidemark.session.wire.Output;
import tidemark.sql.ResultColumn;
import tidemark.sql.plan.Signature;
import tidemark.sql.syntax.Statement;

/**
 * {@code COPY ... FROM STDIN}. Its rows go home as parts of one transaction. One part is parsed
 * while the one before it is in flight; beyond that the inbox fills and the client is held back.
 *
 * <p>The node's idea of the table may be out of date. So the input is kept until home has taken a
 * part of it, and is read again on home's catalog if home, or a line, does not fit that idea.
 */
final class CopyIn {
  private static final int PART_BYTES = 2 << 20;

  /** Input that shrinks when it is parsed must not pile up while it is kept. */
  private static final int MAX_KEPT_BYTES = 4 * PART_BYTES;

  private static final int MAX_REREADS = 8;

  /** What an array, a line number and their places in lists add to a row. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  /** The classes of errors that a row can cause: bad data, a broken constraint, a limit. */
  private static final Set<String> ROW_ERRORS = Set.of("22", "23", "54");

  private final StatementRunner runner;
  private final Execution insert;
  private final BuiltInSession client;
  private final Inbox<Message> inbox;
  private final Conversation conversation;
  private final Statement.CopyIn statement;
  private LineReader lines;

  /** The input that has been read, or null once home has taken a part. */
  private @Nullable ArrayDeque<Message> kept = new ArrayDeque<>();

  /** The input to be read again, before any more from the client. */
  private ArrayDeque<Message> toReread = new ArrayDeque<>();

  private long keptBytes;
  private int rereads;

  /** Whether the load has stopped for fear that the table is not as the node knows it. */
  private boolean isInDoubt;

  private boolean wasRefused;

  /** What a line failed with, if that caused the doubt. */
  private @Nullable SqlException lineError;

  private List<byte[]> rows = new ArrayList<>();
  private List<Long> lineNumbers = new ArrayList<>();
  private long rowBytes;

  /** No less than the input from which the rows in hand were read. */
  private long dataBytes;

  private long rowCount;
  private boolean ended;
  private @Nullable Execution inFlight;
  private List<Long> linesInFlight = List.of();

  CopyIn(
      StatementRunner runner,
      Execution insert,
      Statement.CopyIn statement,
      BuiltInSession client,
      Conversation conversation) {
    this.runner = runner;
    this.insert = insert;
    this.client = client;
    inbox = client.inbox();
    this.conversation = conversation;
    this.statement = statement;
    runner.beginCopy(insert);
    List<ResultColumn> fields = StatementRunner.fieldsOf(insert, statement);
    lines = readerOf(fields);
    conversation.steps.add(Step.of(out -> out.copyResponse('G', fields.size())));
  }

  private LineReader readerOf(List<ResultColumn> fields) {
    return new LineReader(statement.table(), fields, statement.options(), insert.zone(), this::add);
  }

  private void add(byte[] row) {
    rows.add(row);
    lineNumbers.add(lines.lineNumber());
    rowBytes += row.length;
    rowCount++;
    ArgumentBounds.requireModestGrowth(dataBytes, rowBytes);
  }

  Run.Progress proceed(Output out) {
    while (true) {
      boolean isLastPart = ended && rows.isEmpty();
      if (inFlight != null) {
        await(inFlight, isLastPart ? conversation : Script.UNKNOWN);
      }
      if (isInDoubt) {
        if (inFlight != null || !startAgain()) {
          return Run.Progress.WAITING;
        }
        continue;
      }
      if (isLastPart && inFlight == null) {
        client.reporter.reportAll(client.state, out);
        out.commandComplete("COPY", rowCount);
        return Run.Progress.DONE;
      }
      if (!ended && (!isPartFull() || rows.size() <= 1)) {
        if (!readMessage()) {
          return waitForMore();
        }
        if (!ended) {
          return Run.Progress.MORE;
        }
      } else if (inFlight == null && (!ended || mayEndTransaction())) {
        cutPart();
      } else {
        return waitForMore();
      }
    }
  }

  /** The time that the client takes does not count as a wait for home. */
  private Run.Progress waitForMore() {
    if (inFlight == null) {
      runner.onFlush();
    }
    return Run.Progress.WAITING;
  }

  private boolean isPartFull() {
    return rowBytes >= PART_BYTES || (kept != null && keptBytes >= MAX_KEPT_BYTES);
  }

  private void await(Execution part, Script script) {
    try {
      if (runner.execute(part, script) == null) {
        return;
      }
      kept = null;
      keptBytes = toReread.stream().mapToLong(Message::heldBytes).sum();
    } catch (SqlException error) {
      if (!Signature.isMismatch(error)) {
        throw located(error);
      }
      wasRefused = true;
      isInDoubt = true;
    }
    inFlight = null;
    linesInFlight = List.of();
  }

  /**
   * Goes back to the first line, on a catalog from after the load began. Gives false while it
   * waits.
   */
  private boolean startAgain() {
    if (kept == null) {
      throw lineError != null
          ? lineError
          : new SqlException(SqlState.SERIALIZATION_FAILURE, "the table was redefined during COPY");
    }
    // A refusal has already told the session how new a catalog it needs.
    if (!(wasRefused ? runner.scope.rebind(insert) : runner.scope.rebindOnNewest(insert))) {
      return false;
    }
    if (++rereads > MAX_REREADS) {
      throw new SqlException(SqlState.OVERLOADED, "nothing was loaded: the table keeps changing");
    }
    kept.addAll(toReread);
    toReread = kept;
    kept = new ArrayDeque<>();
    lines = readerOf(StatementRunner.fieldsOf(insert, statement));
    rows.clear();
    lineNumbers.clear();
    rowBytes = 0;
    dataBytes = 0;
    rowCount = 0;
    ended = false;
    isInDoubt = false;
    lineError = null;
    return true;
  }

  private SqlException located(SqlException error) {
    return error.argumentRow().isEmpty() || !ROW_ERRORS.contains(error.state().substring(0, 2))
        ? error
        : lines.located(error, linesInFlight.get(error.argumentRow().getAsInt()));
  }

  /** The last part waits for the Sync that follows CopyDone, so that it can carry the commit. */
  private boolean mayEndTransaction() {
    return client.query() != null || inbox.holdsWholeGroup();
  }

  /** Until the end a row is kept back, since the last part must have one to carry the commit. */
  private void cutPart() {
    List<byte[]> part = rows;
    rows = new ArrayList<>();
    linesInFlight = lineNumbers;
    lineNumbers = new ArrayList<>();
    rowBytes = 0;
    dataBytes = lines.heldBytes();
    if (!ended) {
      rows.add(part.removeLast());
      lineNumbers.add(linesInFlight.removeLast());
    }
    inFlight = insert.forEach(part);
  }

  private boolean readMessage() {
    if (!toReread.isEmpty()) {
      parse(toReread.remove());
      return true;
    }
    Message message = inbox.peek(0);
    if (message == null && inbox.violation() == null) {
      return false;
    }
    // A client sends the latter two before it learns that the statement is a COPY.
    if (message == null || (!message.isOfCopy() && message.type != 'S' && message.type != 'H')) {
      throw Fields.violation("unexpected message during COPY from stdin");
    }
    inbox.remove(1);
    if (message.type == 'f') {
      throw new SqlException("57014", "COPY from stdin failed: " + message.rest().string());
    }
    if (message.isOfCopy()) {
      keptBytes = kept == null ? 0 : keptBytes + message.heldBytes();
      parse(message);
    }
    return true;
  }

  private void parse(Message input) {
    if (kept != null) {
      kept.add(input);
    }
    try {
      if (input.type == 'd') {
        byte[] bytes = input.message.bytes();
        dataBytes += bytes.length - input.valuesStart;
        lines.read(Arrays.copyOfRange(bytes, input.valuesStart, bytes.length));
      } else {
        lines.finish();
        ended = true;
        // With no row to send, nothing else would show that the table is still there.
        isInDoubt = rowCount == 0 && rereads == 0;
      }
    } catch (SqlException error) {
      if (kept == null || (rereads > 0 && inFlight == null)) {
        throw error;
      }
      lineError = error;
      isInDoubt = true;
    }
  }

  long heldBytes() {
    long building = rowBytes + (long) ROW_OVERHEAD_BYTES * (rows.size() + linesInFlight.size());
    return building + keptBytes + lines.heldBytes();
  }
}
