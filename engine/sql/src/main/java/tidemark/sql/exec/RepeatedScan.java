package tidemark.sql.exec;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.sql.Limits;

/**
 * A table of a correlated subquery, where no index serves the correlation or the join. It is
 * scanned for the first few rows of the enclosing query, and then hashed once for all the others.
 *
 * @param scan its rows for the current row of the enclosing query
 * @param hashed the same, by a hash table that does not depend on that row
 * @param slot keeps its state for the length of a run
 */
public record RepeatedScan(RowProducer scan, HashedRows hashed, int slot) implements RowProducer {
  private static final int SCANS_BEFORE_HASHING = 4;

  /** A scan needs no memory, so the table must not take what a sort may need. */
  private static final long MAX_BYTES = Limits.WORKING_BYTES / 4;

  private static final class State {
    private long scans;
    private @Nullable RowProducer table;
  }

  @Override
  public boolean forEach(Run run, Sink sink) {
    State state = run.state(slot, State.class, State::new);
    if (state.scans++ == SCANS_BEFORE_HASHING) {
      state.table = hash(run);
    }
    return Objects.requireNonNullElse(state.table, scan).forEach(run, sink);
  }

  @Override
  public RowProducer forRepeatedUse(Run.Memory memory) {
    return new RepeatedScan(scan.forRepeatedUse(memory), hashed, slot);
  }

  private @Nullable RowProducer hash(Run run) {
    Run.Memory memory = run.memory(MAX_BYTES);
    try {
      return hashed.filled(run, memory);
    } catch (SqlException e) {
      // The table is too large, or has a bad value in a row that the scans may never reach.
      if (!e.state().startsWith("22") && !e.state().startsWith("54")) {
        throw e;
      }
      memory.release();
      return null;
    }
  }
}
