package tidemark.session.saves;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.sql.catalog.Table;
import tidemark.sql.imprint.Imprint;
import tidemark.sql.imprint.Targets.Target;

/** An update by primary key, which may be the save of what another connection has read. */
sealed interface Replacement {
  Target table();

  /** Null if only PostgreSQL can say which rows it changes. */
  byte @Nullable [] key();

  /** False only if its text keeps it from the row of a mark that its {@link #key} has found. */
  default boolean mayChange(Mark mark) {
    return true;
  }

  /** Those of some columns to which it may give other values than a stored row has. */
  long replacedAmong(long columns, byte @Nullable [] row);

  /** Of one row that the site can tell from the statement's text. */
  @SuppressWarnings("ArrayRecordComponent")
  record OfRow(Target table, byte[] key, Imprint imprint) implements Replacement {
    @Override
    public long replacedAmong(long columns, byte @Nullable [] row) {
      return imprint.replacedAmong(columns, row);
    }
  }

  /**
   * Of rows that the site cannot list, in the columns with these names.
   *
   * @param writes its message's mutations of that table; none if its text does not tell them
   */
  record OfColumns(Target table, Set<String> names, List<Write> writes) implements Replacement {
    @Override
    public boolean mayChange(Mark mark) {
      return writes.isEmpty() || writes.stream().anyMatch(write -> write.mayChange(mark));
    }

    @Override
    public byte @Nullable [] key() {
      return null;
    }

    @Override
    public long replacedAmong(long columns, byte @Nullable [] row) {
      Table stored = table.table();
      return stored
          .visiblePositions()
          .filter(position -> names.contains(stored.columns().get(position).name()))
          .mapToLong(position -> Table.bit(position) & columns)
          .reduce(0, (one, other) -> one | other);
    }
  }
}
