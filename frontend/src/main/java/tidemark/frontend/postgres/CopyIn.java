package tidemark.frontend.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.frontend.copy.LineReader;
import tidemark.frontend.session.Arguments;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.Script;
import tidemark.frontend.session.Session;
import tidemark.sql.ResultColumn;
import tidemark.sql.Statement;

/**
 * {@code COPY ... FROM STDIN}. Its rows go home as parts of one transaction. One part is parsed
 * while the one before it is in flight; beyond that the inbox fills and the client is held back.
 */
final class CopyIn implements Transfer {
  private static final int PART_BYTES = 2 << 20;

  /** What an array, a line number and their places in lists add to a row. */
  private static final int ROW_OVERHEAD_BYTES = 48;

  /** The classes of errors that a row can cause: bad data, a broken constraint, a limit. */
  private static final Set<String> ROW_ERRORS = Set.of("22", "23", "54");

  private final Session session;
  private final Execution insert;
  private final Inbox inbox;
  private final Conversation conversation;
  private final LineReader lines;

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
      Session session,
      Execution insert,
      Statement.CopyIn statement,
      Inbox inbox,
      Conversation conversation,
      Output out) {
    this.session = session;
    this.insert = insert;
    this.inbox = inbox;
    this.conversation = conversation;
    List<ResultColumn> fields = session.beginCopy(insert, statement);
    lines =
        new LineReader(statement.table(), fields, statement.options(), insert.zone(), this::add);
    out.copyResponse('G', fields.size());
  }

  private void add(byte[] row) {
    rows.add(row);
    lineNumbers.add(lines.lineNumber());
    rowBytes += row.length;
    rowCount++;
    Arguments.requireModestGrowth(dataBytes, rowBytes);
  }

  @Override
  public Progress proceed(Output out) {
    while (true) {
      boolean isLastPart = ended && rows.isEmpty();
      if (inFlight != null && isLoaded(inFlight, isLastPart ? conversation : Script.UNKNOWN)) {
        inFlight = null;
        linesInFlight = List.of();
      }
      if (isLastPart && inFlight == null) {
        conversation.reportChanges();
        out.commandComplete("COPY", rowCount);
        return Progress.DONE;
      }
      if (!ended && (rowBytes < PART_BYTES || rows.size() == 1)) {
        if (!readMessage()) {
          return Progress.WAITING;
        }
        if (!ended) {
          return Progress.MORE;
        }
      } else if (inFlight == null && (!ended || mayEndTransaction())) {
        cutPart();
      } else {
        return Progress.WAITING;
      }
    }
  }

  private boolean isLoaded(Execution part, Script script) {
    try {
      return session.execute(part, script) != null;
    } catch (SqlException error) {
      if (error.argumentRow().isEmpty() || !ROW_ERRORS.contains(error.state().substring(0, 2))) {
        throw error;
      }
      throw lines.located(error, linesInFlight.get(error.argumentRow().getAsInt()));
    }
  }

  /** The last part waits for the Sync that follows CopyDone, so that it can carry the commit. */
  private boolean mayEndTransaction() {
    return conversation.isInSimpleQuery() || inbox.holdsWholeGroup();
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
    Message message = inbox.peek(0);
    switch (message) {
      case null -> {
        return false;
      }
      case Message.CopyData data -> {
        inbox.remove();
        dataBytes += data.bytes.length;
        lines.read(data.bytes);
      }
      case Message.CopyEnd end -> {
        inbox.remove();
        if (end.failure != null) {
          throw new SqlException("57014", "COPY from stdin failed: " + end.failure);
        }
        lines.finish();
        ended = true;
      }
      // A client sends these before it learns that the statement is a COPY.
      case Message.Sync _, Message.Flush _ -> inbox.remove();
      default -> throw Fields.violation("unexpected message during COPY from stdin");
    }
    return true;
  }

  @Override
  public long heldBytes() {
    long building = rowBytes + (long) ROW_OVERHEAD_BYTES * (rows.size() + linesInFlight.size());
    return building + (inFlight == null ? 0 : 2L * PART_BYTES) + lines.heldBytes();
  }
}
