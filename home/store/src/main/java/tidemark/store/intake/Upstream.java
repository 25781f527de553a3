package tidemark.store.intake;

import tidemark.core.Reply;
import tidemark.core.SqlException;

/** Another database, which decides the commits. The store then keeps a mirror of it. */
public interface Upstream {
  /** Starts to follow it, as this replica has come to lead. It must not block. */
  Follower follow(Intake intake);

  /** One spell of following. All calls are on the sequencer's thread, and none may block. */
  interface Follower {
    /** Gives a closed timestamp that covers all that the upstream confirmed before this call. */
    void prove(boolean isUrgent, Reply<Long> reply);

    void onTick(long nowNanos);

    /** The replica no longer leads, and the intake takes nothing more. */
    void stop(SqlException why);
  }
}
