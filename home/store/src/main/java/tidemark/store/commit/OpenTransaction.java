package tidemark.store.commit;

import tidemark.sql.plan.Plans;

/** A transaction that the leader holds between its parts. */
abstract sealed class OpenTransaction permits SmallTransaction, Job {
  int nextPart;
  long lastUsedNanos;
  boolean isBusy;

  /** Another transaction is about to commit this schema. */
  void onSchemaChange(Plans plans) {}

  /** The leader has let go of it. */
  void end() {}
}
