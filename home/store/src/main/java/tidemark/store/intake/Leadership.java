package tidemark.store.intake;

import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.store.rows.View;

/** What a replica does while it leads: it runs writes itself, or takes them from an upstream. */
public interface Leadership {
  void prove(boolean isUrgent, Reply<Long> reply);

  /** Its oldest batch has been applied. */
  void onApplied(View newest);

  /** How long its oldest batch has been on its way. */
  long stalledNanos(long nowNanos);

  void onTick(long nowNanos);

  void end(SqlException why);
}
