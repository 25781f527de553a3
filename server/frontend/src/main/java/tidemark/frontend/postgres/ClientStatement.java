package tidemark.frontend.postgres;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.frontend.session.Prepared;
import tidemark.frontend.session.StatementContext;
import tidemark.frontend.wire.Fields;
import tidemark.frontend.wire.Formats;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement;

/**
 * What a Parse made. The node's catalog may have been out of date even then, so the statement
 * follows the schema, as far as that cannot mislead a client which has learnt its types.
 */
final class ClientStatement {
  private Prepared prepared;

  /** The types in which the client writes binary values; null if it can only know them itself. */
  private @Nullable List<SqlType> binaryTypes;

  /** The columns as which the client reads rows; null until it is told any. */
  private @Nullable List<ResultColumn> toldColumns;

  /** What a Describe of it says, once one has been answered or foreseen. */
  private @Nullable Prepared description;

  private boolean isDescribed;

  ClientStatement(Prepared prepared, boolean isNamed) {
    this.prepared = prepared;
    this.binaryTypes = isNamed ? prepared.parameterTypes() : null;
  }

  /** As it was last bound. */
  Prepared prepared() {
    return prepared;
  }

  /** Moves on to another catalog's types. Throws if the client would misread the rows. */
  void follow(Prepared other) {
    requireColumns(other.columns());
    prepared = other;
  }

  /** Throws if the client wrote a binary value as another type than its parameter now has. */
  void requireBinaryTypes(Fields values, Formats formats) {
    List<SqlType> types = prepared.parameterTypes();
    if (binaryTypes == null || binaryTypes.equals(types)) {
      return;
    }
    for (int i = 0; i < types.size(); i++) {
      int length = values.int32();
      values.skip(Math.max(0, length));
      if (length != -1 && formats.isBinary(i) && binaryTypes.get(i) != types.get(i)) {
        throw Prepared.resultTypeChanged();
      }
    }
  }

  void requireColumns(List<ResultColumn> columns) {
    if (toldColumns != null && !toldColumns.equals(columns)) {
      throw Prepared.resultTypeChanged();
    }
  }

  void tell(List<ResultColumn> columns) {
    if (!(prepared.command().statement() instanceof Statement.CopyOut)) {
      requireColumns(columns);
      toldColumns = columns;
    }
  }

  /** Holds the statements that are bound ahead of a Describe's turn to what it will say. */
  Prepared foreseeDescribe() {
    if (description == null) {
      description = prepared;
      binaryTypes = prepared.parameterTypes();
      tell(prepared.columns());
    }
    return description;
  }

  /** What to answer a Describe with, or null while it waits for the catalog at the token. */
  @Nullable Prepared describe(StatementContext scope) {
    if (!isDescribed && (description == null || !scope.hasGoneHome())) {
      Prepared current = scope.prepare(prepared.command());
      if (current == null) {
        return null;
      }
      if (description != null) {
        description = null;
        toldColumns = null;
      }
      follow(current);
    }
    isDescribed = true;
    return foreseeDescribe();
  }
}
