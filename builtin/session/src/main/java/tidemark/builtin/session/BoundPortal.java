package tidemark.builtin.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.session.requests.Portal;
import tidemark.session.wire.Formats;
import tidemark.sql.ResultColumn;

/** A bound statement that has yet to give its answer. */
final class BoundPortal implements Portal {
  final Execution execution;
  final Formats formats;

  /** Null in a Query. */
  final @Nullable ClientStatement statement;

  private final int argumentBytes;

  /** Whether its statement's turn has come. */
  boolean isStarted;

  /** Whether a Describe of it is to be answered from the result itself. */
  boolean isDescribeDue;

  BoundPortal(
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

  @Override
  public long heldBytes() {
    return argumentBytes;
  }
}
