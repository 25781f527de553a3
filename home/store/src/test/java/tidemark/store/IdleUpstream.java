package tidemark.store;

import org.jspecify.annotations.Nullable;
import tidemark.core.Reply;
import tidemark.core.SqlException;
import tidemark.store.intake.Intake;
import tidemark.store.intake.Upstream;

/** It leaves the storing of rows to the test. */
public final class IdleUpstream implements Upstream, Upstream.Follower {
  volatile @Nullable Intake intake;

  @Override
  public Follower follow(Intake given) {
    intake = given;
    return this;
  }

  @Override
  public void prove(boolean isUrgent, Reply<Long> reply) {}

  @Override
  public void onTick(long nowNanos) {}

  @Override
  public void stop(SqlException why) {
    intake = null;
  }
}
