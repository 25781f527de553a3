package tidemark.builtin.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.session.base.Repeats;
import tidemark.session.requests.RoutedStatement;
import tidemark.session.verdicts.PlainQuery;
import tidemark.session.verdicts.PostgresSettings;
import tidemark.session.wire.Fields;
import tidemark.session.wire.Formats;
import tidemark.session.wire.Output;
import tidemark.sql.ResultColumn;
import tidemark.sql.syntax.Statement;

/**
 * What a Parse made. The node's catalog may have been out of date even then, so the statement
 * follows the schema, as far as that cannot mislead a client which has learnt its types.
 */
final class ClientStatement extends RoutedStatement {
  /** A parsed and planned statement takes far more memory than its text. */
  private static final int BYTES_PER_CHAR = 6;

  private static final int BYTES_PER_COLUMN = 48;

  private final long planBytes;
  private Prepared prepared;

  /** The types in which the client writes its values; null if it can only know them itself. */
  private @Nullable List<SqlType> writtenTypes;

  /** The columns as which the client reads rows; null until it is told any. */
  private @Nullable List<ResultColumn> toldColumns;

  /** What a Describe of it says, once one has been answered or foreseen. */
  private @Nullable Prepared description;

  private boolean isDescribed;

  ClientStatement(Message parse, Prepared prepared) {
    super(0, parse.statement, parse.text());
    this.prepared = prepared;
    writtenTypes = name.isEmpty() ? null : prepared.parameterTypes();
    planBytes =
        parse.preparedBytes()
            + (long) BYTES_PER_CHAR * text.sql.length()
            + (long) BYTES_PER_COLUMN * prepared.columns().size();
  }

  @Override
  protected long heldBytes() {
    return super.heldBytes() + planBytes;
  }

  /** As it was last bound. */
  Prepared prepared() {
    return prepared;
  }

  /** Moves on to another catalog's types. Throws if the client would misread the rows. */
  void follow(Prepared other) {
    requireColumns(other.columns());
    precedent = other.equals(prepared) ? precedent : null;
    prepared = other;
  }

  /**
   * Throws if the client wrote a value as another type than its parameter now has. One that was
   * told a type may have fitted even its text to that, as by cutting a timestamp down to a date.
   */
  void requireWrittenTypes(Fields all, Formats formats) {
    List<SqlType> types = prepared.parameterTypes();
    if (writtenTypes == null || writtenTypes.equals(types)) {
      return;
    }
    Fields values = new Fields(all.array(), all.position(), all.position() + all.remaining());
    for (int i = 0; i < types.size(); i++) {
      int length = values.int32();
      values.skip(Math.max(0, length));
      if (length != -1
          && (description != null || formats.isBinary(i))
          && writtenTypes.get(i) != types.get(i)) {
        throw Output.resultTypeChanged();
      }
    }
  }

  /**
   * Lets {@link Repeats} answer its next calls, if the one just answered shows that to be right.
   */
  void learn(Prepared answered, PostgresSettings settings) {
    if (!name.isEmpty()
        && answered.equals(prepared)
        && (precedent == null || !precedent.settings().equals(settings))
        && settings.isolation.startsWith("read ")
        && answered.parameterTypes().equals(writtenTypes)) {
      PlainQuery query = answered.plainUnder(settings);
      precedent = query == null ? null : new Precedent(settings, query);
    }
  }

  @Override
  public boolean hasToldColumns() {
    return toldColumns != null;
  }

  void requireColumns(List<ResultColumn> columns) {
    if (toldColumns != null && !toldColumns.equals(columns)) {
      throw Output.resultTypeChanged();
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
      writtenTypes = prepared.parameterTypes();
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
