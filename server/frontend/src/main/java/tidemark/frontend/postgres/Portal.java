package tidemark.frontend.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.session.Answer;
import tidemark.frontend.session.Execution;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.wire.Formats;
import tidemark.sql.ResultColumn;

/** A bound statement, and how far its client has read the result. */
final class Portal {
  final Execution execution;
  final Formats formats;

  /** Null in a simple query. */
  final @Nullable ClientStatement statement;

  private final int argumentBytes;

  /** Whether its statement's turn has come. */
  boolean started;

  private boolean finished;

  /** The result, while any of it is still to be sent. */
  @Nullable Answer answer;

  /** The rows that are still to be sent. */
  @Nullable UnsentRows unsent;

  /** The look ahead that last met its Execute. */
  @Nullable Object foreseenBy;

  Portal(
      Execution execution,
      @Nullable ClientStatement statement,
      Formats formats,
      int argumentBytes) {
    this.statement = statement;
    this.execution = execution;
    this.formats = formats;
    this.argumentBytes = argumentBytes;
  }

  /** Notes that the client learns the columns, or relies on those that it learnt before. */
  void show(List<ResultColumn> columns, boolean describes) {
    if (statement != null && describes) {
      statement.tell(columns);
    } else if (statement != null) {
      statement.requireColumns(columns);
    }
  }

  /** Whether binding it now would give the same arguments. */
  boolean suits(StatementContext scope) {
    return execution.zone().equals(scope.zone());
  }

  void hold(Answer result) {
    answer = result;
    unsent = new UnsentRows(result);
  }

  void finish() {
    finished = true;
    if (unsent != null) {
      unsent.close();
    }
    answer = null;
    unsent = null;
  }

  /** Whether its statement has given its answer. */
  boolean isSpent() {
    return finished || answer != null;
  }

  long heldBytes() {
    return argumentBytes + (unsent == null ? 0L : unsent.heldBytes());
  }
}
