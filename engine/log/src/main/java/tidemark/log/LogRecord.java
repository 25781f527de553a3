package tidemark.log;

/** One entry of the commit log. The records of a commit share its timestamp. */
public sealed interface LogRecord
    permits RowChange, BulkChange, SchemaChange, Touch, Passing, Clock {
  long commitTs();
}
