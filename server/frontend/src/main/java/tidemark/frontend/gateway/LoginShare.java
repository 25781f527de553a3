package tidemark.frontend.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tidemark.core.Scheduler;
import tidemark.core.SqlException;
import tidemark.passthrough.wire.PostgresLogin;
import tidemark.passthrough.wire.Profile;

/** One session's share in a login that PostgreSQL has accepted. It is for that session's loop. */
public final class LoginShare {
  /** So few reads that fall back are never refused for their number. */
  private static final int FEW = 16;

  final Runnable onEnd;
  private final Admissions.Known known;

  private final SharedToken sharedToken;

  private long answeredNanos = -Scheduler.SECONDS;
  private boolean isFallingBack;

  LoginShare(Admissions.Known known, SharedToken sharedToken, Runnable onEnd) {
    this.sharedToken = sharedToken;
    this.known = known;
    this.onEnd = onEnd;
  }

  public PostgresLogin login() {
    return known.login;
  }

  public SharedToken sharedToken() {
    return sharedToken;
  }

  /** The newest. It is the same object for as long as nothing in it changes. */
  public Profile profile() {
    return Objects.requireNonNull(known.profile);
  }

  /** Why PostgreSQL no longer takes the login, or null while it does. */
  public @Nullable SqlException whyEnded() {
    return known.refusal;
  }

  /** The site has answered the session itself, at about this time. */
  public void onAnswered(long nanos) {
    answeredNanos = nanos;
  }

  /**
   * A read that falls back holds its connection for a round trip. So that the application's pool
   * stays free for the reads that the site can answer, a quarter of it is kept for those, if there
   * are any.
   */
  boolean startFallingBack(long nowNanos) {
    isFallingBack = true;
    return known.fallingBack.incrementAndGet() <= Math.max(FEW, known.sessions.size() * 3 / 4)
        || nowNanos - answeredNanos > Scheduler.SECONDS;
  }

  public void stopFallingBack() {
    if (isFallingBack) {
      isFallingBack = false;
      known.fallingBack.decrementAndGet();
    }
  }

  public void leave() {
    known.leave(this);
  }
}
