package tidemark.builtin.database.commit;

import tidemark.sql.planner.Plans;

/** A transaction that the leader holds between its parts. */
abstract sealed class OpenTransaction permits SmallTransaction, Job {
  int nextPart;
  long lastUsedNanos;
  boolean isBusy;

  /** The memory that it holds and that no job is charged for. It is fixed while it is kept. */
  long unchargedBytes() {
    return 0;
  }

  /** Another transaction is about to commit this schema. */
  void onSchemaChange(Plans plans) {}

  /** The leader has let go of it. */
  void end() {}
}
