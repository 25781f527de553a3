package tidemark.sql.exec;

import org.jspecify.annotations.Nullable;
import tidemark.sql.RowSource;
import tidemark.sql.catalog.Table;

/** A transaction's view of the tables. Its scans see the changes made so far. */
public interface Workspace extends RowSource {
  /** Inserts, updates or deletes one row. An update keeps the primary key. */
  void change(Table table, byte @Nullable [] oldRow, byte @Nullable [] newRow);

  /** The next value of an identity column. Unless it is set back, no value comes twice. */
  long nextValue(int sequenceId);

  /** Makes a sequence go on after a value. Like drawing from it, this is never rolled back. */
  void setLastValue(int sequenceId, long value);
}
